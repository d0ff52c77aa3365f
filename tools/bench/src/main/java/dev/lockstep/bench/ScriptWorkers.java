package dev.lockstep.bench;

import dev.lockstep.common.Parallel;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** Runs SQL scripts in order on a fixed number of connections. */
record ScriptWorkers(ConnectionSource source, int workerCount) {
  void executeScripts(List<String> scripts) throws SQLException, IOException, InterruptedException {
    Queue<String> pending = new ConcurrentLinkedQueue<>(scripts);
    Parallel.forEach(
        IntStream.range(0, workerCount).boxed().toList(),
        _ -> {
          try (Connection connection = source.openConnection()) {
            for (String script = pending.poll(); script != null; script = pending.poll()) {
              Jdbc.execute(connection, script);
            }
          }
        });
  }
}
