package dev.lockstep.postgres.external;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.definition.CatalogObject;
import dev.lockstep.postgres.definition.CatalogObject.Kind;
import dev.lockstep.postgres.definition.RelationDescription;
import dev.lockstep.postgres.table.TableDdl;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Derives the DDL that gives one server's parent table the structure of another's. */
public final class SchemaDifference {
  /** The statements, which are complete only if there are no {@code problems}. */
  public record Result(List<String> statements, List<String> problems) {}

  /** The clauses of a column's definition; each is empty if it is absent. */
  private record Column(String type, String collation, boolean notNull, String expression) {
    private static final Pattern DEFINITION =
        Pattern.compile(
            "(?s)((?:\"[^\"]*\"|[^\"])+?)(| COLLATE (?:\"[^\"]*\"|[^\" ])+)(| NOT NULL)(|"
                + " (?:DEFAULT|GENERATED) .*)");

    static Column parseDefinition(CatalogObject column) {
      Matcher clauses = DEFINITION.matcher(column.definition());
      if (!clauses.matches()) {
        throw new IllegalArgumentException("invalid column definition: " + column.definition());
      }
      return new Column(
          clauses.group(1), clauses.group(2), !clauses.group(3).isEmpty(), clauses.group(4));
    }

    boolean isGenerated() {
      return expression.startsWith(" GENERATED");
    }
  }

  private static final List<String> INTEGER_TYPES = List.of("smallint", "integer", "bigint");
  private static final Pattern STRING_TYPE =
      Pattern.compile("text|character varying(?:\\((\\d+)\\))?");

  private static final Pattern NUMERIC_TYPE = Pattern.compile("numeric\\((\\d+),(-?\\d+)\\)");

  private final TableDdl table;
  private final RelationDescription source;
  private final RelationDescription target;
  private final boolean allowsDataLoss;
  private final List<String> removals = new ArrayList<>();
  private final List<String> alterations = new ArrayList<>();
  private final List<String> additions = new ArrayList<>();
  private final List<String> problems = new ArrayList<>();

  private SchemaDifference(
      TableDdl table,
      RelationDescription source,
      RelationDescription target,
      boolean allowsDataLoss) {
    this.table = table;
    this.source = source;
    this.target = target;
    this.allowsDataLoss = allowsDataLoss;
  }

  /**
   * Unless {@code allowsDataLoss}, dropping or narrowing a column of {@code source} is a problem.
   */
  public static Result compareTables(
      TableDdl table,
      RelationDescription source,
      RelationDescription target,
      boolean allowsDataLoss) {
    return new SchemaDifference(table, source, target, allowsDataLoss).deriveResult();
  }

  private Result deriveResult() {
    compareColumns();
    compareObjects(listObjects(source, Kind.CONSTRAINT), listObjects(target, Kind.CONSTRAINT));
    compareObjects(listPlainIndexes(source), listPlainIndexes(target));
    if (!listFixedParts(source).equals(listFixedParts(target))) {
      addUnsupported(listFixedParts(source) + " instead of " + listFixedParts(target));
    }
    return new Result(
        Stream.of(removals, alterations, additions).flatMap(List::stream).toList(), problems);
  }

  private void compareColumns() {
    Map<String, CatalogObject> sourceColumns = listObjects(source, Kind.COLUMN);
    Map<String, CatalogObject> targetColumns = listObjects(target, Kind.COLUMN);
    List<String> resultingNames = new ArrayList<>();
    for (String name : sourceColumns.keySet()) {
      if (targetColumns.containsKey(name)) {
        resultingNames.add(name);
      } else {
        checkDataLoss("dropping column " + name);
        alterations.add(buildAlterTable("DROP COLUMN " + name));
      }
    }
    for (CatalogObject expected : targetColumns.values()) {
      CatalogObject actual = sourceColumns.get(expected.name());
      Column column = Column.parseDefinition(expected);
      if (actual != null) {
        alterColumn(expected.name(), Column.parseDefinition(actual), column);
        continue;
      }
      resultingNames.add(expected.name());
      if (column.isGenerated()) {
        addUnsupported("missing generated column " + expected.name());
      } else {
        alterations.add(
            buildAlterTable("ADD COLUMN " + expected.name() + " " + expected.definition()));
      }
    }
    if (!resultingNames.equals(List.copyOf(targetColumns.keySet()))) {
      addUnsupported(
          "the column order would be " + resultingNames + " instead of " + targetColumns.keySet());
    }
  }

  private void alterColumn(String name, Column actual, Column expected) {
    if (!actual.equals(expected) && (actual.isGenerated() || expected.isGenerated())) {
      addUnsupported("another definition of generated column " + name);
      return;
    }
    String prefix = buildAlterTable("ALTER COLUMN " + name);
    boolean changesType =
        !actual.type().equals(expected.type()) || !actual.collation().equals(expected.collation());
    // A type change would keep the old default, with a cast to the old type.
    if (!actual.expression().isEmpty() && (changesType || expected.expression().isEmpty())) {
      alterations.add(prefix + " DROP DEFAULT");
    }
    if (changesType) {
      if (!preservesValues(actual.type(), expected.type())) {
        checkDataLoss(
            "converting column %s from %s to %s".formatted(name, actual.type(), expected.type()));
      }
      alterations.add(prefix + " TYPE " + expected.type() + expected.collation());
    }
    if (!expected.expression().isEmpty()
        && (changesType || !expected.expression().equals(actual.expression()))) {
      alterations.add(prefix + " SET" + expected.expression());
    }
    if (actual.notNull() != expected.notNull()) {
      alterations.add(prefix + (expected.notNull() ? " SET NOT NULL" : " DROP NOT NULL"));
    }
  }

