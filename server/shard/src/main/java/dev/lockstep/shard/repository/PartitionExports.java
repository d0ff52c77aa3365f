package dev.lockstep.shard.repository;

import dev.lockstep.client.repository.RepositoryMethods.ExportRequest;
import dev.lockstep.client.repository.RepositoryMethods.ExportState;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.RequestDeclinedException;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The running {@link PartitionExport}s of a node, which stage beside one server. Thread-safe. */
final class PartitionExports {
  private static final int MAX_EXPORT_COUNT = 8;
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(20);
  private static final ExportState ACCEPTED = new ExportState(false, "", null, null);

  private final PostgresServer server;
  private final Credentials credentials;
  private final Supplier<BulkPacer> pacers;
  private final Map<UUID, PartitionExport> exports = new ConcurrentHashMap<>();

  PartitionExports(PostgresServer server, Credentials credentials, Supplier<BulkPacer> pacers) {
    this.server = server;
    this.credentials = credentials;
    this.pacers = pacers;
  }

  ExportState handleRequest(ExportRequest request) throws InterruptedException {
    return switch (request.step()) {
      case START -> startExport(request);
      case WAIT -> getExport(request).pollState(false);
      case READ -> getExport(request).pollState(true);
      case CANCEL -> {
        getExport(request).cancelExport(CANCEL_TIMEOUT);
        yield ACCEPTED;
      }
    };
  }

  /** Ends every export, and waits up to {@code timeout} for each. */
  void cancelExports(Duration timeout) throws InterruptedException {
    for (PartitionExport export : exports.values()) {
      export.cancelExport(Duration.ZERO);
    }
    for (PartitionExport export : exports.values()) {
      export.cancelExport(timeout);
    }
  }

  private synchronized ExportState startExport(ExportRequest request) {
    exports.values().removeIf(PartitionExport::isObsolete);
    if (exports.size() >= MAX_EXPORT_COUNT) {
      throw new RequestDeclinedException(
          "this node is already restoring " + MAX_EXPORT_COUNT + " partitions");
    }
    exports
        .computeIfAbsent(
            request.exportId(),
            id ->
                new PartitionExport(
                    request.partition(),
                    server.getRestoreStaging().getExportStaging(id),
                    credentials,
                    pacers.get()))
        .start();
    return ACCEPTED;
  }

  private PartitionExport getExport(ExportRequest request) {
    PartitionExport export = exports.get(request.exportId());
    if (export == null) {
      throw new RequestDeclinedException("the node has restarted during the restore");
    }
    return export;
  }
}
