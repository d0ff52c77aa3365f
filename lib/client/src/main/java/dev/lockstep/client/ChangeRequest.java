package dev.lockstep.client;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.RestoreSetting;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Analyzer;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SequenceDdl;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * DDL statements to run as one change.
 *
 * @param changeId the idempotency key
 * @param settings the session settings under which the statements are evaluated
 * @param waitsOnInvalidRow implies a local copy, because no other build can wait for a correction
 */
public record ChangeRequest(
    String changeId,
    List<String> statements,
    Map<String, String> settings,
    ChangeOptions options,
    Relocation relocation,
    boolean waitsOnInvalidRow) {
  /** The statements are replicated in the plan and in the intent of every shard. */
  public static final int MAX_CHARACTER_COUNT = 64 << 10;

  public ChangeRequest {
    if (waitsOnInvalidRow) {
      if (options.strategy() == Strategy.IN_PLACE || relocation == Relocation.ALWAYS) {
        throw SqlException.createUnsupported(
            "only a local copy can wait for the correction of invalid rows",
            "Omit --strategy in-place and --relocate always, or correct the rows that --dry-run"
                + " --check-data lists.");
      }
      relocation = Relocation.NEVER;
    }
    long characterCount = statements.stream().mapToLong(String::length).sum();
    if (statements.isEmpty()) {
      throw SqlException.createSyntaxError("a change requires at least one statement");
    } else if (statements.stream().anyMatch(sql -> sql.contains("\0"))) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "a statement contains a NUL character (0x00), which PostgreSQL does not accept",
          "A file in UTF-16 requires a byte order mark.");
    } else if (characterCount > MAX_CHARACTER_COUNT && !RestoreSetting.isEnabled(settings)) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the statements have %d characters; the limit for one change is %d"
              .formatted(characterCount, MAX_CHARACTER_COUNT),
          null);
    }
  }

  public ChangeRequest(
      String changeId,
      List<String> statements,
      Map<String, String> settings,
      ChangeOptions options) {
    this(changeId, statements, settings, options, Relocation.AUTO);
  }

  public ChangeRequest(
      String changeId,
      List<String> statements,
      Map<String, String> settings,
      ChangeOptions options,
      Relocation relocation) {
    this(changeId, statements, settings, options, relocation, false);
  }

  ChangePlan applyInvalidRowPolicy(ChangePlan plan) {
    ChangePlan result = plan.withWaitOnInvalidRow(waitsOnInvalidRow);
    return waitsOnInvalidRow && plan.strategy() == Strategy.IN_PLACE
        ? result.withStrategy(
            Strategy.COPY, "only a copy can wait for the correction of invalid rows")
        : result;
  }

  public static String generateId() {
    return UUID.randomUUID().toString();
  }

  /** Returns the one managed table that the statements modify. */
  Table resolveTable(Catalog catalog) {
    List<Table> tables = new ArrayList<>();
    List<QualifiedName> indexes = new ArrayList<>();
    List<SequenceDdl> sequenceStatements = new ArrayList<>();
    for (String sql : statements) {
      switch (Analyzer.analyzeStatement(sql)) {
        case Statement.Comment comment when comment.onIndex() -> indexes.add(comment.relation());
        case Statement.Comment comment -> tables.add(getTable(catalog, comment.relation()));
        case Statement.AlterTable alter -> {
          alter.actions().forEach(ChangeRequest::checkSupportedAction);
          tables.add(getTable(catalog, alter.table()));
        }
        case Statement.CreateIndex create -> tables.add(getTable(catalog, create.table()));
        case Statement.TriggerDdl trigger -> tables.add(getTable(catalog, trigger.table()));
        case Statement.AlterIndex alter -> indexes.add(alter.index());
        case Statement.DropIndex drop -> indexes.addAll(drop.indexes());
        case Statement.Utility utility
            when SequenceDdl.parseStatement(utility.tokens()).isPresent() ->
            SequenceDdl.parseStatement(utility.tokens()).ifPresent(sequenceStatements::add);
        default ->
            throw SqlException.createUnsupported(
                "statement \"%.60s\" cannot be part of a schema change".formatted(sql),
                "A change consists of ALTER TABLE, COMMENT, CREATE INDEX, ALTER INDEX, DROP INDEX"
                    + " and DDL on sequences and row-level triggers.");
      }
    }
    // An unknown index may be created by an earlier statement; PostgreSQL checks that.
    indexes.forEach(
        index ->
            catalog
                .findTableByIndex(index.name())
                .filter(index::isInSchemaOf)
                .ifPresent(tables::add));
    for (SequenceDdl statement : sequenceStatements) {
      catalog.tables().stream().filter(statement::belongsTo).forEach(tables::add);
    }
    List<String> names = tables.stream().map(Table::name).distinct().toList();
    if (names.isEmpty() && indexes.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE,
          "no column of a sharded table uses sequence \""
              + sequenceStatements.getFirst().sequences().getFirst()
              + "\"",
          null);
    } else if (names.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "index \"" + indexes.getFirst() + "\" does not exist on a sharded table",
          null);
    } else if (names.size() > 1) {
      throw SqlException.createUnsupported(
          "a change modifies one table, but the statements modify " + names,
          "Submit one change per table.");
    }
    return tables.getFirst();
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
