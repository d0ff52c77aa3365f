package dev.lockstep.gateway.execution;

import dev.lockstep.client.SequenceMethods;
import dev.lockstep.client.SequenceMethods.ResidueClass;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.schema.MembershipCheck;
import dev.lockstep.gateway.schema.QueuedSequence;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.rpc.RpcMethod;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.SearchPath;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/** The sequence of a sharded table's column, of which each shard generates its own subset. */
record ShardedSequence(Session session, String schema, String name) {
  /** Resolves a regclass text, also to a sequence of queued DDL; empty for any other relation. */
  static Optional<ShardedSequence> findSequence(Session session, String relationName) {
    List<Token> tokens = Lexer.tokenize(relationName);
    // Shard 0 would accept the name of its database, and use only its own sequence.
    if (tokens.size() == 5
        && findSequence(session, relationName.substring(tokens.get(2).start())).isPresent()) {
      throw SqlException.createUnsupported(
          "the name %s of a sharded sequence cannot include a database".formatted(relationName),
          "Omit the database.");
    }
    boolean qualified = tokens.size() == 3 && tokens.get(1).isSymbol(".");
    if (tokens.size() != 1 && !qualified) {
      return Optional.empty();
    }
    session.refreshCatalog();
    List<String> schemas =
        qualified
            ? List.of(tokens.getFirst().value())
            : SearchPath.parseSchemas(session.getSettings().getOrDefault("search_path", "public"));
    return schemas.stream()
        .map(schema -> new ShardedSequence(session, schema, tokens.getLast().value()))
        .filter(sequence -> sequence.isCommitted() || sequence.getQueuedSequence().mayBeCreated())
        .findFirst()
        .filter(
            sequence ->
                qualified
                    || !new SearchPathResolver(session)
                        .isHiddenName(sequence.schema(), sequence.name()));
  }

  private boolean isCommitted() {
    return callShard(
        Session.HOME_SHARD_ID, SequenceMethods.FIND_SEQUENCE, getName(Session.HOME_SHARD_ID));
  }

  private QueuedSequence getQueuedSequence() {
    return new QueuedSequence(session, schema, name);
  }

  /** Makes every shard continue beyond {@code value}, or from it unless {@code isCalled}. */
  void advanceSequence(long value, boolean isCalled) {
    if (session.getLogin() != ClientLogin.OPERATOR) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for sequence " + name,
          "Use the login \"operator\".");
    } else if (session.getTransaction().isReadOnly()) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot advance a sequence in a read-only transaction",
          null);
    } else if (!session.getTransaction().getSchemaStatements().isEmpty()
        && getQueuedSequence()
            .tryRestart(
                BigInteger.valueOf(value).add(isCalled ? BigInteger.ONE : BigInteger.ZERO),
                isCommitted())) {
      return;
    }
    List<Integer> shardIds = session.getServices().shards().listShardIds();
    if (session.getServices().shards().hasExternalShards()) {
      checkInterleaved(shardIds);
      advanceShards(shardIds, value, isCalled);
    } else {
      MembershipCheck.checkComplete(session.getServices().metadata(), shardIds);
      advanceShards(shardIds, value, isCalled);
      // A shard that has begun to join meanwhile can have copied the earlier positions.
      MembershipCheck.checkComplete(session.getServices().metadata(), shardIds);
    }
  }

  /** Adopted servers can draw from disjoint ranges, which one position would make overlap. */
  private void checkInterleaved(List<Integer> shardIds) {
    List<ResidueClass> classes =
        shardIds.stream()
            .map(shardId -> callShard(shardId, SequenceMethods.GET_RESIDUE_CLASS, getName(shardId)))
            .toList();
    if (classes.stream().map(ResidueClass::increment).distinct().count() > 1
        || classes.stream().distinct().count() < classes.size()) {
      throw SqlException.createUnsupported(
          "the servers would generate equal values of sequence \"%s\" from one position"
              .formatted(name),
          "Set the sequence directly on each server.");
    }
  }

  private void advanceShards(List<Integer> shardIds, long value, boolean isCalled) {
    for (int shardId : shardIds) {
      session.getCancellation().checkNotRequested();
      var request = new SequenceMethods.AdvanceRequest(getName(shardId), value, isCalled);
      ShardMethods.Refusal refusal =
          callShard(shardId, SequenceMethods.ADVANCE_SEQUENCE, request).refusal();
      if (refusal != null) {
        throw new SqlException(
            refusal.sqlState(),
            "shard %d cannot advance sequence \"%s\": %s"
                .formatted(shardId, name, refusal.message()),
            refusal.sqlState().equals(SqlState.LOCK_NOT_AVAILABLE)
                ? "End the transactions that have called nextval, this one included, and repeat the"
                    + " statement."
                : null);
      }
    }
  }

  private SequenceMethods.SequenceName getName(int shardId) {
    return new SequenceMethods.SequenceName(shardId, schema, name);
  }

  private <Q, R> R callShard(int shardId, RpcMethod<Q, R> method, Q request) {
    long catalogVersion = session.getServices().statements().getRouter().getCatalog().version();
    session.callShard(
        shardId,
        ShardMethods.SYNC_CATALOG,
        new ShardMethods.SyncRequest(shardId, catalogVersion, true, null));
    return session.callShard(shardId, method, request);
  }
}
