package dev.lockstep.postgres.external;

import dev.lockstep.common.DurableFiles;
import dev.lockstep.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The external servers of a cluster, stored with its credentials.
 *
 * @param servers indexed by shard id
 */
public record Fleet(int formatVersion, List<ExternalServer> servers) {
  private static final int FORMAT_VERSION = 1;
  private static final String FILE_NAME = "external-servers.json";

  /**
   * Reads an operator's file of one URL per shard. Blank lines and {@code #} comments are skipped.
   */
  public static Fleet parseFile(Path file) throws IOException {
    List<String> lines = Files.readString(file).replace("\uFEFF", "").lines().toList();
    List<ExternalServer> servers = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String url = lines.get(index).replaceFirst("(^|\\s)#.*", "").strip();
      try {
        if (!url.isEmpty()) {
          servers.add(ExternalServer.parseUrl(url));
        }
      } catch (IllegalArgumentException invalid) {
        throw new IllegalArgumentException(
            "%s, line %d: %s".formatted(file, index + 1, invalid.getMessage()), invalid);
      }
    }
    if (servers.isEmpty()) {
      throw new IllegalArgumentException(file + " lists no shard");
    }
    return new Fleet(FORMAT_VERSION, servers);
  }

  public static Fleet readStored(Path credentialsDirectory) throws IOException {
    Path file = credentialsDirectory.resolve(FILE_NAME);
    Fleet fleet = Json.fromBytes(Files.readAllBytes(file), Fleet.class);
    if (fleet.formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d; expected %d"
              .formatted(file, fleet.formatVersion, FORMAT_VERSION));
    }
    return fleet;
  }

  /** Replaces the stored file atomically. Like every temporary file, only its owner can read it. */
  public void writeStored(Path credentialsDirectory) throws IOException {
    Path temporaryFile =
        Files.write(
            Files.createTempFile(credentialsDirectory, FILE_NAME, null), Json.toBytes(this));
    DurableFiles.syncPath(temporaryFile);
    DurableFiles.moveAtomically(temporaryFile, credentialsDirectory.resolve(FILE_NAME));
  }
}
