package dev.lockstep.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lockstep.audit.History.Completion;
import dev.lockstep.audit.History.Invocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Runs the {@code lockstep} command line on the cluster at {@code path}, and records each
 * invocation.
 */
record Cluster(Path executable, Path path, History history) {
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(10);
  private static final Pattern INTERNAL_ERROR =
      Pattern.compile("\\tat |java\\.(lang|util)\\.(?!IllegalState|concurrent)");
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** The arguments are the words of {@code command}, followed by {@code lastArguments}. */
  Invocation runCommand(String command, String... lastArguments)
      throws IOException, InterruptedException {
    List<String> arguments =
        Stream.concat(Stream.of(command.split(" +")), Stream.of(lastArguments)).toList();
    ProcessBuilder builder = new ProcessBuilder(executable.toString());
    builder.command().addAll(arguments);
    builder.environment().put("LOCKSTEP_CLUSTER", path.toString());
    Path outputFile = Files.createTempFile("lockstep-audit", ".out");
    Path errorFile = Files.createTempFile("lockstep-audit", ".err");
    long startMicros = History.getTimeMicros();
    Process process =
        builder.redirectOutput(outputFile.toFile()).redirectError(errorFile.toFile()).start();
    try {
      int exitCode = process.waitFor(COMMAND_TIMEOUT) ? process.exitValue() : -1;
      Invocation invocation =
          new Invocation(
              arguments,
              startMicros,
              History.getTimeMicros(),
              exitCode,
              Files.readString(outputFile),
              Files.readString(errorFile));
      if (!arguments.contains("--show-credentials")) {
        history.invocations().add(invocation);
        System.err.printf(
            "%tT %6.1f s  exit %d after %5.1f s  %s%n",
            System.currentTimeMillis(),
            invocation.endMicros() / 1e6,
            exitCode,
            (invocation.endMicros() - startMicros) / 1e6,
            command);
      }
      return invocation;
    } finally {
      process.destroyForcibly();
      Files.delete(outputFile);
      Files.delete(errorFile);
    }
  }

  /** Throws unless {@code command} exits with 0. */
  Invocation requireSuccess(String command, String... lastArguments)
      throws IOException, InterruptedException {
    Invocation invocation = runCommand(command, lastArguments);
    if (invocation.exitCode() != 0) {
      throw new IOException(
          "lockstep %s exited with %d: %s"
              .formatted(command, invocation.exitCode(), invocation.errorOutput().strip()));
    }
    return invocation;
  }

  /**
   * Repeats {@code command} until it exits with 0 or {@code timeout} ends, and records which
   * occurred. An internal error is not repeated.
   */
  Invocation completeCommand(String command, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineMicros = History.getTimeMicros() + TimeUnit.MICROSECONDS.convert(timeout);
    Invocation invocation = runCommand(command);
    while (invocation.exitCode() != 0
        && invocation.endMicros() < deadlineMicros
        && !INTERNAL_ERROR.matcher(invocation.errorOutput()).find()) {
      Thread.sleep(2000);
      invocation = runCommand(command);
    }
    history
        .completions()
        .add(
            new Completion(
                command,
                invocation.exitCode() == 0,
                invocation.output() + invocation.errorOutput()));
    return invocation;
  }

  JsonNode readStatus() throws IOException, InterruptedException {
    return parseOutput(requireSuccess("cluster status --json --show-credentials"));
  }

  static JsonNode parseOutput(Invocation invocation) throws IOException {
    return MAPPER.readTree(invocation.output());
  }

  static List<JsonNode> listNodes(JsonNode status, String role) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("role").asText().equals(role))
        .toList();
  }
}
