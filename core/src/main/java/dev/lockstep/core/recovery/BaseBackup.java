package dev.lockstep.core.recovery;

/**
 * A complete physical copy of one shard.
 *
 * @param wal the WAL that a restore must replay before the copy is consistent
 * @param byteCount the compressed size
 * @param dataByteCount the uncompressed size
 */
public record BaseBackup(
    String backupId,
    String nodeName,
    long endTimeMillis,
    WalRange wal,
    long byteCount,
    long dataByteCount) {}
