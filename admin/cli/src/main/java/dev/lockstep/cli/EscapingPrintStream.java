package dev.lockstep.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/**
 * The standard output and error of every command and node. It writes each control character other
 * than tab and line feed as a JSON escape, so that no text can control a terminal.
 */
final class EscapingPrintStream extends PrintStream {
  private final boolean isLog;

  /**
   * Wraps {@code output}.
   *
   * @param isLog whether each call of println is one line, whose line feeds are escaped too
   */
  EscapingPrintStream(PrintStream output, boolean isLog) {
    super(new ControlFilter(output), true, output.charset());
    this.isLog = isLog;
  }

  @Override
  public void println(@Nullable String line) {
    super.println(isLog ? String.valueOf(line).replace("\n", "\\n") : line);
  }

  @Override
  public void println(@Nullable Object line) {
    println(String.valueOf(line));
  }

  private static final class ControlFilter extends FilterOutputStream {
    /** The first byte of U+0080 to U+00BF in UTF-8. The second equals the code point. */
    private static final int LEAD_BYTE = 0xc2;

    private boolean leadBytePending;

    ControlFilter(OutputStream output) {
      super(output);
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      ByteArrayOutputStream escaped = new ByteArrayOutputStream(length);
      for (int index = offset; index < offset + length; index++) {
        int value = Byte.toUnsignedInt(bytes[index]);
        if ((value < 0x80 || leadBytePending)
            && Character.isISOControl(value)
            && value != '\n'
            && value != '\t') {
          escaped.writeBytes("\\u%04x".formatted(value).getBytes(UTF_8));
        } else {
          if (leadBytePending) {
            escaped.write(LEAD_BYTE);
          }
          if (value != LEAD_BYTE) {
            escaped.write(value);
          }
        }
        leadBytePending = value == LEAD_BYTE;
      }
      escaped.writeTo(out);
    }
  }
}
