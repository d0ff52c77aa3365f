package dev.lockstep.gateway.session;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A SET CONSTRAINTS statement with names. Only the home shard has the constraints of unpartitioned
 * tables. The methods use sessions of their own, because the statement must take no snapshot.
 */
record NamedConstraints(List<TokenRange> names, String mode) {
  /** The start of every SET CONSTRAINTS among the control statements of a transaction. */
  static final String PREFIX = "SET CONSTRAINTS ";

  /** Returns empty for any other control statement. */
  static Optional<NamedConstraints> parseStatement(String sql) {
    if (!sql.startsWith(PREFIX)) {
      return Optional.empty();
    }
    TokenRange tokens = TokenRange.tokenize(sql);
    int modeIndex = tokens.size() - 1;
    return modeIndex < 3 || tokens.get(2).isWord("all")
        ? Optional.empty()
        : Optional.of(
            new NamedConstraints(
                tokens.slice(2, modeIndex).splitAtCommas(), tokens.sliceFrom(modeIndex).getText()));
  }

  /** Throws the error of the statement on the home shard, which the transaction has not used. */
  void validateNames(Session session) {
    try {
      restrictToShard(session, Session.HOME_SHARD_ID).ifPresent(sql -> runOnHome(session, sql));
    } catch (LinkException unavailable) {
      // The transaction may need only the other shards.
    }
  }

  private static void runOnHome(Session session, String sql) {
    try (ShardSession shard = session.openShardSession(Session.HOME_SHARD_ID)) {
      shard.executeSql("BEGIN");
      shard.executeSql(sql).awaitCompletion();
      shard.endTransaction(TransactionAction.ROLLBACK, "").awaitCompletion();
    }
  }

  /**
   * Returns the statement with the names that a shard has, or empty if it has none. The home shard
   * also gets those that no shard has, which are invalid unless the transaction has created them.
   */
  Optional<String> restrictToShard(Session session, int shardId) {
    List<String> shardNames = new ArrayList<>();
    for (TokenRange name : names) {
      if (hasConstraint(session, shardId, name)
          || (shardId == Session.HOME_SHARD_ID && !isOnOtherShard(session, name))) {
        shardNames.add(name.getText());
      }
    }
    return shardNames.isEmpty()
        ? Optional.empty()
        : Optional.of(PREFIX + String.join(", ", shardNames) + " " + mode);
  }

  private static boolean isOnOtherShard(Session session, TokenRange name) {
    for (int shardId : session.getServices().shards().listShardIds()) {
      try {
        if (shardId != Session.HOME_SHARD_ID && hasConstraint(session, shardId, name)) {
          return true;
        }
      } catch (LinkException unavailable) {
        // The home shard refuses the name unless it has it.
      }
    }
    return false;
  }

  private static boolean hasConstraint(Session session, int shardId, TokenRange name) {
    try (ShardSession shard = session.openShardSession(shardId)) {
      return !shard.executeSql(buildQuery(name)).awaitCompletion().equals("SELECT 0");
    }
  }

  private static String buildQuery(TokenRange name) {
    return """
    SELECT FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_namespace n ON n.oid = connamespace
    WHERE conname = %s AND nspname = %s
    """
        .formatted(
            Sql.quoteLiteral(name.get(name.size() - 1).value()),
            name.size() < 3
                ? "ANY (pg_catalog.current_schemas(true))"
                : Sql.quoteLiteral(name.get(name.size() - 3).value()));
  }
}
