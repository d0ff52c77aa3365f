package dev.lockstep.gateway.execution;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.routing.PlannedQuery;
import dev.lockstep.gateway.schema.DropExecutor;
import dev.lockstep.gateway.schema.SchemaExecutor;
import dev.lockstep.gateway.schema.SharedObjectExecutor;
import dev.lockstep.gateway.session.Participants;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.MaintenanceStatement;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SequenceDdl;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.NameResolver;
import dev.lockstep.sql.route.Router;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs TRUNCATE, and passes DDL and utility statements on unsharded objects to the home shard. */
record UtilityExecutor(Session session) {
  Result executeUtility(Execution execution) {
    Statement statement = execution.statement().getStatement();

    new SchemaExecutor(session).prepareForDataAccess(statement);
    if (statement instanceof Statement.DropTable drop && drop.ifExists()) {
      new DropExecutor(session, drop).awaitPendingDrops();
    } else if (statement instanceof Statement.AlterTable alter) {
      checkNoShardedSequence(alter);
    } else if (statement instanceof Statement.Utility utility) {
      Optional<Result> result =
          MaintenanceStatement.parseStatement(utility.tokens())
              .flatMap(
                  parsed -> new MaintenanceExecutor(session).executeIfManaged(parsed, execution))
              .or(
                  () ->
                      new SharedObjectExecutor(session)
                          .executeIfShared(utility)
                          .map(BufferedResult::ofTag));
      if (result.isPresent()) {
        return result.get();
      }
      warnOfSchemaWideGrant(utility.tokens());
    }
    new SharedObjectExecutor(session).prepareForStatement(statement);
    return session.runWithRetry(
        router -> {
          if (statement instanceof Statement.Truncate truncate
              && truncate.tables().stream().anyMatch(name -> router.findRelation(name) != null)) {
            return truncateRelations(router, truncate);
          }
          router.checkUnmanaged(statement);
          StatementTemplate template =
              new StatementTemplate(
                  replaceSetUnlogged(statement),
                  BoundStatement.getTypes(execution.parameters()),
                  PlannedQuery.getVersions(router.getCatalog(), List.of()),
                  Access.WRITE,
                  false);
          return new HomeShardStatement(
                  session,
                  new BoundStatement(
                      template,
                      BoundStatement.encodeBindings(
                          execution.parameters(), execution.resultFormats())),
                  execution.rowLimit())
              .executeStatement();
        });
  }

  /** PostgreSQL accepts a sequence in ALTER TABLE. Shard 0 would skip it, or alter only its own. */
  private void checkNoShardedSequence(Statement.AlterTable alter) {
    QualifiedName name = alter.table();
    if ((name.name().matches(".+_seq[0-9]*")
            || session.getServices().statements().getRouter().getCatalog().tables().stream()
                .anyMatch(table -> SequenceDdl.isSequenceOf(name, table)))
        && ShardedSequence.findSequence(session, alter.sql().substring(name.start(), name.end()))
            .isPresent()) {
      throw SqlException.createUnsupported(
          "ALTER TABLE cannot alter \"%s\", the sequence of a sharded table".formatted(name),
          "It keeps its name and owner. ALTER SEQUENCE can widen or restart it.");
    }
  }

  /**
   * A shard would make the table logged again, and refuses SET UNLOGGED if a logged table
   * references it. The replacement has the same length, which preserves error positions.
   */
  private String replaceSetUnlogged(Statement statement) {
    StringBuilder sql = new StringBuilder(statement.sql());
    if (statement instanceof Statement.AlterTable alter
        && !session.getServices().shards().hasExternalShards()) {
      for (TokenRange action : alter.actions()) {
        if (action.matchesWords(0, "set", "unlogged")) {
          sql.replace(action.get(1).start(), action.get(1).end(), "  LOGGED");
        }
      }
    }
    return sql.toString();
  }

  private void warnOfSchemaWideGrant(TokenRange tokens) {
    if (tokens.get(0).isAnyWord(Set.of("grant", "revoke"))
        && tokens.containsKeywords("all", "tables", "in", "schema")
        && !session.getServices().shards().hasExternalShards()
        && !session.getServices().statements().getRouter().getCatalog().tables().isEmpty()) {
      session.sendNotice(
          "WARNING",
          SqlState.WARNING,
          "skipping sharded tables: their privileges are those of the logins");
    }
  }

  private Result truncateRelations(Router router, Statement.Truncate truncate) {
    if (truncate.restartIdentity() || truncate.only()) {
      throw SqlException.createUnsupported(
          "TRUNCATE of a sharded table with ONLY or RESTART IDENTITY is not supported",
          "Omit the clause.");
    }
    Map<Integer, List<String>> namesByShard = new TreeMap<>();
    List<Table> tables = new ArrayList<>();
    for (QualifiedName name : truncate.tables()) {
      ManagedRelation relation = router.findRelation(name);
      String shardName =
          relation == null
              ? truncate.sql().substring(name.start(), name.end())
              : relation.getQualifiedName();
      getShardIds(relation)
          .forEach(
              shardId ->
                  namesByShard.computeIfAbsent(shardId, _ -> new ArrayList<>()).add(shardName));
      if (relation != null) {
        tables.add(relation.table());
      } else {
        NameResolver.checkNotInternal(name);
      }
    }
    Versions versions = PlannedQuery.getVersions(router.getCatalog(), tables);
    Participants participants = session.getTransaction().getParticipants();
    namesByShard.forEach(
        (shardId, names) -> {
          String sql =
              "TRUNCATE " + String.join(", ", names) + (truncate.cascade() ? " CASCADE" : "");
          StatementTemplate template =
              new StatementTemplate(sql, List.of(), versions, Access.WRITE, false);
          participants
              .getWriteSession(shardId)
              .executeStatement(
                  new BoundStatement(
                      template, BoundStatement.encodeBindings(List.of(), Formats.TEXT)))
              .awaitCompletion();
          participants.markWritten(shardId);
        });
    session.getTransaction().pinVersions(versions);
    return BufferedResult.ofTag("TRUNCATE TABLE");
  }

  IntStream getShardIds(@Nullable ManagedRelation relation) {
    if (relation == null) {
      return IntStream.of(Session.HOME_SHARD_ID);
    }
    Partition partition = relation.partition();
    return partition == null
        ? session.getServices().shards().listShardIds().stream().mapToInt(Integer::intValue)
        : IntStream.of(partition.shardId());
  }
}
