package dev.lockstep.gateway.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.core.Sql;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * PostgreSQL's responses to a COPY TO of no rows, which validates the options and supplies the
 * header and trailer. Thread-safe.
 */
public final class EmptyCopyCache {
  private static final long MAX_CACHED_CHARACTER_COUNT = 256 << 10;

  private final Cache<String, List<Message>> responses =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTER_COUNT)
          .<String, List<Message>>weigher((sql, _) -> sql.length())
          .build();

  /** Returns CopyOutResponse, followed by CopyData if the format has a header. */
  public List<Message> getResponse(Session session, List<String> columnNames, String options) {
    String columns =
        columnNames.stream()
            .map(name -> "NULL::text AS " + Sql.quoteIdentifier(name))
            .collect(Collectors.joining(", "));
    String sql = "COPY (SELECT " + columns + " WHERE false) TO STDOUT " + options;
    List<Message> messages = responses.getIfPresent(sql);
    if (messages == null) {
      messages = runCopy(session, sql);
      responses.put(sql, messages);
    }
    return messages;
  }

  private static List<Message> runCopy(Session session, String sql) {
    try (ShardSession shardSession =
        session.openShardSession(session.getTransaction().getParticipants().getAnyShardId())) {
      Response response = shardSession.startCopy(StatementTemplate.ofSql(sql));
      List<Message> messages = new ArrayList<>();
      for (Message message = response.readRow(); message != null; message = response.readRow()) {
        messages.add(message);
      }
      return List.copyOf(messages);
    }
  }
}
