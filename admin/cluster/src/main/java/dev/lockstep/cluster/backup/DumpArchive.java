package dev.lockstep.cluster.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.postgres.definition.OverloadedBuiltins;
import dev.lockstep.postgres.server.PostgresInstallation;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs entries of a pg_dump archive at {@code endpoint}, through a {@link RestoreScriptFilter}. */
record DumpArchive(
    PostgresInstallation installation,
    Path file,
    SqlEndpoint endpoint,
    OverloadedBuiltins builtins) {
  /** The exit code of psql after an error in a statement, as opposed to a lost connection. */
  private static final int STATEMENT_ERROR_CODE = 3;

  /** A statement has failed, so its transaction has had no effect. */
  static final class StatementException extends IOException {
    private static final long serialVersionUID = 1;

    StatementException(String message) {
      super(message);
    }
  }

  static List<String> listEntries(
      PostgresInstallation installation, Path file, SqlEndpoint endpoint)
      throws IOException, InterruptedException {
    return endpoint
        .runProgram(installation, "pg_restore", "--list", file.toString())
        .lines()
        .filter(line -> !line.startsWith(";"))
        .toList();
  }

  /** Returns the script of all triggers, indexes and constraints. */
  String readPostDataScript() throws IOException, InterruptedException {
    return endpoint.runProgram(
        installation, "pg_restore", "--section=post-data", "--file=-", file.toString());
  }

  /** Runs {@code entries} in one transaction. {@code options} are those of pg_restore. */
  void restoreEntries(List<String> entries, String searchPath, String... options)
      throws IOException, InterruptedException {
    Path entryList = Files.createTempFile("lockstep-restore-", ".list");
    Path errorLog = Files.createTempFile("lockstep-restore-", ".log");
    try {
      Files.write(entryList, entries);
      List<String> arguments = new ArrayList<>(List.of(options));
      arguments.addAll(
          List.of(
              "--file=-",
              "--use-list=" + entryList,
              "--no-owner",
              "--single-transaction",
              file.toString()));
      runScript(arguments, searchPath, errorLog);
    } finally {
      Files.delete(entryList);
      Files.delete(errorLog);
    }
  }

  /** A truncated script lacks its COMMIT. */
  private void runScript(List<String> arguments, String searchPath, Path errorLog)
      throws IOException, InterruptedException {
    Process client =
        endpoint
            .buildProcess(
                installation, "psql", List.of("--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1"))
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.appendTo(errorLog.toFile()))
            .start();
    try {
      IOException pipeFailure = null;
      try (OutputStream output = client.getOutputStream()) {
        writeScript(arguments, new RestoreScriptFilter(output, searchPath, builtins), errorLog);
      } catch (IOException failure) {
        pipeFailure = failure;
      }
      if (client.waitFor() != 0 || pipeFailure != null) {
        String errors = new String(Files.readAllBytes(errorLog), UTF_8).strip();
        String message =
            "restoring %s failed: %s"
                .formatted(file.getFileName(), errors.isEmpty() ? pipeFailure : errors);
        throw client.exitValue() == STATEMENT_ERROR_CODE
            ? new StatementException(message)
            : new IOException(message, pipeFailure);
      }
    } finally {
      client.destroy();
    }
  }

  private void writeScript(List<String> arguments, RestoreScriptFilter filter, Path errorLog)
      throws IOException, InterruptedException {
    Process reader =
        endpoint
            .buildProcess(installation, "pg_restore", arguments)
            .redirectError(Redirect.appendTo(errorLog.toFile()))
            .start();
    try (InputStream script = reader.getInputStream()) {
      filter.copyScript(script);
      if (reader.waitFor() != 0) {
        throw new IOException("pg_restore exited with code " + reader.exitValue());
      }
    } finally {
      reader.destroy();
    }
  }
}
