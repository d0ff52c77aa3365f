package dev.lockstep.wire;

/** The types of the messages that a PostgreSQL client sends, and the codes of startup packets. */
public final class FrontendType {
  public static final byte BIND = 'B';
  public static final byte CLOSE = 'C';
  public static final byte COPY_DATA = 'd';
  public static final byte COPY_DONE = 'c';
  public static final byte COPY_FAIL = 'f';
  public static final byte DESCRIBE = 'D';
  public static final byte EXECUTE = 'E';
  public static final byte FLUSH = 'H';
  public static final byte FUNCTION_CALL = 'F';
  public static final byte PARSE = 'P';
  public static final byte QUERY = 'Q';
  public static final byte SASL_RESPONSE = 'p';
  public static final byte SYNC = 'S';
  public static final byte TERMINATE = 'X';

  /** The targets of Describe and Close. */
  public static final byte TARGET_STATEMENT = 'S';

  public static final byte TARGET_PORTAL = 'P';

  public static final int PROTOCOL_3_0 = 3 << 16;
  public static final int CANCEL_REQUEST_CODE = 80877102;
  public static final int SSL_REQUEST_CODE = 80877103;
  public static final int GSS_REQUEST_CODE = 80877104;

  private FrontendType() {}
}
