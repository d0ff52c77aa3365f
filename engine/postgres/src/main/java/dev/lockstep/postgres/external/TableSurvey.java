package dev.lockstep.postgres.external;

import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.plan.ChangePlanner;
import dev.lockstep.postgres.change.plan.TableDependencies;
import dev.lockstep.postgres.definition.PartitionKeys;
import dev.lockstep.postgres.definition.RelationDescription;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.postgres.table.TableInspector;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one external server holds of a table that is to be adopted.
 *
 * @param isAttached whether the database has the cluster's state for this shard
 * @param relations the parent, then its partitions
 * @param platform the properties of the server that must be equal on all shards
 * @param problems the reasons, local to this server, why the table cannot be adopted
 */
public record TableSurvey(
    int shardId,
    boolean isAttached,
    TableDefinition definition,
    TableSchema schema,
    List<RelationDescription> relations,
    List<CatalogCommand.NewPartition> partitions,
    List<String> dependencies,
    String platform,
    List<String> problems,
    List<String> warnings) {
  private static final String QUERY_BOUNDS =
      """
      SELECT relname, pg_get_expr(relpartbound, oid) FROM pg_inherits JOIN pg_class ON oid = inhrelid
      WHERE inhparent = ?::regclass AND pg_get_expr(relpartbound, oid) <> 'DEFAULT'
      """;
  private static final String QUERY_PLATFORM =
      """
      SELECT format('PostgreSQL %s, locale %s', current_setting('server_version_num')::int / 10000,
        concat_ws('/', datcollate, datctype, to_json(d) ->> 'daticulocale', to_json(d) ->> 'datlocale'))
      FROM pg_database d WHERE datname = current_database()
      """;
  private static final String QUERY_PROBLEMS =
      """
      SELECT DISTINCT problem FROM pg_class parent, pg_partition_tree(parent.oid) tree, pg_class c,
        CAST(? AS name) application, quote_ident(current_user) agent, LATERAL (VALUES
        (current_setting('server_version_num')::int >= 150000, 'PostgreSQL 15 or later is required'),
        (getdatabaseencoding() = 'UTF8', 'the database encoding must be UTF8'),
        (has_schema_privilege(c.relnamespace, 'USAGE'),
          format('requires: GRANT USAGE ON SCHEMA %s TO %s', c.relnamespace::regnamespace, agent)),
        (pg_has_role(c.relowner, 'USAGE'), format('requires: GRANT %s TO %s', c.relowner::regrole, agent)),
        (has_database_privilege(current_database(), 'CREATE'),
          format('requires: GRANT CREATE ON DATABASE %I TO %s', current_database(), agent)),
        (has_schema_privilege(c.relnamespace, 'CREATE'),
          format('requires: GRANT CREATE ON SCHEMA %s TO %s', c.relnamespace::regnamespace, agent)),
        (has_schema_privilege(parent.relowner, parent.relnamespace, 'CREATE'),
          format('requires: GRANT CREATE ON SCHEMA %s TO %s', parent.relnamespace::regnamespace, parent.relowner::regrole)),
        (has_database_privilege(application, current_database(), 'TEMP'),
          format('requires: GRANT TEMP ON DATABASE %I TO %I', current_database(), application)),
        (pg_has_role('pg_signal_backend', 'USAGE'), 'requires: GRANT pg_signal_backend TO ' || agent),
        (pg_has_role('pg_read_all_stats', 'USAGE'), 'requires: GRANT pg_read_all_stats TO ' || agent),
        (NOT pg_has_role(application, current_user, 'MEMBER'),
          format('application_user %I must not be a superuser or a member of %s', application, agent)),
        (NOT EXISTS (SELECT FROM pg_default_acl WHERE defaclrole = agent::regrole AND defaclnamespace = 0),
          format('the default privileges of %s would apply to every copy of the table', agent)),
        (NOT EXISTS (SELECT FROM pg_publication WHERE puballtables),
          'a publication FOR ALL TABLES would send the agent''s own tables to its subscribers; publish tables or schemas instead'),
        (c.relpersistence = 'p', format('table %s is unlogged', relid)),
        (c.oid = parent.oid OR c.relkind = 'r', format('partition %s is subpartitioned or foreign', relid)),
        (NOT EXISTS (SELECT FROM pg_class other JOIN pg_namespace n ON n.oid = other.relnamespace
          WHERE other.relname = c.relname AND other.oid <> c.oid AND nspname IN ('public', application)),
        format('the default search path has another relation named %I, which gateways would take for %s', c.relname, relid))
        ) requirement(holds, problem)
      WHERE parent.oid = ?::regclass AND c.oid = tree.relid AND NOT holds ORDER BY 1
      """;
  private static final String QUERY_WARNINGS =
      """
      SELECT 'max_prepared_transactions is 0, so a gateway cannot commit a write that spans shards, or DDL with its version row'
      WHERE current_setting('max_prepared_transactions') = '0'
      UNION ALL SELECT 'no synchronous standby is configured, so a failover can lose acknowledged writes'
      WHERE current_setting('synchronous_standby_names') = ''
      UNION ALL SELECT 'the free disk space is unknown, so a change that needs over 1 GiB requires disk_capacity in the URL'
      WHERE ?
      """;

  /** Reads the server without modifying it; throws if the table is missing or of another kind. */
  public static TableSurvey surveyTable(
      ExternalServer server, Attachment attachment, TableDdl table) throws SQLException {
    PostgresLogin login = server.findPrimary();
    for (PostgresLogin clientLogin : Set.copyOf(server.getClientLogins(login, "").values())) {
      clientLogin.openConnection().close();
    }
    try (Connection connection = login.openConnection()) {
      Jdbc.execute(connection, "SET default_transaction_read_only = on; SET lock_timeout = '10s'");
      Jdbc.execute(connection, "SET standard_conforming_strings = on");
      boolean isAttached = attachment.isInstalled(connection);
      String name = table.getTable();
      List<String> problems =
          new ArrayList<>(
              Jdbc.queryList(
                  connection,
                  QUERY_PROBLEMS,
                  row -> row.getString(1),
                  server.applicationUser(),
                  name));
      PartitionKey key;
      try {
        key = PartitionKeys.readKey(connection, name);
      } catch (SQLException failure) {
        problems.addFirst(SqlFailures.describeFailure(failure));
        throw new SQLException(String.join("; ", problems), failure.getSQLState(), failure);
      }
      var definition = new TableDefinition(table.tableName(), "", Map.of(), key, table.namespace());
      TableSchema schema = ChangePlanner.readSchema(connection, name);
      var bounds =
          new PartitionBounds(
              connection,
              new Table(0, definition, Table.INITIAL_VERSION, schema, List.of(), List.of()));
      List<CatalogCommand.NewPartition> partitions = new ArrayList<>();
      for (var bound :
          Jdbc.queryList(
              connection,
              QUERY_BOUNDS,
              row -> Map.entry(row.getString(1), row.getString(2)),
              name)) {
        partitions.add(
            bounds.parsePartition(bound.getKey(), bound.getValue(), attachment.shardId()));
      }
      return new TableSurvey(
          attachment.shardId(),
          isAttached,
          definition,
          schema,
          RelationDescription.omitLocalObjects(TableInspector.readDescriptions(connection, table)),
          partitions,
          TableDependencies.readDefinitions(connection, name),
          Jdbc.queryOne(connection, QUERY_PLATFORM, row -> row.getString(1)),
          problems,
          Jdbc.queryList(
              connection,
              QUERY_WARNINGS,
              row -> row.getString(1),
              new ExternalDisk(login, server::diskCapacityBytes).getFreeBytes() == Long.MAX_VALUE));
    }
  }
}
