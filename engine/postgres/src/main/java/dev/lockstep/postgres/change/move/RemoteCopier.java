package dev.lockstep.postgres.change.move;

import dev.lockstep.core.build.BuildCheckpoint;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.build.context.ChunkCursor;
import dev.lockstep.postgres.change.build.copy.BinaryCopy;
import dev.lockstep.postgres.change.build.copy.ChunkRelay;
import dev.lockstep.postgres.change.build.copy.CopyStream;
import dev.lockstep.postgres.change.build.copy.DetachedPartition;
import dev.lockstep.postgres.change.build.copy.ShadowIndexes;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies the blocks of a source partition into the index-less incoming one, and then builds its
 * indexes.
 */
final class RemoteCopier implements CopyStream.Source {
  private static final long CHUNK_BLOCK_COUNT = 128;
  private static final Duration WRITER_POLL_INTERVAL = Duration.ofMillis(50);

  private final IncomingContext context;
  private final RemoteReplay replay;

  RemoteCopier(IncomingContext context, RemoteReplay replay) {
    this.context = context;
    this.replay = replay;
  }

  /** Commits one stream, and adds its progress to {@code copiedRowCount}. */
  void streamBlocks(AtomicLong copiedRowCount, Duration timeLimit)
      throws SQLException, InterruptedException {
    Throttle throttle = context.throttle();
    throttle.awaitRowBudget(0);
    throttle.awaitChunk(0);
    BuildCheckpoint checkpoint = replay.getCheckpoint();
    long endBlock = awaitWatermark(checkpoint.startBlock());
    CopyStream stream =
        new CopyStream(this, context.connections(), throttle, copiedRowCount, timeLimit);
    List<String> columns = context.source().template().row().columns();
    throttle.runIsolated(
        () ->
            replay.commitCheckpoint(
                Durability.REPLICATED,
                target ->
                    stream.copyBlocks(target, context.getTable(), columns, checkpoint, endBlock)));
  }

  private long awaitWatermark(long minBlock) throws SQLException, InterruptedException {
    long block = findEndBlock();
    while (block < minBlock) {
      Thread.sleep(WRITER_POLL_INTERVAL);
      block = findEndBlock();
    }
    return block;
  }

  @Override
  public long findEndBlock() throws SQLException, InterruptedException {
    return replay.advanceWatermark();
  }

  @Override
  public boolean permitsStream(Duration idleTime) {
    return true;
  }

  @Override
  public CopyStream.Relay openRelay(BinaryCopy target) throws SQLException, InterruptedException {
    SourcePartition source = context.source();
    source.rows().advancePosition();
    long chunkBlockCount =
        source
            .getPrimary()
            .callWithConnection(
                connection ->
                    ChunkCursor.scaleBlockCount(connection, source.getTable(), CHUNK_BLOCK_COUNT));
    ChunkRelay relay =
        ChunkRelay.createRemote(
            source.rows(),
            target,
            source.getPrimary().callWithConnection(replay.getCapture().tables()::hasToast));
    return new CopyStream.Relay(
        source.rows().getReaderCount(),
        chunkBlockCount,
        chunk -> relay.relayRows(source.buildRowQuery(chunk.buildCondition())));
  }

  /** Ends the phase INDEXING. */
  void buildIndexes() throws SQLException, InterruptedException {
    DetachedPartition partition = context.source().template().getPartition(context.getMove());
    context
        .source()
        .rows()
        .callAfterReads(
            () -> {
              deleteStaleRows(partition);
              ShadowIndexes.buildIndexes(
                  context.throttle(), context.connections(), partition.indexScripts());
              return true;
            });
    context
        .throttle()
        .runTask(
            1,
            _ ->
                context
                    .connections()
                    .callWithConnection(
                        connection -> {
                          Jdbc.execute(
                              connection,
                              "VACUUM (FREEZE, ANALYZE, TRUNCATE false, PARALLEL 0) "
                                  + context.getTable());
                          return true;
                        }));
    replay.commitCheckpoint(
        Durability.LOCAL,
        connection -> {
          VerbatimSql.executeAll(connection, partition.finishStatements());
          Jdbc.execute(connection, context.state().buildAutovacuumSetting(context.getMove(), true));
          return replay.getCheckpoint().withPhase(PartitionPhase.CATCHING_UP);
        });
  }

  /**
   * The chunks can hold two versions of a logged key, or a unique value in two rows. The log keeps
   * its entries, so the replay replaces each stale row that remains.
   */
  private void deleteStaleRows(DetachedPartition partition)
      throws SQLException, InterruptedException {
    SourcePartition source = context.source();
    String loggedKeys = source.buildLoggedKeyQuery(replay.getCapture().tables().getLogTable());
    int minCopyCount = partition.mayHaveSecondaryKey() ? 1 : 2;
    source
        .getPrimary()
        .callWithConnection(
            connection -> {
              context.getApplier().deleteLoggedKeys(connection, loggedKeys, minCopyCount);
              return true;
            });
  }
}
