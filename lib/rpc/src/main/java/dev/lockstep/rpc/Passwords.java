package dev.lockstep.rpc;

/**
 * The generated passwords of a cluster.
 *
 * @param operator of the gateway and dashboard login {@link #OPERATOR_LOGIN}
 * @param application of the gateway login {@link #APPLICATION_LOGIN}
 */
public record Passwords(
    int formatVersion,
    String operator,
    String application,
    String postgresSuperuser,
    String postgresReplication,
    String postgresAgent,
    String postgresApplication) {
  public static final int FORMAT_VERSION = 1;
  public static final String OPERATOR_LOGIN = "operator";
  public static final String APPLICATION_LOGIN = "application";

  @Override
  public String toString() {
    return "Passwords[redacted]";
  }
}
