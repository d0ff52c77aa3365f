package dev.lockstep.client;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Analyzer;
import dev.lockstep.sql.IndexNames;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SequenceDdl;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Assigns the statements of a change to the tables that they modify. Not thread-safe. */
final class TableStatements {
  private final Catalog catalog;
  private final SequencedMap<String, Table> tablesByName = new LinkedHashMap<>();

  /** The tables of the indexes that earlier statements have named. */
  private final Map<String, Table> tablesByNewIndex = new HashMap<>();

  /** The statements of {@code table}, in their submitted order. */
  record Member(Table table, List<String> statements) {}

  private TableStatements(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Returns the tables in the order of their first statement. */
  static List<Member> assignStatements(Catalog catalog, List<String> texts) {
    TableStatements resolver = new TableStatements(catalog);
    List<Statement> statements =
        texts.stream().map(Analyzer::analyzeStatement).flatMap(TableStatements::splitDrop).toList();
    List<Optional<Table>> tables = statements.stream().map(resolver::resolveTable).toList();
    resolver.checkTableCount(statements.getFirst());
    if (resolver.tablesByName.size() == 1) {
      return List.of(new Member(resolver.tablesByName.firstEntry().getValue(), texts));
    }
    List<Member> members = new ArrayList<>();
    for (Table table : resolver.tablesByName.values()) {
      members.add(
          new Member(
              table,
              IntStream.range(0, statements.size())
                  .filter(
                      index ->
                          tables
                              .get(index)
                              .map(owner -> owner.tableId() == table.tableId())
                              .orElseGet(
                                  () -> resolver.mayConcernTable(statements.get(index), table)))
                  .mapToObj(index -> statements.get(index).sql())
                  .toList()));
    }
    return members;
  }

  /** Returns one statement for each name of DROP INDEX or DROP SEQUENCE. */
  private static Stream<Statement> splitDrop(Statement statement) {
    List<QualifiedName> names = listDependentNames(statement);
    String sql = statement.sql();
    return names.size() < 2
        ? Stream.of(statement)
        : names.stream()
            .map(
                name ->
                    sql.substring(0, names.getFirst().start())
                        + sql.substring(name.start(), name.end())
                        + sql.substring(names.getLast().end()))
            .map(Analyzer::analyzeStatement);
  }

  /** Returns the indexes or sequences of a statement that names no table. */
  private static List<QualifiedName> listDependentNames(Statement statement) {
    return switch (statement) {
      case Statement.Comment comment when comment.onIndex() -> List.of(comment.relation());
      case Statement.AlterIndex alter -> List.of(alter.index());
      case Statement.DropIndex drop -> drop.indexes();
      case Statement.Utility utility ->
          SequenceDdl.parseStatement(utility.tokens())
              .map(SequenceDdl::sequences)
              .orElse(List.of());
      default -> List.of();
    };
  }

  /** Returns empty for an index or sequence that is absent, or whose name PostgreSQL generates. */
  private Optional<Table> resolveTable(Statement statement) {
    Optional<Table> table =
        switch (statement) {
          case Statement.Comment comment when !comment.onIndex() ->
              Optional.of(getTable(catalog, comment.relation()));
          case Statement.AlterTable alter -> {
            alter.actions().forEach(TableStatements::checkSupportedAction);
            yield Optional.of(getTable(catalog, alter.table()));
          }
          case Statement.CreateIndex create -> Optional.of(getTable(catalog, create.table()));
          case Statement.TriggerDdl trigger -> Optional.of(getTable(catalog, trigger.table()));
          default -> resolveOwner(statement);
        };
    table.ifPresent(
        owner -> {
          tablesByName.putIfAbsent(owner.name(), owner);
          Stream.concat(
                  IndexNames.listExplicitNames(statement),
                  IndexNames.listRenamedConstraints(statement))
              .forEach(name -> tablesByNewIndex.put(name, owner));
        });
    return table;
  }

  private Optional<Table> resolveOwner(Statement statement) {
    List<QualifiedName> names = listDependentNames(statement);
    if (names.isEmpty()) {
      throw SqlException.createUnsupported(
          "statement \"%.60s\" cannot be part of a schema change".formatted(statement.sql()),
          "A change consists of ALTER TABLE, COMMENT, CREATE INDEX, ALTER INDEX, DROP INDEX"
              + " and DDL on sequences and row-level triggers.");
    }
    QualifiedName name = names.getFirst();
    if (!(statement instanceof Statement.Utility)) {
      return Optional.ofNullable(tablesByNewIndex.get(name.name()))
          .or(() -> catalog.findTableByIndex(name.name()))
          .filter(name::isInSchemaOf);
    }
    List<Table> users =
        catalog.tables().stream().filter(table -> SequenceDdl.isSequenceOf(name, table)).toList();
    if (users.size() > 1) {
      throw SqlException.createUnsupported(
          "sequence \"%s\" is used by several sharded tables: %s"
              .formatted(name, users.stream().map(Table::name).toList()),
          "Give each table its own sequence first.");
    }
    return users.stream().findFirst();
  }

  /**
   * Decides for a statement that {@link #resolveTable} could not. With IF EXISTS every table runs
   * it. Otherwise that whose name starts a generated name does, and PostgreSQL checks the guess.
   */
  private boolean mayConcernTable(Statement statement, Table table) {
    String name = listDependentNames(statement).getFirst().name();
    return TokenRange.tokenize(statement.sql()).matchesWords(2, "if", "exists")
        || (statement instanceof Statement.DropIndex drop && drop.ifExists())
        || tablesByName.keySet().stream()
            .filter(tableName -> name.startsWith(tableName + "_"))
            .max(Comparator.comparingInt(String::length))
            .orElse(tablesByName.firstEntry().getKey())
            .equals(table.name());
  }

  private void checkTableCount(Statement first) {
    if (tablesByName.size() > ChangeGroup.MAX_TABLE_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the statements modify %d sharded tables; the limit for one change is %d"
              .formatted(tablesByName.size(), ChangeGroup.MAX_TABLE_COUNT),
          "Divide them into several changes.");
    } else if (tablesByName.isEmpty()) {
      QualifiedName name = listDependentNames(first).getFirst();
      throw first instanceof Statement.Utility
          ? new SqlException(
              SqlState.UNDEFINED_TABLE,
              "no column of a sharded table uses sequence \"" + name + "\"",
              null)
          : new SqlException(
              SqlState.UNDEFINED_OBJECT,
              "index \"" + name + "\" does not exist on a sharded table",
              null);
    }
  }

