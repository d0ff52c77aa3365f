package dev.lockstep.acceptance.protocol;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;

/** An index expression that stalls the index builds of one shard, but not a preflight's sample. */
public final class StallingIndex {
  private static final String CREATE_FUNCTION =
      """
      CREATE FUNCTION stall_on_port(port text, value int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
        IF current_setting('port') = port AND current_query() ~ 'INDEX.* ON "?lockstep_t[0-9]' THEN
          PERFORM pg_sleep(600);
        END IF;
        RETURN value;
      END $$
      """;

  private StallingIndex() {}

  public static void createFunction(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connectToGateway()) {
      Jdbc.execute(connection, CREATE_FUNCTION);
    }
  }

  /** Returns an expression of the integer {@code column} that stalls on {@code shardId}. */
  public static String buildExpression(TestCluster cluster, int shardId, String column)
      throws Exception {
    try (Connection shard = cluster.connectToShard(shardId)) {
      return "stall_on_port('%s', %s)"
          .formatted(Jdbc.queryOne(shard, "SHOW port", row -> row.getString(1)), column);
    }
  }
}
