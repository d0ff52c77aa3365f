package dev.lockstep.bench;

import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.*;

/** Samples wait events, the throttle and the host's counters during one rewrite. */
final class ResourceSampler {
  private static final Path GRANTS = Path.of("/tmp/lockstep-grants");
  private final Map<String, Double> waits = new HashMap<>();
  private final Map<String, Double> statements = new HashMap<>();
  private final StringBuilder timeline = new StringBuilder();
  private final long[] startCounters = readCounters();
  private final Map<String, Long> peaks = new TreeMap<>();
  private final Thread thread;
  private volatile boolean finished;

  ResourceSampler(ConnectionSource source) throws IOException {
    Files.writeString(GRANTS, "");
    thread = Thread.ofPlatform().start(() -> {
      try (Connection connection = source.openConnection()) {
        long last = System.nanoTime();
        long sectors = startCounters[3];
        for (int count = 1; !finished; count++) {
          Thread.sleep(100);
          Files.readAllLines(Path.of("/proc/meminfo")).stream().filter(line -> line.matches("(Dirty|Writeback):.*")).forEach(line -> peaks.merge(line.substring(0, 1), Long.parseLong(line.split(" +")[1]) >> 10, Math::max));
          List<String[]> rows = Jdbc.queryList(connection, "SELECT coalesce(wait_event, 'cpu'), CASE WHEN query ~ 'TO STDOUT$' THEN 's' WHEN query ~ '^COPY .SEL|^COPY .WITH' THEN 'o' WHEN query ~ '^COPY' THEN 'c' WHEN query ~* 'CREATE (UNIQUE )?INDEX' THEN 'i' WHEN query ~ 'FETCH 1 batches|lockstep_stale' THEN 's' WHEN query ~ 'hashint8' THEN 'v' WHEN query ~ '^ANALYZE' THEN 'a' WHEN query ~ '^VACUUM' THEN 'f' WHEN query ~ '^INSERT' THEN 'n' WHEN query ~ 'ATTACH|ALTER TABLE' THEN 't' ELSE 'x' END FROM pg_stat_activity WHERE state = 'active' AND application_name LIKE 'lockstep_t%'", row -> new String[] {row.getString(1), row.getString(2)});
          double seconds = (System.nanoTime() - last) / 1e9;
          last = System.nanoTime();
          for (String[] row : rows) {
            waits.merge(row[1] + "." + row[0].replaceAll("(?<=[A-Z][a-z])[a-z]+", ""), seconds, Double::sum);
          }
          rows.stream().map(row -> row[1]).distinct().forEach(name -> statements.merge(name, seconds, Double::sum));
          if (count % 5 == 0 && count <= 200) {
            Map<String, Integer> counts = new TreeMap<>();
            rows.forEach(row -> counts.merge(row[1], 1, Integer::sum));
            counts.forEach((name, number) -> timeline.append(name.equals("o") ? "" : name + (number > 1 ? "" + number : "")));
            timeline.append(" ");
          }
        }
      } catch (Exception failure) {
        throw new IllegalStateException(failure);
      }
    });
  }

  private static long[] readCounters() throws IOException {
    String[] cpu = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +");
    String[] disk = Files.readString(Path.of("/sys/block/vda/stat")).strip().split(" +");
    return Arrays.stream(new String[] {cpu[1], cpu[3], cpu[8], disk[6], disk[9], disk[2]}).mapToLong(Long::parseLong).toArray();
  }

  private static String formatLargest(Map<String, Double> seconds, int count) {
    return String.join(",", seconds.entrySet().stream().sorted(Map.Entry.<String, Double>comparingByValue().reversed()).limit(count).map(entry -> entry.getKey() + "=" + Math.round(entry.getValue() * 10) / 10.0).toList());
  }

  String finishSampling() throws IOException, InterruptedException {
    finished = true;
    long[] end = readCounters();
    thread.join();
    double level = 0, total = 0, replay = 0, flush = 0;
    List<String> lines = Files.readAllLines(GRANTS);
    for (int index = 0; index + 1 < lines.size(); index++) {
      String line = lines.get(index);
      double seconds = (Long.parseLong(lines.get(index + 1).split(" ")[0]) - Long.parseLong(line.split(" ")[0])) / 1e3;
      total += seconds;
      level += seconds * Double.parseDouble(line.split(" ")[1]);
      replay += line.contains("replay") ? seconds : 0;
      flush += line.contains("flush") ? seconds : 0;
    }
    return "lvl %.1f lag %.1f/%.1f usr %d sys %d steal %d disk %dM %.1fs %s %s | %s".formatted(level / total, replay, flush, (end[0] - startCounters[0]) / 100, (end[1] - startCounters[1]) / 100, (end[2] - startCounters[2]) / 100, (end[3] - startCounters[3]) / 2048, (end[4] - startCounters[4]) / 1e3, formatLargest(waits, 4), "rd " + (end[5] - startCounters[5]) / 2048, formatLargest(statements, 6) + (System.getenv("TIMELINE") != null ? " " + timeline : ""));
  }
}
