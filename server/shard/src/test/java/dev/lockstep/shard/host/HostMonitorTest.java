package dev.lockstep.shard.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.Json;
import dev.lockstep.common.Polling;
import dev.lockstep.core.failover.HostLoad;
import dev.lockstep.core.failover.HostReport;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.failover.Slowness;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostMonitorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  @TempDir Path directory;

  @Test
  void measuresTheHostOnRequest() throws Exception {
    try (HostMonitor monitor = new HostMonitor(directory, () -> Map.of(3, 70L))) {
      monitor.start(List.of());
      var probe = new ReplicaProbe(List.of(), List.of(), true, null);
      AtomicReference<HostReport> report = new AtomicReference<>();
      assertThat(
              Polling.waitUntil(
                  TIMEOUT,
                  POLL_INTERVAL,
                  () -> {
                    report.set(monitor.handleProbe(probe));
                    HostLoad load = report.get().load();
                    return load != null
                        && load.processors().runningThreads() > 0
                        && load.disk().flushMillis() > 0;
                  }))
          .isTrue();
      assertThat(Json.fromBytes(Json.toBytes(report.get()), HostReport.class))
          .isEqualTo(report.get());
    }
  }

  @Test
  void quarantineOutlastsTheSuspension() throws Exception {
    try (HostMonitor monitor = new HostMonitor(directory, Map::of)) {
      var slowness = new Slowness(Slowness.Resource.DISK, 1, "a reason", true);
      var _ = monitor.handleProbe(new ReplicaProbe(List.of(), List.of(), false, slowness));
      assertThat(Polling.waitUntil(TIMEOUT, POLL_INTERVAL, () -> !monitor.suspendsBulkWork()))
          .isTrue();
      assertThat(monitor.handleProbe(ReplicaProbe.STATUS_ONLY).slowness()).isEqualTo(slowness);
    }
  }

  @Test
  void capacityTestsMeasureTheHost() throws Exception {
    assertThat(CapacityTests.measureCores(2)).isStrictlyBetween(0.0, 2.1);
    assertThat(CapacityTests.measureBytesPerSecond(directory)).isPositive();
    assertThat(directory).isEmptyDirectory();
  }
}
