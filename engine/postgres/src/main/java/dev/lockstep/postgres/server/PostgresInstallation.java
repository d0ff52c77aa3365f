package dev.lockstep.postgres.server;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A directory of PostgreSQL server programs. */
public record PostgresInstallation(Path binDirectory) {
  private static final String BIN_VARIABLE = "LOCKSTEP_POSTGRES_BIN";
  private static final int OLDEST_MAJOR_VERSION = 15;
  private static final int NEWEST_MAJOR_VERSION = 18;
  private static final List<String> PROGRAMS =
      List.of(
          "postgres",
          "initdb",
          "pg_ctl",
          "pg_basebackup",
          "pg_rewind",
          "pg_waldump",
          "pg_controldata");

  /** Returns LOCKSTEP_POSTGRES_BIN, else the newest system installation, else the first on PATH. */
  public static PostgresInstallation findInstallation() throws IOException {
    String configured = System.getenv(BIN_VARIABLE);
    if (configured != null && !configured.isBlank()) {
      Path directory = Path.of(configured).toAbsolutePath();
      if (!hasPrograms(directory)) {
        throw new IOException(BIN_VARIABLE + "=" + configured + " must contain " + PROGRAMS);
      }
      return new PostgresInstallation(directory);
    }
    List<Path> candidates = new ArrayList<>();
    for (int version = NEWEST_MAJOR_VERSION; version >= OLDEST_MAJOR_VERSION; version--) {
      candidates.add(Path.of("/usr/lib/postgresql/" + version + "/bin"));
      candidates.add(Path.of("/usr/pgsql-" + version + "/bin"));
    }
    for (String entry : System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1)) {
      candidates.add(Path.of(entry).toAbsolutePath());
    }
    for (Path candidate : candidates) {
      if (hasPrograms(candidate)) {
        return new PostgresInstallation(candidate);
      }
    }
    throw new IOException(
        "no PostgreSQL server programs found: install version %d to %d or set %s"
            .formatted(OLDEST_MAJOR_VERSION, NEWEST_MAJOR_VERSION, BIN_VARIABLE));
  }

  private static boolean hasPrograms(Path directory) {
    return PROGRAMS.stream().allMatch(program -> Files.isExecutable(directory.resolve(program)));
  }
}
