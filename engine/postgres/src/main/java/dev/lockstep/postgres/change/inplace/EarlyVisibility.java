package dev.lockstep.postgres.change.inplace;

import dev.lockstep.postgres.change.inplace.StatementEffect.NewColumn;
import dev.lockstep.postgres.change.plan.CheckConstraint;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.mask.TableMask;
import java.util.List;
import java.util.stream.Stream;

/** Refuses a plan whose early objects the {@link TableMask} could not hide. */
final class EarlyVisibility {
  private EarlyVisibility() {}

  static void checkPlan(HierarchyDefinition live, InPlacePlan plan, List<NewColumn> earlyColumns)
      throws CopyRequiredException {
    if (live.layout().sharesNamespace() && !plan.enforcedRules().isEmpty()) {
      throw new CopyRequiredException(
          plan.enforcedRules().getFirst()
              + " could reject the writes of direct clients before the change commits");
    }
    for (NewColumn column : earlyColumns) {
      String name = column.definition().name();
      if (live.layout().sharesNamespace()) {
        throw new CopyRequiredException(
            "direct clients would see column \"%s\" before the change commits".formatted(name));
      } else if (column.containsSeparator()) {
        throw new CopyRequiredException(
            "the default of column \"%s\" contains \"%s\", so it could not be removed from error details"
                .formatted(name, TableMask.VALUE_SEPARATOR));
      } else if (Stream.concat(
              live.constraints().stream().map(CheckConstraint::definition),
              live.indexes().stream().map(IndexDefinition::method))
          .anyMatch(EarlyVisibility::usesWholeRow)) {
        throw new CopyRequiredException(
            "a constraint or index on the whole row would see column \"%s\" before the change commits"
                .formatted(name));
      }
    }
    if (plan.hasUniqueIndex()
        && live.indexes().stream()
                .filter(
                    index ->
                        index.parentName() == null
                            && (index.unique() || !index.constraintType().isEmpty()))
                .count()
            > 1) {
      throw new CopyRequiredException(
          "the table has several unique indexes, so ON CONFLICT could not be kept from using a new"
              + " one before the change commits");
    }
  }

  /** PostgreSQL deparses a whole-row reference as {@code name.*}. */
  static boolean usesWholeRow(String definition) {
    TokenRange tokens = TokenRange.tokenize(definition);
    return tokens.containsIndex(
        index -> tokens.get(index).isSymbol(".") && tokens.get(index + 1).isSymbol("*"));
  }
}
