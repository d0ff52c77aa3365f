package dev.lockstep.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.Query;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void roundTripsNestedSealedTypes() {
    var command = new ChangeCommand.Cutover("c1", 7);
    String json = Json.toText(command);
    assertThat(json).isEqualTo("{\"@type\":\"Cutover\",\"changeId\":\"c1\",\"timestampMillis\":7}");
    assertThat(Json.fromText(json, Command.class)).isEqualTo(command);
    assertThat(Json.fromText(json, ChangeCommand.Cutover.class)).isEqualTo(command);
  }

  @Test
  void roundTripsEmptyRecords() {
    Object query = Json.fromText(Json.toText(new Query.GetCatalog()), Query.class);
    assertThat(query).isEqualTo(new Query.GetCatalog());
  }

  @Test
  void omitsDerivedProperties() {
    var node =
        new NodeConfig("shard-0", NodeRole.SHARD, "localhost", "127.0.0.1", 1, List.of(0), null);
    assertThat(Json.toText(node)).doesNotContainIgnoringCase("rpcPort");
    assertThat(Json.fromText(Json.toText(node), NodeConfig.class)).isEqualTo(node);
  }

  private record Sample(
      long epoch,
      @Nullable String reason,
      @OptionalField int attempt,
      @OptionalField List<String> names,
      @OptionalField Map<String, Long> sizes,
      @OptionalField @Nullable String note) {}

  @Test
  void rejectsAMissingFieldEvenIfItIsNullable() {
    assertThatThrownBy(() -> Json.fromText("{\"reason\":null}", Sample.class))
        .hasMessageContaining("'epoch'");
    assertThatThrownBy(() -> Json.fromText("{\"epoch\":1}", Sample.class))
        .hasMessageContaining("'reason'");
    assertThatThrownBy(() -> Json.fromText("{\"epoch\":null,\"reason\":null}", Sample.class))
        .hasMessageContaining("epoch");
  }

  @Test
  void suppliesDefaultsForOptionalFields() {
    assertThat(Json.fromText("{\"epoch\":1,\"reason\":null,\"unknown\":2}", Sample.class))
        .isEqualTo(new Sample(1, null, 0, List.of(), Map.of(), null));
  }
}
