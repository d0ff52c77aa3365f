package dev.lockstep.gateway.session;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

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
      List<String> foundNames = findShardNames(session, shardId, name);
      shardNames.addAll(foundNames);
      if (foundNames.isEmpty()
          && shardId == Session.HOME_SHARD_ID
          && !isOnOtherShard(session, name)) {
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
        if (shardId != Session.HOME_SHARD_ID && !findShardNames(session, shardId, name).isEmpty()) {
          return true;
        }
      } catch (LinkException unavailable) {
        // The home shard refuses the name unless it has it.
      }
    }
    return false;
  }

  /** Returns what {@code name} denotes on a shard, where public includes the sharded tables. */
  private static List<String> findShardNames(Session session, int shardId, TokenRange name) {
    Set<String> names = new LinkedHashSet<>();
    try (ShardSession shard = session.openShardSession(shardId)) {
      Response response = shard.executeSql(buildQuery(name));
      for (Message row = response.readRow(); row != null; row = response.readRow()) {
        names.add(name.size() == 3 ? requireNonNull(DataRows.decodeText(row, 0)) : name.getText());
      }
      response.awaitCompletion();
    }
    return List.copyOf(names);
  }

  private static String buildQuery(TokenRange name) {
    return """
    SELECT pg_catalog.format('%%I.%%I', nspname, conname)
    FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_namespace n ON n.oid = connamespace
    WHERE conname = %s AND (nspname = %s OR %b AND nspname ~ '^lockstep_t[0-9]+$')
    """
        .formatted(
            Sql.quoteLiteral(name.get(name.size() - 1).value()),
            name.size() < 3
                ? "ANY (pg_catalog.current_schemas(true))"
                : Sql.quoteLiteral(name.get(name.size() - 3).value()),
            name.size() == 3 && name.get(0).value().equals("public"));
  }
}
