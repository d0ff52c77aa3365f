package dev.lockstep.postgres.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** One run of pg_basebackup, which yields a tar archive without WAL. Not thread-safe. */
public final class BaseBackupStream implements AutoCloseable {
  public static final String APPLICATION_NAME = "lockstep_base_backup";

  private static final String LOG_FILE = "base-backup.log";

  /** The first member of the archive is backup_label: one block of header and one of content. */
  private static final int LABEL_BYTES = 1024;

  private static final int BUFFER_BYTES = 256 << 10;

  private final Process process;
  private final Path logFile;

  BaseBackupStream(ServerDirectory directory, String connectionInfo) throws IOException {
    logFile = directory.resolvePath(LOG_FILE);
    process =
        directory
            .buildProcess(
                "pg_basebackup",
                List.of(
                    "--pgdata=-",
                    "--format=tar",
                    "--dbname=" + connectionInfo + " application_name=" + APPLICATION_NAME,
                    "--wal-method=none",
                    "--checkpoint=fast",
                    "--no-manifest",
                    "--no-estimate-size",
                    "--no-password"))
            .redirectErrorStream(false)
            .redirectError(logFile.toFile())
            .start();
  }

  /**
   * Copies the archive to {@code output}, and returns the LSN at which its replay starts.
   *
   * @throws IOException also if PostgreSQL finds a page with a wrong checksum
   */
  public long copyArchive(OutputStream output, TransferListener listener)
      throws IOException, InterruptedException {
    InputStream archive = process.getInputStream();
    byte[] label = archive.readNBytes(LABEL_BYTES);
    output.write(label);
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int count; (count = archive.readNBytes(buffer, 0, buffer.length)) > 0; ) {
      output.write(buffer, 0, count);
      listener.recordBytes(count);
    }
    if (process.waitFor() != 0) {
      throw new IOException(
          "pg_basebackup exited with code %d: %s"
              .formatted(process.exitValue(), Files.readString(logFile).strip()));
    }
    return DataRebuilder.parseLsn(new String(label, ISO_8859_1), "START WAL LOCATION");
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
