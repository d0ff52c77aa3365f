package dev.lockstep.cli.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.client.ChangeStatus;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import picocli.CommandLine.Help.Ansi;

/**
 * Shows progress on standard error: a bar that is redrawn on a terminal, and otherwise a plain line
 * for each phase or epoch and at a fixed interval. Not thread-safe.
 */
public final class ProgressDisplay implements AutoCloseable {
  private static final int BAR_WIDTH = 20;
  private static final long LINE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final String ERASE_LINE = "\r\033[K";
  private static final String DISABLE_WRAP = "\033[?7l";
  private static final String ENABLE_WRAP = "\033[?7h";

  /** Receives only constants, because {@code System.err} escapes control sequences. */
  private static final PrintStream TERMINAL =
      new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8);

  private final boolean terminal = Ansi.AUTO.enabled();
  private String lastStage = "";
  private long lastLineNanos;

  public void showStatus(ChangeStatus status) {
    String text = StatusText.formatProgress(status);
    String stage = status.phase() + status.epoch();
    if (terminal) {
      int filledWidth = Math.clamp((long) (status.percent() * BAR_WIDTH / 100), 0, BAR_WIDTH);
      String bar = "[" + "#".repeat(filledWidth) + "-".repeat(BAR_WIDTH - filledWidth) + "] ";
      TERMINAL.print(ERASE_LINE + DISABLE_WRAP);
      System.err.print(bar + text.replace('\n', ' '));
      TERMINAL.print(ENABLE_WRAP);
    } else if (!stage.equals(lastStage)
        || System.nanoTime() - lastLineNanos >= LINE_INTERVAL_NANOS) {
      System.err.println(text);
      lastStage = stage;
      lastLineNanos = System.nanoTime();
    }
  }

  @Override
  public void close() {
    if (terminal) {
      TERMINAL.print(ERASE_LINE);
    }
  }
}
