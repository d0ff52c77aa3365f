package dev.lockstep.shard.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the PostgreSQL settings with which an operator overrides the {@link PostgresTuning}. */
final class OperatorSettings {
  static final String FILE_NAME = "postgresql.conf";
  static final String MAX_CONNECTIONS = "max_connections";

  private static final Pattern LINE =
      Pattern.compile(
          "\\s*(?:(\\w+)(?:\\s*=\\s*|\\s+)(?:'([^'\\\\]*)'|([^\\s'#=]+))\\s*)?(?:#.*)?");

  /** None of these affects durability, replication, access or the meaning of a statement. */
  private static final Pattern ALLOWED_NAME =
      Pattern.compile(
          """
          (autovacuum|jit|bgwriter|effective)(_\\w+)? | vacuum_(cost|freeze|multixact)_\\w+ | \\w+_cost
          | (maintenance_)?work_mem | hash_mem_multiplier | shared_buffers | wal_buffers | temp_file_limit | max_connections
          | track_(io_timing|activity_query_size) | max_parallel_\\w+ | default_statistics_target | checkpoint_timeout
          | log_(min_duration_statement|autovacuum_min_duration|checkpoints|lock_waits|temp_files)
          """,
          Pattern.COMMENTS);

  private OperatorSettings() {}

  /**
   * Returns no setting if {@code file} does not exist.
   *
   * @throws IOException for an invalid line, or a setting that the agent must control
   */
  static Map<String, String> readSettings(Path file) throws IOException {
    List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
    Map<String, String> settings = new HashMap<>();
    for (int index = 0; index < lines.size(); index++) {
      Matcher line = LINE.matcher(lines.get(index));
      if (!line.matches()) {
        throw new IOException("%s, line %d: expected name = value".formatted(file, index + 1));
      } else if (line.group(1) != null) {
        String name = line.group(1).toLowerCase(Locale.ROOT);
        if (!ALLOWED_NAME.matcher(name).matches()) {
          throw new IOException(
              "%s, line %d: setting %s cannot be overridden; docs/replication.md lists those that can"
                  .formatted(file, index + 1, name));
        }
        String value = line.group(2) == null ? line.group(3) : line.group(2);
        if (name.equals(MAX_CONNECTIONS) && !isValidConnectionCount(value)) {
          throw new IOException(
              "%s, line %d: max_connections is %s; expected %d to %d"
                  .formatted(
                      file,
                      index + 1,
                      value,
                      PostgresTuning.MIN_CONNECTIONS,
                      PostgresTuning.MAX_CONNECTIONS));
        }
        settings.put(name, value);
      }
    }
    return settings;
  }

  private static boolean isValidConnectionCount(String value) {
    return value.matches("[0-9]{1,9}")
        && Integer.parseInt(value) >= PostgresTuning.MIN_CONNECTIONS
        && Integer.parseInt(value) <= PostgresTuning.MAX_CONNECTIONS;
  }
}