  /** Refuses these actions before a running change could be reported as their obstacle. */
  private static void checkSupportedAction(TokenRange action) {
    if (action.matchesWords(0, "detach") || action.matchesWords(0, "attach")) {
      throw SqlException.createUnsupported(
          "ALTER TABLE ... %s is not supported: only shard 0 stores unpartitioned tables"
              .formatted(action.slice(0, 2).getText()),
          "Transfer the rows with COPY, and use DROP TABLE or CREATE TABLE ... PARTITION OF, which"
              + " also work during a change.");
    } else if (action.containsKeywords("row", "level", "security")) {
      throw SqlException.createUnsupported(
          "row-level security is not supported in a change",
          "Add the condition to the statements, or alter an adopted table directly on every"
              + " server.");
    } else if ((action.matchesWords(0, "enable") || action.matchesWords(0, "disable"))
        && action.containsKeywords("trigger")) {
      throw SqlException.createUnsupported(
          "a change cannot enable or disable a trigger", "Use DROP TRIGGER and CREATE TRIGGER.");
    } else if ((action.matchesWords(0, "set") || action.matchesWords(0, "reset"))
        && action.get(1).isSymbol("(")) {
      throw SqlException.createUnsupported(
          "storage parameters of a sharded table or partition are not supported",
          "Configure autovacuum in postgresql.conf in the cluster directory, or alter an adopted"
              + " partition on its server.");
    }
  }

  private static Table getTable(Catalog catalog, QualifiedName name) {
    if (name.isInPublicSchema() && catalog.findTableByPartition(name.name()).isPresent()) {
      throw SqlException.createUnsupported(
          "partition \"" + name + "\" cannot be changed individually",
          "Run the statement on the partitioned table.");
    }
    return catalog
        .findTable(name.name())
        .filter(name::isInSchemaOf)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE,
                    "relation \"" + name + "\" does not exist",
                    "Only partitioned tables have changes; alter other tables through a gateway."));
  }
}
