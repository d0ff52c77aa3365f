package dev.lockstep.postgres.change.shadow;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.Privileges;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import dev.lockstep.postgres.definition.CatalogObject;
import dev.lockstep.postgres.definition.RelationDescription;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Compares a new shadow, before the DDL of the change runs on it, with the live table. */
public final class CloneCheck {
  private static final int MAX_REPORTED_DIFFERENCES = 10;

  /** The swap sets these together with the policies. */
  private static final Set<String> SWAP_PROPERTIES =
      Set.of("relrowsecurity", "relforcerowsecurity");

  private CloneCheck() {}

  /**
   * Throws 0A000 if the shadow differs from the live table, so that a swap would lose something.
   */
  public static void checkClone(Connection connection, HierarchyDefinition source)
      throws SQLException {
    TableLayout layout = source.layout();
    Privileges.checkGrantors(connection, layout);
    List<String> names = source.relations().stream().map(RelationDefinition::name).toList();
    Map<String, RelationDescription> live =
        readClonedParts(connection, layout.getLiveTable(), names);
    // The fingerprints detect a partition that a direct client has created or dropped since.
    List<String> differences =
        readClonedParts(connection, layout.getShadowTable(), names).values().stream()
            .flatMap(
                clone ->
                    live.getOrDefault(clone.name(), clone).findDifferences(clone).stream()
                        .map(text -> "in the copy of \"%s\", %s".formatted(clone.name(), text)))
            .limit(MAX_REPORTED_DIFFERENCES)
            .toList();
    if (!differences.isEmpty()) {
      if (!source.equals(HierarchyDefinition.readHierarchy(connection, layout))) {
        throw new SQLException(
            "table \"%s\" was modified while it was cloned".formatted(layout.tableName()),
            SqlState.SERIALIZATION_FAILURE);
      }
      throw SqlFailures.createRefusal(
          "a copy of table \"%s\" cannot preserve its definition: %s"
              .formatted(layout.tableName(), String.join("; ", differences)));
    }
  }

  private static Map<String, RelationDescription> readClonedParts(
      Connection connection, String table, List<String> names) throws SQLException {
    Map<String, RelationDescription> relations = new TreeMap<>();
    for (RelationDescription relation :
        RelationDescription.readRelations(connection, table, names)) {
      relations.put(
          relation.name(),
          relation.withoutObjects(CloneCheck::isOmitted).withoutProperties(SWAP_PROPERTIES));
    }
    return relations;
  }

  /**
   * The swap moves serial sequences, and SwapPreconditions refuses each dependent object and
   * foreign key that it cannot move. An invalid index of a partition is left by a failed concurrent
   * build.
   */
  private static boolean isOmitted(CatalogObject object) {
    String definition = object.definition();
    return switch (object.kind()) {
      case TABLE, COLUMN -> false;
      case CONSTRAINT -> definition.startsWith("FOREIGN KEY") || definition.startsWith("TRIGGER");
      case INDEX -> definition.startsWith("invalid");
      case SEQUENCE -> definition.startsWith("serial");
      case DEPENDENT -> true;
    };
  }
}
