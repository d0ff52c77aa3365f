package dev.lockstep.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.Json;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogFormatTest {
  @Test
  void readsACreateTableEntryWithoutTheIndexNameCheck() {
    Command command =
        new CatalogCommand.CreateTable(
            "create",
            new TableDefinition("orders", "DDL", Map.of(), "day", KeyType.DATE),
            TableSchema.EMPTY);
    String entry = Json.toText(command);
    String releasedEntry = entry.replaceAll(",\"checks\\w+\":true", "");

    assertThat(Json.fromText(entry, Command.class)).isEqualTo(command);
    assertThat(Json.fromText(releasedEntry, Command.class))
        .hasFieldOrPropertyWithValue("checksIndexNames", false);
  }
}
