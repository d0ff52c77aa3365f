package dev.lockstep.wire;

import dev.lockstep.core.SqlState;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An error in the form of a PostgreSQL ErrorResponse. */
public final class PostgresException extends RuntimeException {
  public static final char POSITION_FIELD = 'P';
  public static final char CONTEXT_FIELD = 'W';
  public static final char SCHEMA_FIELD = 's';
  public static final char CONSTRAINT_FIELD = 'n';
  public static final char ROUTINE_FIELD = 'R';
  public static final char DETAIL_FIELD = 'D';
  public static final char HINT_FIELD = 'H';
  public static final char MESSAGE_FIELD = 'M';
  private static final char SQL_STATE_FIELD = 'C';
  private static final char LOCALIZED_SEVERITY_FIELD = 'S';
  public static final char SEVERITY_FIELD = 'V';

  private final Map<Character, String> fields;

  private PostgresException(Map<Character, String> fields) {
    super(fields.get(MESSAGE_FIELD));
    this.fields = fields;
  }

  public PostgresException(String sqlState, String message) {
    this(
        Map.of(
            LOCALIZED_SEVERITY_FIELD,
            "ERROR",
            SEVERITY_FIELD,
            "ERROR",
            SQL_STATE_FIELD,
            sqlState,
            MESSAGE_FIELD,
            message));
  }

  /** Decodes an ErrorResponse or a NoticeResponse. */
  public static PostgresException decode(Message message) {
    Map<Character, String> fields = new LinkedHashMap<>();
    PayloadReader payload = message.openPayload();
    for (byte code = payload.readByte(); code != 0; code = payload.readByte()) {
      fields.put((char) code, payload.readString());
    }
    return new PostgresException(fields);
  }

  public String getSqlState() {
    return fields.getOrDefault(SQL_STATE_FIELD, SqlState.INTERNAL_ERROR);
  }

  public @Nullable String getField(char code) {
    return fields.get(code);
  }

  /** Returns whether the server closes the connection after this error. */
  public boolean isFatal() {
    return "FATAL".equals(getField(SEVERITY_FIELD)) || "PANIC".equals(getField(SEVERITY_FIELD));
  }

  /** Returns a copy with one field replaced, or removed if {@code value} is null. */
  public PostgresException withField(char code, @Nullable String value) {
    Map<Character, String> copy = new LinkedHashMap<>(fields);
    copy.compute(code, (_, _) -> value);
    return new PostgresException(copy);
  }

  /** Returns a copy whose position in the statement, if any, is {@code characterCount} higher. */
  public PostgresException shiftPosition(int characterCount) {
    String position = getField(POSITION_FIELD);
    return position == null
        ? this
        : withField(POSITION_FIELD, Integer.toString(Integer.parseInt(position) + characterCount));
  }

  public PostgresException withSeverity(String severity) {
    return withField(LOCALIZED_SEVERITY_FIELD, severity).withField(SEVERITY_FIELD, severity);
  }

  /** Encodes the fields as an ErrorResponse or a NoticeResponse. */
  public Message toMessage(byte type) {
    return Message.encode(
        type,
        payload -> {
          fields.forEach(
              (code, value) -> payload.writeByte(code).writeString(value.replace('\0', ' ')));
          payload.writeByte(0);
        });
  }
}
