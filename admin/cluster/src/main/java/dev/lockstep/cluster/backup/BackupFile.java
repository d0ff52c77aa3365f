package dev.lockstep.cluster.backup;

import dev.lockstep.common.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A file in a backup directory; {@code sha256} is hexadecimal. */
public record BackupFile(String name, long byteCount, String sha256) {
  /** Flushes a complete file to its device and describes it. */
  static BackupFile finishFile(Path directory, String name) throws IOException {
    DurableFiles.syncPath(directory.resolve(name));
    return describeFile(directory, name);
  }

  private static BackupFile describeFile(Path directory, String name) throws IOException {
    Path file = directory.resolve(name);
    try (DigestInputStream input =
        new DigestInputStream(Files.newInputStream(file), MessageDigest.getInstance("SHA-256"))) {
      long byteCount = input.transferTo(OutputStream.nullOutputStream());
      return new BackupFile(
          name, byteCount, HexFormat.of().formatHex(input.getMessageDigest().digest()));
    } catch (NoSuchAlgorithmException failure) {
      throw new IllegalStateException(failure);
    }
  }

  void verifyChecksum(Path directory) throws IOException {
    BackupFile actual = describeFile(directory, name);
    if (!equals(actual)) {
      throw new IOException(
          "%s is corrupt: it has %d bytes with SHA-256 %s; expected %d bytes with %s"
              .formatted(
                  directory.resolve(name), actual.byteCount, actual.sha256, byteCount, sha256));
    }
  }
}
