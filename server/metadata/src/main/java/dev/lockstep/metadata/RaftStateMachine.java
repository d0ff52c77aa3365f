package dev.lockstep.metadata;

import dev.lockstep.client.WitnessedPosition;
import dev.lockstep.common.DurableFiles;
import dev.lockstep.common.Json;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.metadata.MetadataStateMachine;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.RejectionCode;
import dev.lockstep.core.model.ChangePhase;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adapts {@link MetadataStateMachine} to Ratis: decodes log entries and stores snapshots.
 * Thread-safe.
 */
final class RaftStateMachine extends BaseStateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(RaftStateMachine.class);

  /** The first byte of every log entry; the JSON encoding of a command follows it. */
  private static final byte ENTRY_FORMAT_VERSION = 1;

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final MetadataStateMachine machine = new MetadataStateMachine();

  private final @Nullable RestoreRequest seed;
  private volatile WitnessedPosition lastCriticalEntry = WitnessedPosition.NONE;

  private volatile @Nullable Throwable logFailure;

  RaftStateMachine(@Nullable RestoreRequest seed) {
    this.seed = seed;
  }

  static Message encodeCommand(Command command) {
    return Message.valueOf(
        ByteString.copyFrom(new byte[] {ENTRY_FORMAT_VERSION})
            .concat(ByteString.copyFrom(Json.toBytes(command))));
  }

  static Command decodeCommand(long logIndex, ByteString data) {
    if (data.byteAt(0) != ENTRY_FORMAT_VERSION) {
      throw new IllegalStateException(
          "log entry %d has format version %d; expected %d"
              .formatted(logIndex, data.byteAt(0), ENTRY_FORMAT_VERSION));
    }
    return Json.fromBytes(data.substring(1).toByteArray(), Command.class);
  }

  /** Returns the last applied entry that must not be lost. */
  WitnessedPosition getLastCriticalEntry() {
    return lastCriticalEntry;
  }

  synchronized MetadataSnapshot getAppliedState() {
    return machine.takeSnapshot();
  }

  /** Applies the unapplied entries of {@code log} to a copy of the state. */
  MetadataSnapshot replayLog(RaftLog log) throws IOException {
    RaftStateMachine copy = new RaftStateMachine(null);
    long appliedIndex;
    synchronized (this) {
      copy.machine.restoreSnapshot(machine.takeSnapshot());
      appliedIndex = getLastAppliedTermIndex().getIndex();
    }
    for (long index = appliedIndex + 1; index < log.getNextIndex(); index++) {
      LogEntryProto entry = log.get(index);
      if (entry.hasStateMachineLogEntry()) {
        var _ = copy.applyEntry(entry);
      }
    }
    return copy.getAppliedState();
  }

  /** Answers from the applied state, which may be stale. */
  synchronized <R> R queryLocalState(Query<R> query) {
    return machine.query(query);
  }

  /** Waits until the applied state satisfies {@code condition}, or {@code timeout} elapses. */
  synchronized void awaitCondition(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean() && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    storage.init(raftStorage);
    if (seed != null) {
      raftStorage.getMetadataFile().persist(RaftStorageMetadata.valueOf(seed.term(), null));
      writeSnapshot(TermIndex.valueOf(seed.term(), seed.snapshot().position()), seed.snapshot());
    }
    reinitialize();
  }

  /** Ratis accepts no further entry, but keeps its server running. */
  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    logFailure = cause;
  }

  @Nullable Throwable getLogFailure() {
    return logFailure;
  }

  /** Called before a snapshot from the leader replaces the state. */
  @Override
  public synchronized void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public synchronized void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::loadSnapshot);
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  /** An entry that cannot be decoded stops the replica, because skipping it would diverge. */
  @Override
  public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    CommandResult result = applyEntry(entry);
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    if (lastCriticalEntry.index() == entry.getIndex()) {
      notifyAll();
    }
    return CompletableFuture.completedFuture(
        Message.valueOf(ByteString.copyFrom(Json.toBytes(result))));
  }

  /** A malformed command fails identically on every replica, so it must not stop the group. */
  private CommandResult applyEntry(LogEntryProto entry) {
    long logIndex = entry.getIndex();
    Command command = decodeCommand(logIndex, entry.getStateMachineLogEntry().getLogData());
    try {
      boolean recomputable = machine.isRecomputable(command);
      List<ChangePhase> phases = machine.listActivePhases();
      CommandResult result = machine.apply(logIndex, command);
      if (!recomputable || !phases.equals(machine.listActivePhases())) {
        lastCriticalEntry = new WitnessedPosition(entry.getTerm(), logIndex);
      }
      return result;
    } catch (RuntimeException failure) {
      LOG.error("index={} invalid command", logIndex, failure);
      return new CommandResult.Rejected(RejectionCode.INVALID_ARGUMENT, failure.toString());
    }
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex position;
    MetadataSnapshot snapshot;
    synchronized (this) {
      position = getLastAppliedTermIndex();
      snapshot = machine.takeSnapshot();
    }
    writeSnapshot(position, snapshot);
    return position.getIndex();
  }

  private void writeSnapshot(TermIndex position, MetadataSnapshot snapshot) throws IOException {
    File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
    DurableFiles.writeAtomically(file.toPath(), Json.toBytes(snapshot));
    MD5Hash checksum = MD5FileUtil.computeAndSaveMd5ForFile(file);

    storage.updateLatestSnapshot(
        new SingleFileSnapshotInfo(new FileInfo(file.toPath(), checksum), position));
  }

  private void loadSnapshot() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot == null) {
      return;
    }
    Path file = snapshot.getFile().getPath();
    if (snapshot.hasMd5()
        && !MD5FileUtil.computeMd5ForFile(file.toFile())
            .equals(snapshot.getFile().getFileDigest())) {
      throw new IOException("snapshot " + file + " does not match its checksum");
    }
    MetadataSnapshot state = Json.fromBytes(Files.readAllBytes(file), MetadataSnapshot.class);
    machine.restoreSnapshot(state);
    lastCriticalEntry = new WitnessedPosition(snapshot.getTerm(), state.position());
    setLastAppliedTermIndex(snapshot.getTermIndex());
    LOG.info("index={} loaded snapshot", snapshot.getIndex());
  }
}
