package dev.lockstep.audit;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;

/** Plain PostgreSQL servers on loopback, without standbys, for {@code lockstep adopt}. */
final class ExternalFleet {
  private static final String CREATE_ROLES =
      """
      CREATE ROLE agent LOGIN IN ROLE pg_read_all_stats, pg_signal_backend;
      CREATE ROLE app LOGIN;
      GRANT CREATE ON SCHEMA public TO agent;
      GRANT CREATE ON DATABASE postgres TO agent;
      SET ROLE agent;
      """;

  private final Path directory;
  private final List<Path> dataDirectories = new CopyOnWriteArrayList<>();
  private final Random random = new Random();

  ExternalFleet(Path directory) {
    this.directory = directory;
  }

  /**
   * Starts {@code serverCount} servers with the partitions of {@code tables}, and returns the shard
   * file.
   */
  Path createServers(int serverCount, Tables tables) throws IOException, SQLException {
    Files.createDirectory(directory);
    if (isRoot()) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("nobody"));
    }
    List<String> urls = new ArrayList<>();
    for (int index = 0; index < serverCount; index++) {
      Path dataDirectory = directory.resolve("server-" + index);
      runPgCtl(
          dataDirectory,
          "init",
          "--options=--username=postgres --auth=trust --encoding=UTF8 --locale=C");
      int port = findFreePort();
      runPgCtl(
          dataDirectory,
          "start",
          "--options=-h 127.0.0.1 -k '' -c max_prepared_transactions=100 -c max_connections=400 -p "
              + port);
      dataDirectories.add(dataDirectory);
      try (Connection server =
          Sql.openConnection("postgresql://postgres@127.0.0.1:%d/postgres".formatted(port), 60)) {
        Sql.executeScript(server, CREATE_ROLES);
        tables.createOnServer(server, index, serverCount);
        Sql.executeScript(server, "GRANT ALL ON ALL TABLES IN SCHEMA public TO app");
      }
      urls.add(
          "postgresql://agent:unused@127.0.0.1:%d/postgres?application_user=app&application_password=unused"
              .formatted(port));
    }
    return Files.write(directory.resolve("shards.txt"), urls);
  }

  /** Waits for a random interval, and restarts one server through crash recovery. */
  void crashServer() throws IOException, InterruptedException {
    Thread.sleep(random.nextInt(10_000, 30_000));
    runPgCtl(
        dataDirectories.get(random.nextInt(dataDirectories.size())), "restart", "--mode=immediate");
  }

  void stopServers() throws IOException {
    for (Path dataDirectory : dataDirectories) {
      runPgCtl(dataDirectory, "stop", "--mode=immediate");
    }
  }

  /** The wait ignores interrupts, so that no server starts after {@link #stopServers}. */
  private void runPgCtl(Path dataDirectory, String action, String option) throws IOException {
    List<String> command =
        new ArrayList<>(isRoot() ? List.of("runuser", "-u", "nobody", "--") : List.of());
    command.addAll(
        List.of(
            System.getenv("LOCKSTEP_POSTGRES_BIN") + "/pg_ctl",
            action,
            option,
            "--pgdata=" + dataDirectory,
            "--log=" + dataDirectory + ".log",
            "--silent"));
    int exitCode =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .inheritIO()
            .start()
            .onExit()
            .join()
            .exitValue();
    if (exitCode != 0) {
      throw new IOException(command + " exited with " + exitCode);
    }
    System.err.printf(
        "%6.1f s  pg_ctl %s %s%n",
        History.getTimeMicros() / 1e6, action, dataDirectory.getFileName());
  }

  private static boolean isRoot() {
    return "root".equals(System.getProperty("user.name"));
  }

  /** The port is below the ephemeral range, so no outgoing connection takes it during a restart. */
  private int findFreePort() throws IOException {
    while (true) {
      try (ServerSocket socket =
          new ServerSocket(random.nextInt(6000, 9000), 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (BindException _) {
        // The port is in use.
      }
    }
  }
}
