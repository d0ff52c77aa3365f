package dev.lockstep.gateway.copy;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.routing.PlannedQuery;
import dev.lockstep.gateway.session.CommandTags;
import dev.lockstep.gateway.session.MemoryBudget;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.NameResolver;
import dev.lockstep.sql.route.Router;
import dev.lockstep.sql.route.SplitWriteChecker;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadWriter;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs one COPY FROM STDIN in the client's transaction. For a partitioned table it decodes only
 * each row's key and forwards the row's bytes to a COPY on its shard. Not thread-safe.
 */
public final class CopyIn {
  private static final int CHUNK_BYTES = 32 << 10;
  private static final Pattern LINE_NUMBER = Pattern.compile(", line \\d+");

  private record ShardCopy(ShardSession session, Response response, PayloadWriter buffer) {
    void writeData(byte[] data, int start, int end) {
      if (buffer.writeBytes(data, start, end - start).size() >= CHUNK_BYTES) {
        sendBuffer();
      }
    }

    void sendBuffer() {
      session.sendCopyData(buffer.toByteArray());
      buffer.clear();
    }
  }

  private final Session session;
  private final Statement.CopyFrom copy;
  private final @Nullable ManagedRelation relation;
  private final ClockDefaults clockDefaults;
  private final StatementTemplate template;
  private final Map<Integer, ShardCopy> copies = new LinkedHashMap<>();
  private final Set<Integer> shardsWithHeader = new HashSet<>();
  private @Nullable RowSplitter splitter;
  private @Nullable Message copyInResponse;
  private long reservedBytes;

  private CopyIn(Session session, Statement.CopyFrom copy, Router router) {
    this.session = session;
    this.copy = copy;
    this.relation = router.findRelation(copy.table());
    this.clockDefaults =
        relation == null || relation.partition() != null
            ? ClockDefaults.NONE
            : ClockDefaults.evaluateDefaults(session, relation, copy);
    String sql =
        relation == null
            ? copy.sql()
            : copy.table().replaceIn(clockDefaults.addColumns(copy), relation.getQualifiedName());
    Versions versions =
        PlannedQuery.getVersions(
            router.getCatalog(), relation == null ? List.of() : List.of(relation.table()));
    this.template = new StatementTemplate(sql, List.of(), versions, Access.APPEND, false);
  }

  /** Runs the COPY to its end and returns the command tag. */
  public static String executeCopy(Session session, Statement.CopyFrom copy) {
    if (session.getServices().statements().getRouter().getCatalog().tables().stream()
        .anyMatch(Table::awaitsConvergence)) {
      // The router would refuse the table before any shard could report the catalog as stale.
      session.refreshCatalog();
    }
    return session
        .runWithRetry(router -> new CopyIn(session, copy, router).startFirstShard())
        .transferData();
  }

  /** The first shard validates the statement before the client sends data. */
  private CopyIn startFirstShard() {
    if (relation == null) {
      NameResolver.checkNotInternal(copy.table());
      startCopy(Session.HOME_SHARD_ID);
    } else if (relation.partition() != null) {
      startCopy(relation.partition().shardId());
    } else {
      List<Partition> partitions = relation.table().partitions();
      int firstShardId =
          partitions.isEmpty() ? Session.HOME_SHARD_ID : partitions.getLast().shardId();
      startCopy(firstShardId);
      RowRouter router = new RowRouter(session, relation.table(), copy, firstShardId);
      splitter = router.createSplitter(clockDefaults, shardId -> getCopy(shardId)::writeData);
    }
    return this;
  }

  private ShardCopy getCopy(int shardId) {
    ShardCopy shardCopy = copies.get(shardId);
    if (shardCopy == null) {
      checkDefaults(requireNonNull(relation));
      shardCopy = session.runWithRetry(_ -> startCopy(shardId));
    }
    if (splitter != null && shardsWithHeader.add(shardId)) {
      shardCopy.buffer().writeBytes(splitter.getHeader());
    }
    return shardCopy;
  }

