package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;

import dev.lockstep.cluster.policy.PolicyControl;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.policy.TableRange;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/** Controls and observes the partition policy of the table {@code name}. */
record PolicyTable(OperatorFixture fixture, String name) {
  CommandOutput runCommand(int expectedExitCode, String... options) throws Exception {
    return fixture.runCli(
        expectedExitCode,
        Stream.concat(Stream.of("partitions", name), Stream.of(options)).toArray(String[]::new));
  }

  Catalog readCatalog() {
    return fixture.cluster().getConnection().metadata().query(new Query.GetCatalog());
  }

  Table readTable() {
    return readCatalog().findTable(name).orElseThrow();
  }

  List<TableRange> listRanges() {
    return TableRange.listRanges(readTable());
  }

  void waitForRanges(String... expectedNames) {
    POLLING.until(
        () -> listRanges().stream().map(TableRange::name).toList(), List.of(expectedNames)::equals);
  }

  /** Returns whether the reason of a due step contains {@code text}. */
  boolean isWaitingFor(String text) throws Exception {
    return new PolicyControl(fixture.cluster().getConnection(), name)
        .describeStoredPolicy().steps().stream()
            .anyMatch(step -> step.waitingFor() != null && step.waitingFor().contains(text));
  }

  void waitUntilBlockedOn(String text) {
    POLLING.ignoreExceptions().until(() -> isWaitingFor(text));
  }

  /** Returns a connection whose open transaction has locked the table on every shard. */
  Connection openIdleReader() throws SQLException {
    Connection reader = fixture.cluster().connectToGateway();
    try {
      Jdbc.execute(reader, "BEGIN; SET application_name = report; SELECT * FROM " + name);
      return reader;
    } catch (SQLException failure) {
      reader.close();
      throw failure;
    }
  }

  void executeSql(String sql) throws SQLException {
    try (Connection gateway = fixture.cluster().connectToGateway()) {
      Jdbc.execute(gateway, sql);
    }
  }

  List<String> queryTexts(String sql) throws SQLException {
    try (Connection gateway = fixture.cluster().connectToGateway()) {
      return Jdbc.queryList(gateway, sql, row -> row.getString(1));
    }
  }
}
