package dev.lockstep.shard.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.shard.data.WaitGraph.Edge;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WaitGraphTest {
  @Test
  void waiterBehindAnotherWaiterOfAMigratorIsNoDeadlockAmongClients() {
    Edge queued = new Edge(3, 0, 2);
    WaitGraph graph =
        new WaitGraph(List.of(queued, new Edge(2, 0, 1), new Edge(WaitGraph.MIGRATION_ID, 0, 3)));
    assertThat(graph.isVictim(queued)).isFalse();

    WaitGraph resolved = graph.resolveBlockers(Set.of(1L));
    assertThat(resolved.isVictim(queued)).isTrue();
    assertThat(resolved.withoutMigrations().isVictim(queued)).isFalse();
  }
}
