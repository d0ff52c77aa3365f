package dev.lockstep.acceptance.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.PortReservation;
import dev.lockstep.postgres.server.PostgresInstallation;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.testkit.CommandOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A synchronous streaming standby of a {@link PlainServer}, at another address. */
final class PlainStandby implements AutoCloseable {
  private final PlainServer primary;
  private final PostgresServer server;
  private final PortReservation ports = new PortReservation(1);
  private List<ProcessHandle> pausedProcesses = List.of();

  PlainStandby(PlainServer primary, Path directory) throws Exception {
    this.primary = primary;
    PostgresLogin admin = primary.getServer().getLogin(PostgresRole.ADMIN);
    server =
        new PostgresServer(
            PostgresInstallation.findInstallation(),
            directory,
            ports.getBasePort(),
            role -> primary.getServer().getLogin(role).password());
    primary.saveDataDirectory(server.getDataDirectory());
    Path accessRules =
        Files.writeString(
            primary.getServer().getDataDirectory().resolveSibling("replication_hba.conf"),
            "host all,replication all 127.0.0.1/32 scram-sha-256\n");
    primary
        .getServer()
        .start(
            Map.of(
                "hba_file",
                accessRules.toString(),
                "synchronous_standby_names",
                "*",
                "wal_keep_size",
                "1GB"));
    server.startStandby(
        Map.of(
            "primary_conninfo",
            "host=%s port=%d user=%s password=%s"
                .formatted(admin.host(), admin.port(), admin.user(), admin.password())),
        null,
        1);
    // This commit waits for the standby.
    primary.executeAsAdmin("INSERT INTO neighbour VALUES (1)");
  }

  /** Returns the shard's URL, with the standby as its first host. */
  String formatUrl() {
    return primary.formatUrl().replace("@", "@127.0.0.1:" + ports.getBasePort() + ",");
  }

  /** Makes the primary unresponsive without closing its connections, like a lost host. */
  void pausePrimary() throws Exception {
    long pid =
        Long.parseLong(
            Files.readAllLines(primary.getServer().getDataDirectory().resolve("postmaster.pid"))
                .getFirst());
    ProcessHandle postmaster = ProcessHandle.of(pid).orElseThrow();
    pauseProcess(postmaster);
    pausedProcesses = Stream.concat(Stream.of(postmaster), postmaster.children()).toList();
    for (ProcessHandle process : pausedProcesses) {
      pauseProcess(process);
    }
  }

  void promoteStandby() throws IOException {
    assertThat(server.requestPromotion()).isTrue();
  }

  private static void pauseProcess(ProcessHandle process) throws Exception {
    CommandOutput.runProcess(new ProcessBuilder("sh", "-c", "kill -STOP " + process.pid()));
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      pausedProcesses.forEach(ProcessHandle::destroyForcibly);
      server.stopImmediately();
    }
  }
}
