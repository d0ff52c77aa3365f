package dev.lockstep.postgres.server;

import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.replication.LogSequenceNumber;

/**
 * The fields of {@code pg_control} that replication needs.
 *
 * @param redoLsn where recovery starts
 * @param replayedTimeline the newest timeline that the data files are known to reflect
 * @param maxConnections the setting of the primary that wrote the WAL
 * @param maxLocksPerTransaction the setting of the primary that wrote the WAL
 * @param restoresBackup whether recovery has begun, and not ended, the WAL of a clone or rewind
 */
record ControlFile(
    String systemIdentifier,
    long redoLsn,
    long replayedTimeline,
    long segmentBytes,
    int maxConnections,
    int maxLocksPerTransaction,
    boolean restoresBackup) {

  static ControlFile readControlFile(ServerDirectory directory) throws IOException {
    String output =
        directory.runProgram(
            "pg_controldata", List.of(directory.resolveProgramPath(PostgresServer.DATA)), "");
    return new ControlFile(
        parseField(output, "Database system identifier"),
        LogSequenceNumber.valueOf(parseField(output, "Latest checkpoint's REDO location")).asLong(),
        Math.max(
            Long.parseLong(parseField(output, "Latest checkpoint's TimeLineID")),
            Long.parseLong(parseField(output, "Min recovery ending loc's timeline"))),
        Long.parseLong(parseField(output, "Bytes per WAL segment")),
        Integer.parseInt(parseField(output, "max_connections setting")),
        Integer.parseInt(parseField(output, "max_locks_per_xact setting")),
        LogSequenceNumber.valueOf(parseField(output, "Backup start location")).asLong() != 0);
  }

  private static String parseField(String output, String label) throws IOException {
    Matcher matcher = Pattern.compile(Pattern.quote(label) + ":\\s+(\\S+)").matcher(output);
    if (!matcher.find()) {
      throw new IOException("pg_controldata did not print \"" + label + "\": " + output);
    }
    return matcher.group(1);
  }
}
