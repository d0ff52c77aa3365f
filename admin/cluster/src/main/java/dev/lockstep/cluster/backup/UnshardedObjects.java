package dev.lockstep.cluster.backup;

import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.cluster.backup.BackupManifest.UnshardedFile;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.definition.OperatorSchemas;
import dev.lockstep.postgres.definition.OverloadedBuiltins;
import dev.lockstep.postgres.server.PostgresInstallation;
import dev.lockstep.postgres.table.RoutineRole;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs pg_dump and pg_restore for the tables, routines and other objects of shard 0. */
record UnshardedObjects(PostgresInstallation installation, Path directory) {
  /** Matches Lockstep's own namespaces, as a regular expression and as a pg_dump pattern. */
  static final String INTERNAL_NAMESPACES = "lockstep(_[a-z0-9_]+|)";

  private static final String FILE_NAME = "unsharded.dump";

  /** Lockstep's event triggers and language, and the comment that CREATE EXTENSION has set. */
  private static final Pattern INTERNAL_ENTRY =
      Pattern.compile(
          "\\d+; \\d+ \\d+ (EVENT TRIGGER|PROCEDURAL LANGUAGE - lockstep_plpgsql|COMMENT -"
              + " EXTENSION) .*");

  /** The objects that a gateway creates on every shard, or refuses if they need a superuser. */
  private static final Pattern SHARED_ENTRY =
      Pattern.compile(
          "\\d+; \\d+ \\d+ (SCHEMA|(SHELL )?TYPE|DOMAIN|CHECK"
              + " CONSTRAINT|FUNCTION|PROCEDURE|CAST|COLLATION) .*");

  /**
   * The entries that call routines on rows or constants, including TABLE DATA. Those resolve names
   * as for a client. Other definitions get the path of {@link OperatorSchemas}.
   */
  private static final Pattern EVALUATING_ENTRY =
      Pattern.compile("\\d+; \\d+ \\d+ (TABLE|DEFAULT|INDEX|CONSTRAINT) .*");

  private static final Pattern ROUTINE_ENTRY =
      Pattern.compile("\\d+; \\d+ \\d+ (?:FUNCTION|PROCEDURE|AGGREGATE) public (\\w+)\\(.*");
  private static final Pattern EXTENSION_ENTRY = Pattern.compile("\\d+; \\d+ \\d+ EXTENSION .*");
  private static final Pattern ROWS_ENTRY = Pattern.compile("\\d+; \\d+ \\d+ TABLE DATA .*");
  private static final Pattern TRIGGER_ENTRY = Pattern.compile("\\d+; \\d+ \\d+ TRIGGER .*");
  private static final Pattern REFRESH_ENTRY =
      Pattern.compile("\\d+; \\d+ \\d+ MATERIALIZED VIEW DATA .*");

  /** Release 0.2.0 dumped the regclass of a sharded relation with its internal namespace. */
  private static final Pattern SHARDED_REFERENCE_ERROR =
      Pattern.compile("COPY .*, column .*\"\\{?lockstep_t[0-9]+\\.");

  private static final String CLIENT_SEARCH_PATH = "public";

  /** Rows are loaded before policies apply, but a materialized view is refreshed after that. */
  private static final String[] HOME_OPTIONS = {
    "--role=" + RoutineRole.NAME, "--enable-row-security"
  };

  private enum EntryKind {
    EXTENSION,
    SHARED,
    DEFINITION,
    EVALUATING,
    ROWS,
    TRIGGER,
    REFRESH
  }

  BackupFile dumpObjects(SqlEndpoint shard, String snapshotId)
      throws IOException, InterruptedException {
    shard.runProgram(
        installation,
        "pg_dump",
        "--format=custom",
        "--snapshot=" + snapshotId,
        "--exclude-schema=" + INTERNAL_NAMESPACES,
        "--no-privileges",
        // DDL that waits for the snapshot's locks would otherwise block pg_dump indefinitely.
        "--lock-wait-timeout=10s",
        "--file=" + directory.resolve(FILE_NAME));
    return BackupFile.finishFile(directory, FILE_NAME);
  }

  /**
   * Restores all but the shared objects directly on {@code homeShard}. A gateway would refuse or
   * reinterpret what a routine has created there, and limits the size of a row.
   *
   * @return the errors of the materialized views, whose queries can fail on later rows, and of the
   *     tables that refer to a sharded relation
   */
  List<String> restoreObjects(
      SqlEndpoint gateway,
      SqlEndpoint homeShard,
      Map<Long, UnshardedFile> filesByOid,
      SuspendedChecks checks)
      throws SQLException, IOException, InterruptedException {
    Path file = directory.resolve(FILE_NAME).toAbsolutePath();
    List<String> entries =
        DumpArchive.listEntries(installation, file, homeShard).stream()
            .filter(INTERNAL_ENTRY.asMatchPredicate().negate())
            .toList();
    List<String> errors = new ArrayList<>();
    for (int index = 0; index < entries.size(); ) {
      EntryKind kind = classifyEntry(entries.get(index));
      List<String> group =
          entries.stream().skip(index).takeWhile(entry -> classifyEntry(entry) == kind).toList();
      OverloadedBuiltins builtins = readOverloads(homeShard, entries);
      DumpArchive home = new DumpArchive(installation, file, homeShard, builtins);
      switch (kind) {
        case EXTENSION, SHARED ->
            new DumpArchive(installation, file, gateway, builtins)
                .restoreEntries(group, readDefinitionPath(homeShard));
        case DEFINITION -> home.restoreEntries(group, readDefinitionPath(homeShard), HOME_OPTIONS);
        case EVALUATING -> home.restoreEntries(group, CLIENT_SEARCH_PATH, HOME_OPTIONS);
        case ROWS -> errors.addAll(loadTables(home, group, filesByOid, checks));
        case TRIGGER -> {
          UnshardedPrivileges.grantTriggerFunctions(gateway, home.readPostDataScript());
          home.restoreEntries(group, readDefinitionPath(homeShard), HOME_OPTIONS);
        }
        case REFRESH -> errors.addAll(refreshViews(home, group));
      }
      index += group.size();
    }
    return errors;
  }

