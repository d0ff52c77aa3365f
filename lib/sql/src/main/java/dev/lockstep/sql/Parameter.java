package dev.lockstep.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/**
 * A bound value of a {@code $n} placeholder.
 *
 * @param typeOid the declared type, or 0 if PostgreSQL is to infer it
 * @param value null for SQL NULL; shared with the caller and never modified
 */
@SuppressWarnings("ArrayRecordComponent") // Values are forwarded without a copy and not compared.
public record Parameter(int typeOid, boolean binary, byte @Nullable [] value) {
  /** Returns a text-format parameter whose type PostgreSQL infers. */
  public static Parameter ofText(String text) {
    return new Parameter(0, false, text.getBytes(UTF_8));
  }
}
