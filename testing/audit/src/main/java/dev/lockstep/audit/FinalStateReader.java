package dev.lockstep.audit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.audit.History.FinalRow;
import dev.lockstep.audit.History.FinalShard;
import dev.lockstep.audit.History.FinalTable;
import dev.lockstep.audit.History.RowKey;
import dev.lockstep.audit.History.Step;
import dev.lockstep.audit.History.StoredPartition;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the final state through a gateway, and directly from each shard's primary. */
record FinalStateReader(Cluster cluster, Tables tables) {
  private static final int SOCKET_TIMEOUT_SECONDS = 120;

  /** The parameter is the prefix of the audited tables, so changes of other tables are ignored. */
  private static final String QUERY_LEFTOVERS =
      """
      WITH audit AS (SELECT ?::text AS prefix),
        relation AS (SELECT c.* FROM pg_class c, audit WHERE starts_with(relname, prefix) AND relkind IN ('r', 'p'))
      SELECT 'schema ' || nspname FROM pg_namespace, lockstep.managed_table, audit
        WHERE starts_with(table_name, prefix) AND starts_with(nspname, 'lockstep_t' || table_id || '_')
      UNION ALL SELECT 'type ' || typname FROM pg_type, lockstep.managed_table, audit
        WHERE starts_with(table_name, prefix) AND starts_with(typname, 'lockstep_t' || table_id || '_')
      UNION ALL SELECT 'trigger ' || tgname FROM pg_trigger JOIN relation r ON r.oid = tgrelid
      UNION ALL SELECT 'column ' || attname FROM pg_attribute JOIN relation r ON r.oid = attrelid
        WHERE attname ~ '^lockstep'
      UNION ALL SELECT 'constraint ' || conname FROM pg_constraint JOIN relation r ON r.oid = conrelid
        WHERE conname ~ '^lockstep' AND conname <> 'lockstep_leaf_bound'
      UNION ALL SELECT 'index ' || i.relname FROM pg_index JOIN relation r ON r.oid = indrelid
        JOIN pg_class i ON i.oid = indexrelid WHERE i.relname ~ '^lockstep' OR NOT indisvalid
      UNION ALL SELECT 'marker ' || change_id FROM lockstep.change_state, audit
        WHERE marked AND starts_with(change_id, prefix)
      UNION ALL SELECT 'prepared transaction ' || gid FROM pg_prepared_xacts
        WHERE prepared < now() - interval '5 s'
      """;

  private static final String QUERY_PARTITIONS =
      """
      SELECT parent.relname, c.relname, c.oid::regclass::text,
        (SELECT count(*) FROM pg_index WHERE indrelid = c.oid AND indisvalid
          AND pg_get_indexdef(indexrelid) LIKE '%(marker)')
      FROM pg_class c JOIN pg_inherits ON inhrelid = c.oid JOIN pg_class parent ON parent.oid = inhparent
      WHERE c.relkind = 'r' AND starts_with(parent.relname, ?)
      """;

  /** Call it after {@link #readShards}: it removes the changes of other tables from that result. */
  void readChanges() throws IOException, InterruptedException {
    Set<String> otherChangeIds = new HashSet<>();
    for (JsonNode change :
        Cluster.parseOutput(cluster.requireSuccess("history --json --limit 100000"))) {
      if (change.path("table").asText().startsWith(tables.prefix())) {
        cluster
            .history()
            .finalChangeStates()
            .put(change.path("id").asText(), change.path("state").asText());
      } else if (change.hasNonNull("table")) {
        otherChangeIds.addAll(listMemberIds(change));
      }
    }
    cluster
        .history()
        .shards()
        .forEach(shard -> shard.changePhases().keySet().removeAll(otherChangeIds));
  }

  /** The shards store a change of several tables as {@code ID}, {@code ID#2} and so on. */
  static List<String> listMemberIds(JsonNode change) {
    String id = change.path("id").asText();
    return Stream.concat(
            Stream.of(id),
            IntStream.rangeClosed(2, change.path("tables").size())
                .mapToObj(number -> id + "#" + number))
        .toList();
  }

  void readTables(String gatewayUrl) throws SQLException {
    try (Connection gateway = Sql.openConnection(gatewayUrl, SOCKET_TIMEOUT_SECONDS)) {
      for (String table : tables.listNames()) {
        List<FinalRow> rows =
            Sql.queryList(
                gateway,
                "SELECT bucket, name, id, tokens FROM " + table,
                row ->
                    new FinalRow(
                        new RowKey(table, row.getInt(1), row.getString(2)),
                        row.getLong(3),
                        Stream.of(row.getString(4).split(" "))
                            .skip(1)
                            .map(Long::valueOf)
                            .toList()));
        Map<String, Integer> owners =
            Sql.queryMap(
                gateway,
                "SELECT partition_name, shard_id FROM lockstep.partitions WHERE table_name = ? AND"
                    + " shard_id IS NOT NULL",
                row -> row.getInt(2),
                table);
        cluster
            .history()
            .tables()
            .add(new FinalTable(table, tables.getPreloadedRowCount(), rows, owners));
      }
    }
  }

  /**
   * Reads no shard if one is on another host, because the servers accept this login only from
   * loopback.
   */
  void readShards(Set<Integer> initialShardIds)
      throws IOException, InterruptedException, SQLException {
    JsonNode shards = cluster.readStatus().path("shards");
    if (shards.findValuesAsText("postgres_url").stream()
        .anyMatch(url -> url.contains("@") && !url.contains("@127.0.0.1:"))) {
      System.err.println(
          "audit: the shards are on other hosts, so only `lockstep verify` reads them");
      return;
    }
    for (JsonNode shard : shards) {
      int shardId = shard.path("id").asInt();
      try (Connection primary =
          Sql.openConnection(shard.path("postgres_url").asText(), SOCKET_TIMEOUT_SECONDS)) {
        cluster
            .history()
            .shards()
            .add(readShard(primary, shardId, !initialShardIds.contains(shardId)));
      }
    }
  }

  private FinalShard readShard(Connection primary, int shardId, boolean addedDuringRun)
      throws SQLException {
    return new FinalShard(
        shardId,
        addedDuringRun,
        Sql.queryList(
            primary,
            QUERY_PARTITIONS,
            partition ->
                new StoredPartition(
                    partition.getString(1),
                    partition.getString(2),
                    Sql.queryList(
                            primary,
                            "SELECT count(*) FROM " + partition.getString(3),
                            row -> row.getLong(1))
                        .getFirst(),
                    Sql.queryList(
                        primary,
                        "SELECT DISTINCT marker FROM " + partition.getString(3),
                        row -> row.getInt(1)),
                    partition.getInt(4)),
            tables.prefix()),
        Sql.queryList(
            primary,
            "SELECT coalesce(change_id, ''), step, step_epoch, stored_epoch, applied FROM"
                + " lockstep.step_audit ORDER BY sequence_number",
            row ->
                new Step(
                    row.getString(1),
                    row.getString(2),
                    row.getLong(3),
                    row.getLong(4),
                    row.getBoolean(5))),
        Sql.queryMap(
            primary, "SELECT change_id, phase FROM lockstep.change_state", row -> row.getString(2)),
        Sql.queryList(primary, QUERY_LEFTOVERS, row -> row.getString(1), tables.prefix()));
  }
}
