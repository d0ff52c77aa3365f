package dev.lockstep.shard.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcMethod;
import dev.lockstep.shard.primary.PrimaryContext;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the server crashes that the backends of each change cause. Every node of the shard counts
 * them, because a promoted standby repeats the statement. Thread-safe.
 */
final class CrashHistory {
  /** A crash of a backend of the change that has the work namespace {@code namespace}. */
  record Crash(int shardId, String namespace, String description) {}

  private record Entry(Crash crash, long nanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(CrashHistory.class);
  private static final RpcMethod<Crash, Boolean> RECORD_CRASH =
      new RpcMethod<>("RecordCrash", Crash.class, Boolean.class, Set.of(NodeRole.SHARD));
  private static final Duration RPC_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_CRASH_COUNT = 3;

  /** Rarer crashes leave the change time to progress. */
  private static final Duration RETENTION_TIME = Duration.ofHours(6);

  private static final int LOG_TAIL_BYTES = 1 << 20;

  /** The postmaster reports only the first process that crashes. */
  private static final Pattern CRASH_REPORT =
      Pattern.compile(
          "\\(PID (\\d{1,9})\\) (was terminated by signal .*)"
              + "(?:\\n.*DETAIL: +Failed process was running: (.{0,300}))?");

  private final NodeContext context;
  private final List<Entry> entries = new CopyOnWriteArrayList<>();

  CrashHistory(NodeContext context) {
    this.context = context;
    context.rpcServer().register(RECORD_CRASH, this::recordCrash);
  }

  Monitor createMonitor(PrimaryContext primary) {
    Path dataDirectory = primary.dataDirectory();
    return new Monitor(
        primary.shardId(),
        dataDirectory == null ? null : dataDirectory.resolveSibling("postgres.log"));
  }

  private boolean recordCrash(Crash crash) {
    entries.removeIf(entry -> System.nanoTime() - entry.nanos() > RETENTION_TIME.toNanos());
    return entries.add(new Entry(crash, System.nanoTime()));
  }

  private void publishCrash(Crash crash) {
    LOG.warn("shard={} a backend of {} crashed the server", crash.shardId(), crash.namespace());
    recordCrash(crash);
    for (NodeConfig node : context.cluster().getReplicas(crash.shardId())) {
      if (!node.name().equals(context.node().name())) {
        var _ = context.rpcClient().callAsync(node.name(), RECORD_CRASH, crash, RPC_TIMEOUT);
      }
    }
  }

  /** Observes one run of a primary. The log of an external server is unavailable. */
  final class Monitor {
    private final int shardId;
    private final @Nullable Path logFile;
    private final long initialLogBytes;
    private final Map<Integer, String> namespacesByPid = new ConcurrentHashMap<>();

    private Monitor(int shardId, @Nullable Path logFile) {
      this.shardId = shardId;
      this.logFile = logFile;
      this.initialLogBytes = logFile == null ? 0 : logFile.toFile().length();
    }

    void recordBackend(int pid, String namespace) {
      if (logFile != null) {
        // A crashed backend is reported before the server accepts another connection.
        namespacesByPid.keySet().removeIf(other -> ProcessHandle.of(other).isEmpty());
        namespacesByPid.put(pid, namespace);
      }
    }

    Optional<String> findRepeatedCrash(String namespace) {
      List<Crash> crashes =
          entries.stream()
              .map(Entry::crash)
              .filter(crash -> crash.shardId() == shardId && crash.namespace().equals(namespace))
              .toList();
      return crashes.size() < MAX_CRASH_COUNT
          ? Optional.empty()
          : Optional.of(
              "the change crashed PostgreSQL %d times; the last time, %s"
                  .formatted(crashes.size(), crashes.getLast().description()));
    }

    /** Records the crash that has ended this run, if a backend of a change caused it. */
    void inspectLog() {
      Matcher report = CRASH_REPORT.matcher(readLogTail());
      if (report.find()) {
        String statement = Optional.ofNullable(report.group(3)).orElse("an unknown statement");
        String description =
            "its backend on %s %s while running: %s"
                .formatted(context.node().name(), report.group(2), statement);
        findNamespace(Integer.parseInt(report.group(1)), statement)
            .ifPresent(namespace -> publishCrash(new Crash(shardId, namespace, description)));
      }
    }

    /** The pid of a parallel worker is unknown, but its statement names the change's relations. */
    private Optional<String> findNamespace(int pid, String statement) {
      return Optional.ofNullable(namespacesByPid.get(pid))
          .or(
              () ->
                  namespacesByPid.values().stream()
                      .filter(namespace -> isIndexBuild(statement, namespace))
                      .findAny());
    }

    private static boolean isIndexBuild(String statement, String namespace) {
      return Pattern.compile("CREATE (UNIQUE )?INDEX .*" + namespace.replace("_w", "_[vw]") + "\\D")
          .matcher(statement)
          .find();
    }

    private String readLogTail() {
      if (logFile == null || namespacesByPid.isEmpty()) {
        return "";
      }
      try (InputStream input = Files.newInputStream(logFile)) {
        long logBytes = Files.size(logFile);
        long startOffset = logBytes < initialLogBytes ? 0 : initialLogBytes;
        input.skipNBytes(Math.max(startOffset, logBytes - LOG_TAIL_BYTES));
        return new String(input.readNBytes(LOG_TAIL_BYTES), UTF_8);
      } catch (IOException failure) {
        LOG.debug("shard={} cannot read {}", shardId, logFile, failure);
        return "";
      }
    }
  }
}
