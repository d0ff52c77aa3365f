package dev.lockstep.acceptance.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Adopts tables that are partitioned by HASH and by LIST. */
@Timeout(600)
class AdoptedDiscreteKeyTest {
  private static final String TABLES =
      """
      SET ROLE events_owner; SET search_path = public;
      CREATE TABLE accounts (id int PRIMARY KEY, amount int) PARTITION BY HASH (id);
      CREATE TABLE accounts_local PARTITION OF accounts FOR VALUES WITH (MODULUS 2, REMAINDER {n});
      INSERT INTO accounts SELECT id, 1 FROM generate_series(1, 100) id WHERE satisfies_hash_partition('accounts'::regclass, 2, {n}, id);
      CREATE TABLE tenants (name text PRIMARY KEY) PARTITION BY LIST (name);
      CREATE TABLE tenants_{n} PARTITION OF tenants FOR VALUES IN (E'it''s \\\\{n}', 'shared');
      GRANT ALL ON accounts, tenants TO lockstep_app;
      RESET ROLE; ALTER DATABASE lockstep SET standard_conforming_strings = off;
      """;

  @Test
  void routesChangesAndFollowsThePartitions(@TempDir Path directory) throws Exception {
    try (PlainServer first = new PlainServer(0, "public");
        PlainServer second = new PlainServer(1, "public")) {
      first.executeAsAdmin(TABLES.replace("{n}", "0"));
      second.executeAsAdmin(TABLES.replace("{n}", "1"));
      Path shardFile =
          Files.writeString(
              directory.resolve("shards.txt"), first.formatUrl() + "\n" + second.formatUrl());
      try (TestCluster cluster =
              new TestCluster(
                  ClusterLayout.ofLocalNodes(2, 1, 1, 1, 1), Fleet.parseFile(shardFile));
          Connection gateway = adoptAndConnect(cluster, shardFile)) {
        Jdbc.execute(
            gateway, "INSERT INTO accounts SELECT id, 1 FROM generate_series(101, 200) id");
        assertSuccess(
            cluster.runCli("alter", "-c", "ALTER TABLE accounts ALTER amount TYPE bigint"));
        assertThat(queryText(gateway, "SELECT sum(amount) FROM accounts")).isEqualTo("200");
        for (int id = 96; id <= 105; id++) {
          assertThat(queryText(gateway, "SELECT count(*) FROM accounts WHERE id = " + id))
              .isEqualTo("1");
        }
        assertThat(Jdbc.update(gateway, "UPDATE accounts SET amount = 2")).isEqualTo(200);
        Jdbc.execute(gateway, "CREATE INDEX ON accounts (amount)");
        assertThat(
                queryText(
                    gateway,
                    "SELECT count(*) FROM pg_inherits WHERE inhparent = 'accounts'::regclass"))
            .isEqualTo("2");
        for (String sql :
            List.of(
                "TABLE accounts_local",
                "DROP TABLE accounts_local",
                "TRUNCATE accounts_local",
                "SELECT oid FROM pg_class WHERE relname = 'accounts_local'")) {
          assertThatThrownBy(() -> Jdbc.execute(gateway, sql))
              .hasMessageContaining("several servers have a partition named");
        }

        assertThat(cluster.runCli("adopt", shardFile.toString(), "tenants").toString())
            .contains("overlaps");
        second.executeAsAdmin("DROP TABLE public.tenants_1");
        assertSuccess(cluster.runCli("adopt", shardFile.toString(), "tenants"));
        second.executeAsAdmin(
            "SET ROLE events_owner; CREATE TABLE public.tenants_0 PARTITION OF public.tenants FOR"
                + " VALUES IN ('direct'); INSERT INTO public.tenants VALUES ('direct')");
        assertThat(queryText(gateway, "SELECT count(*) FROM tenants WHERE name = 'direct'"))
            .isEqualTo("1");
        Jdbc.execute(
            gateway, "CREATE TABLE tenants_2 PARTITION OF tenants FOR VALUES IN ('new\\t')");
        Jdbc.execute(gateway, "INSERT INTO tenants VALUES ('it''s \\0'), ('new\\t')");
        assertThat(queryText(gateway, "SELECT count(*) FROM tenants")).isEqualTo("3");
        assertSuccess(cluster.runCli("verify"));
      }
    }
  }

  /** The agents serve only after the first adoption. */
  private static Connection adoptAndConnect(TestCluster cluster, Path shardFile) throws Exception {
    assertSuccess(cluster.runCli("adopt", shardFile.toString(), "accounts"));
    return cluster.connectToGateway();
  }

  private static void assertSuccess(CommandOutput output) {
    assertThat(output.exitCode()).as(output.toString()).isZero();
  }

  private static String queryText(Connection connection, String sql) throws SQLException {
    return Jdbc.queryOne(connection, sql, row -> row.getString(1));
  }
}
