package dev.lockstep.client.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionPolicy;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.core.policy.PolicyPlanner;
import dev.lockstep.sql.key.KeyCodec;
import dev.lockstep.sql.key.KeyTypes;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PolicyOptionsTest {
  /** Each expected range is its name and its upper bound, with {@code --premake 1}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DATE        | 2027-01-09,2027-01-10 |    | UTC | 2027-01-10T23:59:59Z | t_p20270110 2027-01-11,t_p20270111 2027-01-12
          DATE        | 2027-01-10,2027-01-11,2027-01-12 | | Asia/Tokyo | 2027-01-10T15:00:00Z | t_p20270112 2027-01-13
          DATE        | 2027-01-01,2027-02-01 |    | UTC | 2027-02-28T00:00:00Z | t_p20270201 2027-03-01,t_p20270301 2027-04-01
          DATE        | 2027-01-08,2027-01-09 |    | UTC | 2027-01-10T00:00:00Z | t_p20270109 2027-01-10,t_p20270110 2027-01-11,t_p20270111 2027-01-12
          DATE        | 2027-01-08,2027-01-09 |    | UTC | 2037-01-10T00:00:00Z | t_p20370110 2037-01-11,t_p20370111 2037-01-12
          DATE        | 2027-01-09,2027-01-10,2027-01-11 | 1 week | UTC | 2027-01-10T00:00:00Z | t_p20270111 2027-01-18
          DATE        | 2027-01-01 | 1 week | UTC | 2027-01-10T00:00:00Z | t_p20270104 2027-01-11,t_p20270111 2027-01-18
          TIMESTAMP   | 2027-01-10 00:00,2027-01-10 06:00 | | UTC | 2027-01-10T05:00:00Z | t_p20270110_060000 2027-01-10 12:00:00+00
          TIMESTAMPTZ | 2027-03-26 23:00Z,2027-03-27 23:00Z | | Europe/Paris | 2027-03-27T12:00:00Z | t_p20270328 2027-03-28 22:00:00+00
          TIMESTAMPTZ | 2026-12-31 23:00Z,2027-01-31 23:00Z | | Europe/Paris | 2027-01-15T00:00:00Z | t_p20270201 2027-02-28 23:00:00+00
          BIGINT      | -200,-100 |  | UTC | -101  | t_pm100 0
          SMALLINT    | 0,20000   |  | UTC | 19999 | t_p20000 9223372036854775807
          """)
  void continuesTheNewestRanges(
      KeyType type, String bounds, String interval, ZoneId zone, String now, String expected) {
    Table table = createTable("t", type, bounds);
    PartitionPolicy policy =
        new PolicyOptions(1, null, null, null, interval, zone).buildPolicy(table);
    CalendarGrid grid = new CalendarGrid("t", type, policy.interval());
    long currentKey =
        KeyTypes.isInteger(type) ? Long.parseLong(now) : grid.encodeInstant(Instant.parse(now));

    assertThat(
            PolicyPlanner.planCreations(
                    new Catalog(1, List.of(table)), table, policy, grid, currentKey)
                .stream()
                .map(range -> range.name() + " " + KeyCodec.formatText(type, range.upperBound()))
                .collect(Collectors.joining(",")))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TIMESTAMPTZ | 2027-03-26 23:00Z,2027-03-27 23:00Z,2027-03-28 22:00Z | | pass --interval or --time-zone
          DATE        | 2027-01-01            |    | pass --interval
          DATE        | 2027-01-01,2027-01-02 | 6h | a date key requires days
          DATE        | 2027-01-01,2027-01-02 | 0d | expected 1 to 9999
          BIGINT      | 0,10                  | 1d | requires a positive number
          BIGINT      | 0,9223372036854775807 |    | has no upper bound
          """)
  void refusesAnUnclearInterval(KeyType type, String bounds, String interval, String message) {
    assertThatThrownBy(
            () ->
                new PolicyOptions(1, null, null, null, interval, null)
                    .buildPolicy(createTable("t", type, bounds)))
        .hasMessageContaining(message);
  }

  @Test
  void truncatesTheTableNameAndAvoidsExistingNames() {
    String name = "é".repeat(31);
    Table table = createTable(name, KeyType.BIGINT, "0,10");
    PartitionPolicy policy = new PolicyOptions(1, null, null, null, null, null).buildPolicy(table);
    CalendarGrid grid = new CalendarGrid(name, KeyType.BIGINT, policy.interval());
    Table namesake = createTable(grid.formatName(10, ""), KeyType.BIGINT, "0");

    String created =
        PolicyPlanner.planCreations(
                new Catalog(1, List.of(table, namesake)), table, policy, grid, 0)
            .getFirst()
            .name();

    assertThat(created).isEqualTo("é".repeat(28) + "_p10v2");
    assertThat(created.getBytes(StandardCharsets.UTF_8)).hasSizeLessThanOrEqualTo(63);
  }

  @Test
  void ignoresAMinorityOfWrongClocks() {
    Instant now = Instant.parse("2027-01-10T00:00:00Z");

    assertThat(HostSurvey.selectMedian(List.of(Instant.MAX, now, Instant.EPOCH))).isEqualTo(now);
    assertThat(HostSurvey.selectMedian(List.of(Instant.MAX, now))).isEqualTo(now);
  }

  private static Table createTable(String name, KeyType type, String bounds) {
    List<Long> keys =
        List.of(bounds.split(",")).stream()
            .map(text -> KeyCodec.decodeText(type, text, "UTC").orElseThrow())
            .toList();
    List<Partition> partitions = new ArrayList<>();
    for (int index = 1; index < keys.size(); index++) {
      partitions.add(new Partition(index, "p" + index, keys.get(index - 1), keys.get(index), 0));
    }
    return new Table(
        1,
        new TableDefinition(name, "", Map.of(), "key", type),
        1,
        TableSchema.EMPTY,
        List.of(),
        partitions);
  }
}