  private void checkDefaults(ManagedRelation target) {
    for (String column : target.getColumnNames()) {
      if (copy.options().values().containsKey("default")
          || !(copy.columns().isEmpty() || copy.columns().contains(column))) {
        SplitWriteChecker.checkDefault(target, column);
      }
    }
  }

  private ShardCopy startCopy(int shardId) {
    session.getTransaction().getParticipants().markAppendOnly();
    ShardSession shardSession = session.getTransaction().getParticipants().getWriteSession(shardId);
    // Partitions can change during a long COPY; its schema version cannot.
    Versions versions =
        new Versions(
            copies.isEmpty()
                ? template.versions().catalogVersion()
                : session.getServices().statements().getRouter().getCatalog().version(),
            template.versions().tables());
    Response response =
        shardSession.startCopy(
            new StatementTemplate(template.sql(), List.of(), versions, Access.APPEND, false));
    copyInResponse = response.readRow();
    ShardCopy shardCopy = new ShardCopy(shardSession, response, new PayloadWriter(1024));
    copies.put(shardId, shardCopy);
    return shardCopy;
  }

  private String transferData() {
    session.getTransaction().pinVersions(template.versions());
    session.getChannel().sendMessage(requireNonNull(copyInResponse));
    session.getChannel().flush();
    try {
      receiveData();
    } catch (RuntimeException failure) {
      copies.values().forEach(shardCopy -> shardCopy.session().failCopy("the statement failed"));
      throw failure;
    } finally {
      resizeReservation(0);
    }
    for (ShardCopy shardCopy : copies.values()) {
      getCopy(shardCopy.session().getShardId()).sendBuffer();
      shardCopy.session().endCopy();
    }
    return "COPY " + copies.values().stream().mapToLong(this::awaitRowCount).sum();
  }

  private void receiveData() {
    while (true) {
      Message message = session.getChannel().readMessage();
      session.getCancellation().checkNotRequested();
      switch (message.type()) {
        case FrontendType.COPY_DATA -> forwardChunk(message.body());
        case FrontendType.COPY_DONE -> {
          if (splitter != null) {
            splitter.finishInput();
          }
          return;
        }
        case FrontendType.COPY_FAIL ->
            throw new PostgresException(
                SqlState.QUERY_CANCELED,
                "COPY from stdin failed: " + message.openPayload().readString());
        case FrontendType.FLUSH, FrontendType.SYNC -> {}
        default ->
            throw new PostgresException(
                SqlState.PROTOCOL_VIOLATION,
                "unexpected message type 0x%02X during COPY from stdin".formatted(message.type()));
      }
    }
  }

  private void forwardChunk(byte[] chunk) {
    if (splitter == null) {
      copies.values().iterator().next().writeData(chunk, 0, chunk.length);
    } else {
      splitter.acceptChunk(chunk);
      resizeReservation(
          MemoryBudget.DATA_EXPANSION_FACTOR
              * (splitter.getBufferedSize() + (long) CHUNK_BYTES * copies.size()));
    }
  }

  private void resizeReservation(long byteCount) {
    session.getChannel().getMemory().reserveBytes(byteCount - reservedBytes);
    reservedBytes = byteCount;
  }

  private long awaitRowCount(ShardCopy shardCopy) {
    try {
      long rowCount = CommandTags.parseRowCount(shardCopy.response().awaitCompletion());
      if (rowCount > 0 || relation == null) {
        session.getTransaction().getParticipants().markWritten(shardCopy.session().getShardId());
      }
      return rowCount;
    } catch (PostgresException error) {
      // A shard counts only its own lines.
      String context = error.getField(PostgresException.CONTEXT_FIELD);
      throw context == null || copies.size() == 1
          ? error
          : error.withField(
              PostgresException.CONTEXT_FIELD, LINE_NUMBER.matcher(context).replaceFirst(""));
    }
  }
}
