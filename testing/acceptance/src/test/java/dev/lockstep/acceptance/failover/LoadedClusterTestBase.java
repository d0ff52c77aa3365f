package dev.lockstep.acceptance.failover;

import dev.lockstep.cluster.LocalNode;
import dev.lockstep.testkit.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;

/** Shares one {@link LoadedCluster} between the tests of a class. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class LoadedClusterTestBase {
  LoadedCluster loaded;
  TestCluster cluster;

  /** The busiest shard, and its primary and term when the test starts. */
  int shardId;

  LocalNode primary;
  long term;

  @BeforeAll
  void startCluster() throws Exception {
    loaded = new LoadedCluster();
    cluster = loaded.cluster;
  }

  @BeforeEach
  void startTraffic() throws Exception {
    shardId = loaded.startTraffic();
    primary = loaded.awaitPrimary(shardId);
    term = loaded.readPlacement(shardId).term();
  }

  @AfterEach
  void restoreNodes() throws Exception {
    loaded.restoreNodes();
  }

  @AfterAll
  void stopCluster() {
    loaded.close();
  }
}
