package dev.lockstep.postgres.server;

/** The login roles of every server that Lockstep initializes. */
public enum PostgresRole {
  /** Superuser. Used only to supervise the server, over loopback. */
  ADMIN("lockstep_admin"),
  /** Owns the database and all managed objects. Not a superuser. */
  AGENT("lockstep_agent"),
  /** Runs client SQL. Unprivileged. */
  APPLICATION("lockstep_app"),
  /** Streams WAL, and is the source login of pg_basebackup and pg_rewind. */
  REPLICATION("lockstep_replication");

  private final String roleName;

  PostgresRole(String roleName) {
    this.roleName = roleName;
  }

  public String getRoleName() {
    return roleName;
  }
}