  private static boolean preservesValues(String sourceType, String targetType) {
    int integerRank = INTEGER_TYPES.indexOf(sourceType);
    int maxLength = getMaxLength(sourceType);
    return sourceType.equals(targetType)
        || (integerRank >= 0 && INTEGER_TYPES.indexOf(targetType) >= integerRank)
        || (maxLength >= 0 && getMaxLength(targetType) >= maxLength)
        || (sourceType.equals("real") && targetType.equals("double precision"))
        || (targetType.equals("numeric")
            && (integerRank >= 0 || NUMERIC_TYPE.matcher(sourceType).matches()))
        || isWiderNumeric(NUMERIC_TYPE.matcher(sourceType), NUMERIC_TYPE.matcher(targetType));
  }

  /** Returns whether {@code target} has at least as many digits on both sides of the point. */
  private static boolean isWiderNumeric(Matcher source, Matcher target) {
    if (!source.matches() || !target.matches()) {
      return false;
    }
    int precisionIncrease = Integer.parseInt(target.group(1)) - Integer.parseInt(source.group(1));
    int scaleIncrease = Integer.parseInt(target.group(2)) - Integer.parseInt(source.group(2));
    return scaleIncrease >= 0 && precisionIncrease >= scaleIncrease;
  }

  /** Returns -1 unless {@code type} is text or varchar. */
  private static int getMaxLength(String type) {
    Matcher length = STRING_TYPE.matcher(type);
    if (!length.matches()) {
      return -1;
    }
    return length.group(1) == null ? Integer.MAX_VALUE : Integer.parseInt(length.group(1));
  }

  /** Matches constraints or indexes by their definitions, and consumes both maps. */
  private void compareObjects(
      Map<String, CatalogObject> actual, Map<String, CatalogObject> expected) {
    for (CatalogObject object : List.copyOf(actual.values())) {
      CatalogObject match = expected.get(object.name());
      if (match != null && match.definition().equals(object.definition())) {
        actual.remove(object.name());
        expected.remove(object.name());
      }
    }
    for (CatalogObject object : actual.values()) {
      Optional<CatalogObject> match =
          expected.values().stream()
              .filter(other -> other.definition().equals(object.definition()))
              .findFirst();
      if (match.isPresent()) {
        expected.remove(match.get().name());
        renameObject(object, match.get().name());
      } else {
        dropObject(object);
      }
    }
    expected.values().forEach(this::addObject);
  }

  private void renameObject(CatalogObject object, String newName) {
    if (object.kind() == Kind.INDEX) {
      alterations.add("ALTER INDEX " + qualifyIndex(object) + " RENAME TO " + newName);
    } else if (!object.definition().startsWith("FOREIGN KEY")) {
      alterations.add(buildAlterTable("RENAME CONSTRAINT " + object.name() + " TO " + newName));
    }
  }

  private void dropObject(CatalogObject object) {
    if (!isReplaceable(object)) {
      addUnsupported("unexpected " + object.definition());
    } else if (object.kind() == Kind.INDEX) {
      removals.add("DROP INDEX " + qualifyIndex(object));
    } else {
      removals.add(buildAlterTable("DROP CONSTRAINT " + object.name()));
    }
  }

  private void addObject(CatalogObject object) {
    String definition = object.definition();
    if (!isReplaceable(object)) {
      addUnsupported("missing " + definition);
    } else if (object.kind() == Kind.INDEX) {
      additions.add(
          "CREATE %sINDEX %s ON %s%s"
              .formatted(
                  definition.startsWith("unique") ? "UNIQUE " : "",
                  object.name(),
                  table.getTable(),
                  definition.substring(definition.indexOf(" USING "))));
    } else {
      additions.add(buildAlterTable("ADD CONSTRAINT " + object.name() + " " + definition));
    }
  }

  private static boolean isReplaceable(CatalogObject object) {
    return Stream.of("index", "unique index", "CHECK", "UNIQUE")
        .anyMatch(object.definition()::startsWith);
  }

  /** Returns a modifiable map by quoted name, in the order of the description. */
  private static Map<String, CatalogObject> listObjects(RelationDescription relation, Kind kind) {
    Map<String, CatalogObject> objects = new LinkedHashMap<>();
    relation.objects().stream()
        .filter(object -> object.kind() == kind)
        .forEach(object -> objects.put(object.name(), object));
    return objects;
  }

  private static Map<String, CatalogObject> listPlainIndexes(RelationDescription relation) {
    Map<String, CatalogObject> indexes = listObjects(relation, Kind.INDEX);
    listObjects(relation, Kind.CONSTRAINT).values().stream()
        .filter(
            constraint ->
                Stream.of("PRIMARY", "UNIQUE", "EXCLUDE")
                    .anyMatch(constraint.definition()::startsWith))
        .forEach(constraint -> indexes.remove(constraint.name()));
    return indexes;
  }

  /** Describes the sequences and properties, for which no statement is derived. */
  private static List<String> listFixedParts(RelationDescription relation) {
    return Stream.concat(
            listObjects(relation, Kind.SEQUENCE).values().stream()
                .map(sequence -> "sequence for " + sequence.definition()),
            relation.listStructuralProperties().stream())
        .toList();
  }

  private void checkDataLoss(String operation) {
    if (!allowsDataLoss) {
      problems.add(operation + " can lose data, and requires --allow-data-loss");
    }
  }

  private void addUnsupported(String difference) {
    problems.add("--converge-to cannot repair this difference; correct it directly: " + difference);
  }

  private String buildAlterTable(String action) {
    return "ALTER TABLE " + table.getTable() + " " + action;
  }

  private String qualifyIndex(CatalogObject index) {
    return Sql.quoteIdentifier(table.namespace()) + "." + index.name();
  }
}
