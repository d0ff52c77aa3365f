package dev.lockstep.testkit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The result of a finished process. */
public record CommandOutput(int exitCode, String stdout, String stderr) {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** Runs a process to its end, with an empty standard input unless that is redirected. */
  public static CommandOutput runProcess(ProcessBuilder builder)
      throws IOException, InterruptedException {
    Path stdout = Files.createTempFile("lockstep-", ".out");
    Path stderr = Files.createTempFile("lockstep-", ".err");
    Process process =
        builder.redirectOutput(stdout.toFile()).redirectError(stderr.toFile()).start();
    try {
      process.getOutputStream().close();
      if (!process.waitFor(TIMEOUT)) {
        throw new IOException(builder.command() + " did not exit within " + TIMEOUT);
      }
      return new CommandOutput(
          process.exitValue(), Files.readString(stdout), Files.readString(stderr));
    } finally {
      process.destroy();
      Files.delete(stdout);
      Files.delete(stderr);
    }
  }

  /** Parses the standard output. */
  public JsonNode parseJson() {
    return Json.fromText(stdout, JsonNode.class);
  }
}
