package dev.lockstep.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DDL that is valid on one shard, but that some shard could not reproduce. */
class TableCreationTest {
  @AutoClose private static TestCluster cluster;
  private static Connection client;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startMinimal(2);
    client = cluster.connectToGateway();
    Jdbc.execute(client, "CREATE TABLE template (v text)");
    Jdbc.execute(client, "CREATE TYPE color AS ENUM ('red')");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          id int PRIMARY KEY, LIKE template                | cannot be defined with LIKE
          id int PRIMARY KEY, c color                      | exist on one shard only: type color
          id int PRIMARY KEY, at timestamptz DEFAULT 'now' | would differ between shards
          id int                                           | requires a primary key
          id text PRIMARY KEY                              | has type text
          """)
  void refusesTheDefinition(String columns, String expectedMessage) {
    assertThatThrownBy(
            () -> Jdbc.execute(client, "CREATE TABLE r (" + columns + ") PARTITION BY RANGE (id)"))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void keepsServingWhenAPartitionCannotBeCreated() throws Exception {
    Jdbc.execute(client, "CREATE TABLE t (id int PRIMARY KEY, n serial) PARTITION BY RANGE (id)");
    Jdbc.execute(client, "CREATE TABLE t0 PARTITION OF t FOR VALUES FROM (0) TO (1)");
    Jdbc.execute(client, "CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (1) TO (2)");

    assertThatThrownBy(
            () ->
                Jdbc.execute(
                    client, "CREATE TABLE t_n_seq PARTITION OF t FOR VALUES FROM (2) TO (3)"))
        .hasMessageContaining("\"t_n_seq\" already exists");

    assertThat(Jdbc.update(client, "INSERT INTO t VALUES (0), (1)")).isEqualTo(2);
    Jdbc.execute(client, "DROP TABLE t_n_seq");
    assertThat(cluster.runCli("verify").exitCode()).isZero();
  }
}
