package dev.lockstep.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The standard output and error of every command and node. It writes each control character other
 * than tab and line feed as a JSON escape, so that no text can control a terminal. In an argument
 * of println or printf it also escapes line feeds, so that no text can start a line.
 */
final class EscapingPrintStream extends PrintStream {
  EscapingPrintStream(PrintStream output) {
    super(new ControlFilter(output), true, output.charset());
  }

  @Override
  @SuppressWarnings("AnnotateFormatMethod") // Callers see PrintStream, whose formats are checked.
  public PrintStream format(String format, @Nullable Object... arguments) {
    return format(Locale.getDefault(Locale.Category.FORMAT), format, arguments);
  }

  @Override
  public PrintStream format(Locale locale, String format, @Nullable Object... arguments) {
    return super.format(
        locale,
        format,
        Arrays.stream(arguments)
            .map(value -> String.valueOf(value).contains("\n") ? escapeLineFeeds(value) : value)
            .toArray());
  }

  private static String escapeLineFeeds(@Nullable Object value) {
    return String.valueOf(value).replace("\n", "\\n");
  }

  @Override
  public void println(@Nullable String line) {
    super.println(escapeLineFeeds(line));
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