  private static OverloadedBuiltins readOverloads(SqlEndpoint homeShard, List<String> entries)
      throws SQLException {
    List<String> routineNames =
        entries.stream()
            .map(ROUTINE_ENTRY::matcher)
            .filter(Matcher::matches)
            .map(entry -> entry.group(1))
            .toList();
    try (Connection shard = ShardSnapshot.openConnection(homeShard)) {
      return OverloadedBuiltins.readOverloads(shard, routineNames);
    }
  }

  private static String readDefinitionPath(SqlEndpoint homeShard) throws SQLException {
    try (Connection shard = ShardSnapshot.openConnection(homeShard)) {
      return OperatorSchemas.readSearchPath(shard);
    }
  }

  private static EntryKind classifyEntry(String entry) {
    if (EXTENSION_ENTRY.matcher(entry).matches()) {
      return EntryKind.EXTENSION;
    } else if (SHARED_ENTRY.matcher(entry).matches()) {
      return EntryKind.SHARED;
    } else if (ROWS_ENTRY.matcher(entry).matches()) {
      return EntryKind.ROWS;
    } else if (EVALUATING_ENTRY.matcher(entry).matches()) {
      return EntryKind.EVALUATING;
    } else if (TRIGGER_ENTRY.matcher(entry).matches()) {
      return EntryKind.TRIGGER;
    }
    return REFRESH_ENTRY.matcher(entry).matches() ? EntryKind.REFRESH : EntryKind.DEFINITION;
  }

  /** The third field of an entry is the OID of its table. */
  private List<String> loadTables(
      DumpArchive home,
      List<String> entries,
      Map<Long, UnshardedFile> filesByOid,
      SuspendedChecks checks)
      throws SQLException, IOException, InterruptedException {
    List<String> archivedEntries = new ArrayList<>();
    for (String entry : entries) {
      UnshardedFile file = filesByOid.get(Long.parseLong(entry.split(" ", 4)[2]));
      if (file == null) {
        archivedEntries.add(entry);
        continue;
      }
      try {
        loadFile(home.endpoint(), file);
      } catch (SQLException failure) {
        // After a lost connection, the rows can have been committed.
        if (SqlFailures.isTransient(failure) || !checks.dropChecks()) {
          throw new IOException(
              "loading %s failed: %s".formatted(file.relation(), failure.getMessage()), failure);
        }
        loadFile(home.endpoint(), file);
      }
    }
    return archivedEntries.isEmpty()
        ? List.of()
        : loadArchivedTables(home, archivedEntries, checks);
  }

  private void loadFile(SqlEndpoint homeShard, UnshardedFile file)
      throws SQLException, IOException {
    try (Connection shard = ShardSnapshot.openConnection(homeShard)) {
      new RowLoader(directory)
          .loadRows(shard, file.relation(), file.ordinaryColumns(), file.rows());
    }
  }

  /** Returns the errors of the tables that stay empty because they refer to a sharded relation. */
  private static List<String> loadArchivedTables(
      DumpArchive home, List<String> entries, SuspendedChecks checks)
      throws SQLException, IOException, InterruptedException {
    try {
      loadRows(home, entries, checks);
      return List.of();
    } catch (DumpArchive.StatementException failure) {
      if (!SHARDED_REFERENCE_ERROR.matcher(String.valueOf(failure.getMessage())).find()) {
        throw failure;
      } else if (entries.size() == 1) {
        return List.of(
            "%s is missing, because it has the regclass of a sharded relation; pg_restore --data-only --table prints those rows: %s"
                .formatted(
                    entries.getFirst().substring(entries.getFirst().indexOf("TABLE DATA")),
                    failure.getMessage()));
      }
    }
    List<String> errors = new ArrayList<>();
    for (String entry : entries) {
      errors.addAll(loadArchivedTables(home, List.of(entry), checks));
    }
    return errors;
  }

  private static void loadRows(DumpArchive home, List<String> entries, SuspendedChecks checks)
      throws SQLException, IOException, InterruptedException {
    try {
      home.restoreEntries(entries, CLIENT_SEARCH_PATH, HOME_OPTIONS);
    } catch (DumpArchive.StatementException failure) {
      if (!checks.dropChecks()) {
        throw failure;
      }
      home.restoreEntries(entries, CLIENT_SEARCH_PATH, HOME_OPTIONS);
    }
  }

  private static List<String> refreshViews(DumpArchive home, List<String> entries)
      throws InterruptedException {
    List<String> errors = new ArrayList<>();
    for (String entry : entries) {
      try {
        home.restoreEntries(List.of(entry), CLIENT_SEARCH_PATH, HOME_OPTIONS);
      } catch (IOException failure) {
        errors.add(
            "%s is missing: %s"
                .formatted(entry.substring(entry.indexOf("MATERIALIZED")), failure.getMessage()));
      }
    }
    return errors;
  }
}
