package dev.lockstep.postgres.server;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory of PostgreSQL server programs. */
public record PostgresInstallation(Path binDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresInstallation.class);
  private static final Pattern MAJOR_VERSION = Pattern.compile("\\(PostgreSQL\\) (\\d+)");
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
    return listInstallations().stream()
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "no PostgreSQL server programs found: install version %d to %d or set %s"
                        .formatted(OLDEST_MAJOR_VERSION, NEWEST_MAJOR_VERSION, BIN_VARIABLE)));
  }

  /** Returns this installation if it has {@code dataVersion}, else another one that has it. */
  PostgresInstallation selectMajorVersion(int dataVersion, Path dataDirectory) throws IOException {
    int ownVersion = readMajorVersion();
    if (ownVersion == dataVersion) {
      return this;
    }
    for (PostgresInstallation other : listInstallations()) {
      if (other.readMajorVersion() == dataVersion) {
        LOG.warn(
            "{} has data of PostgreSQL {}: using {} instead of version {} in {}",
            dataDirectory,
            dataVersion,
            other.binDirectory,
            ownVersion,
            binDirectory);
        return other;
      }
    }
    throw new IOException(
        "%s has data of PostgreSQL %d, but %s has PostgreSQL %d: install version %2$d, or set %s to its bin directory"
            .formatted(dataDirectory, dataVersion, binDirectory, ownVersion, BIN_VARIABLE));
  }

  private int readMajorVersion() throws IOException {
    Path program = binDirectory.resolve("postgres");
    Process process =
        new ProcessBuilder(program.toString(), "--version").redirectErrorStream(true).start();
    try (InputStream stream = process.getInputStream()) {
      String output = new String(stream.readAllBytes(), StandardCharsets.UTF_8);
      Matcher matcher = MAJOR_VERSION.matcher(output);
      if (!matcher.find()) {
        throw new IOException(program + " --version printed no version: " + output);
      }
      return Integer.parseInt(matcher.group(1));
    }
  }

  private static List<PostgresInstallation> listInstallations() {
    List<Path> candidates = new ArrayList<>();
    for (int version = NEWEST_MAJOR_VERSION; version >= OLDEST_MAJOR_VERSION; version--) {
      candidates.add(Path.of("/usr/lib/postgresql/" + version + "/bin"));
      candidates.add(Path.of("/usr/pgsql-" + version + "/bin"));
    }
    for (String entry : System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1)) {
      candidates.add(Path.of(entry).toAbsolutePath());
    }
    return candidates.stream()
        .filter(PostgresInstallation::hasPrograms)
        .map(PostgresInstallation::new)
        .toList();
  }

  private static boolean hasPrograms(Path directory) {
    return PROGRAMS.stream().allMatch(program -> Files.isExecutable(directory.resolve(program)));
  }
}
