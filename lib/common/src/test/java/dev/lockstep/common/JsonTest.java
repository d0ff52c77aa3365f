package dev.lockstep.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.Query;
import java.util.List;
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
    var node = new NodeConfig("shard-0", NodeRole.SHARD, "localhost", "127.0.0.1", 1, List.of(0));
    assertThat(Json.toText(node)).doesNotContainIgnoringCase("rpcPort");
    assertThat(Json.fromText(Json.toText(node), NodeConfig.class)).isEqualTo(node);
  }
}
