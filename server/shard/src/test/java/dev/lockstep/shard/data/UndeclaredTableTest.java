package dev.lockstep.shard.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.state.StoredState;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.RowHint;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that a gateway has misrouted must fail instead of reading one shard. */
class UndeclaredTableTest {
  @RegisterExtension static final DataPathFixture SHARD = new DataPathFixture();

  @BeforeAll
  static void registerTable() {
    SHARD.tables = List.of(new StoredState.StoredTable(1, "items", 1, "live"));
  }

  private static BoundStatement bindUndeclared(String sql, Access access) {
    StatementTemplate template =
        new StatementTemplate(sql, List.of(), new Versions(1, List.of()), access, false);
    return new BoundStatement(template, BoundStatement.ofSql(sql).bindings());
  }

  private static String executeUndeclared(ShardSession session, String sql) {
    return session.executeStatement(bindUndeclared(sql, Access.READ)).awaitCompletion();
  }

  @Test
  void batchesAWriteThatNamesAnUndeclaredTableOnlyAfterItsCheck() {
    BoundStatement misrouted = bindUndeclared("DELETE FROM items", Access.WRITE);
    BoundStatement valid = bindUndeclared("SELECT 1 AS items", Access.WRITE);
    for (BoundStatement write : List.of(misrouted, valid)) {
      assertRequiresSession(write);
    }
    try (ShardSession session = SHARD.openSession(Map.of())) {
      assertThatThrownBy(() -> session.executeStatement(misrouted).awaitCompletion())
          .hasMessageContaining("did not route it by that table");
      session.executeStatement(valid).awaitCompletion();
    }
    assertRequiresSession(misrouted);
    assertThat(
            SHARD
                .link
                .executeInBatch(valid, RowHint.NONE, false, Map.of())
                .getLast()
                .openPayload()
                .readString())
        .isEqualTo("SELECT 1");
  }

  private static void assertRequiresSession(BoundStatement write) {
    assertThatThrownBy(() -> SHARD.link.executeInBatch(write, RowHint.NONE, false, Map.of()))
        .hasFieldOrPropertyWithValue("kind", LinkException.Kind.REQUIRES_SESSION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "SELECT * FROM items", "CREATE TABLE labels ()"})
  void refusesOnlyReferencesToAnUndeclaredTable(String earlierStatement) {
    try (ShardSession session = SHARD.openSession(Map.of())) {
      session.executeSql("BEGIN");
      if (earlierStatement.contains("items")) {
        session.executeStatement(SHARD.bindStatement(Access.READ, earlierStatement));
      } else {
        executeUndeclared(session, earlierStatement);
      }
      for (String sql :
          List.of("TABLE items", "SELECT FROM live.items WHERE false", "DELETE FROM items")) {
        assertThatThrownBy(() -> executeUndeclared(session, sql))
            .hasMessageContaining("did not route it by that table");
      }
      assertThat(executeUndeclared(session, "WITH items AS (SELECT 1 items) TABLE items"))
          .isEqualTo("SELECT 1");
    }
  }
}
