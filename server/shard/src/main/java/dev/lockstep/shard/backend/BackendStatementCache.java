package dev.lockstep.shard.backend;

import dev.lockstep.core.SqlState;
import dev.lockstep.sql.RelativeTime;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * The prepared statements of one {@link BackendConnection}, evicted in LRU order. It appends Parse
 * and Close messages to the connection's writer. Not thread-safe.
 */
final class BackendStatementCache {
  private static final int MAX_PREPARED_STATEMENTS = 256;
  private static final int MAX_PREPARED_SQL_LENGTH = 16 << 10;
  private static final int MAX_TOTAL_SQL_LENGTH = 256 << 10;

  /** A prepared statement can change neither its types nor the values of its constants. */
  private record StatementKey(
      String sql,
      List<Integer> parameterTypes,
      List<Versions.TableVersion> tables,
      long ddlGeneration,
      String parseContext) {}

  private final MessageWriter writer;
  private final LinkedHashMap<StatementKey, String> statementNames =
      new LinkedHashMap<>(16, 0.75f, true);
  private final Deque<StatementKey> unconfirmedStatements = new ArrayDeque<>();
  private long statementCount;

  BackendStatementCache(MessageWriter writer) {
    this.writer = writer;
  }

  /** Returns the statement name for Bind, and sends Parse unless {@code template} is cached. */
  String prepareStatement(
      StatementTemplate template, long ddlGeneration, BackendSettings settings) {
    if (!template.reusable() || template.sql().length() > MAX_PREPARED_SQL_LENGTH) {
      sendUnnamedParse(template);
      return "";
    }
    StatementKey key =
        new StatementKey(
            template.sql(),
            template.parameterTypes(),
            template.versions().tables(),
            ddlGeneration,
            settings.getParseContext());
    String name = statementNames.get(key);
    if (name == null) {
      if (RelativeTime.containsConstant(template.sql())) {
        sendUnnamedParse(template);
        return "";
      }
      evictStatements();
      name = "s" + statementCount++;
      statementNames.put(key, name);
      sendParse(name, key);
    }
    return name;
  }

  private void evictStatements() {
    while (statementNames.size() >= MAX_PREPARED_STATEMENTS
        || statementNames.keySet().stream().mapToInt(cached -> cached.sql().length()).sum()
            > MAX_TOTAL_SQL_LENGTH) {
      writer.beginMessage(FrontendType.CLOSE).writeByte(FrontendType.TARGET_STATEMENT);
      writer.writeString(statementNames.pollFirstEntry().getValue()).endMessage();
    }
  }

  void sendUnnamedParse(StatementTemplate template) {
    sendParse("", new StatementKey(template.sql(), template.parameterTypes(), List.of(), -1, ""));
  }

  private void sendParse(String name, StatementKey key) {
    unconfirmedStatements.add(key);
    writer.beginMessage(FrontendType.PARSE).writeString(name).writeString(key.sql());
    writer.writeShort(key.parameterTypes().size());
    key.parameterTypes().forEach(writer::writeInt);
    writer.endMessage();
  }

  void recordParseComplete() {
    unconfirmedStatements.poll();
  }

  void recordError(PostgresException error) {
    // PostgreSQL skips every message between the error and Sync.
    unconfirmedStatements.forEach(statementNames::remove);
    unconfirmedStatements.clear();
    if (error.getSqlState().equals(SqlState.INVALID_SQL_STATEMENT_NAME)) {
      // A function has run DEALLOCATE.
      statementNames.clear();
    }
  }
}
