package dev.lockstep.postgres.state;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;

/** The tables of a shard's protocol state, which replicate with its data. */
final class StateSchema {
  static final int FORMAT_VERSION = 1;

  private static final String DEFINITION =
      """
      CREATE SCHEMA IF NOT EXISTS lockstep;
      CREATE TABLE lockstep.shard_state (
        format_version int PRIMARY KEY,
        epoch bigint NOT NULL DEFAULT 0,
        catalog_version bigint NOT NULL DEFAULT 0,
        minimum_catalog_version bigint NOT NULL DEFAULT 0,
        catalog json NOT NULL DEFAULT '{"version": 0, "tables": []}');
      CREATE TABLE lockstep.managed_table (
        table_id bigint PRIMARY KEY,
        table_name text NOT NULL,
        schema_version bigint NOT NULL,
        adopted_namespace text);
      CREATE TABLE lockstep.managed_partition (
        partition_id bigint PRIMARY KEY,
        table_id bigint NOT NULL REFERENCES lockstep.managed_table ON DELETE CASCADE,
        partition_name text NOT NULL);
      CREATE TABLE lockstep.change_state (
        change_id text PRIMARY KEY,
        phase text NOT NULL,
        marked boolean NOT NULL,
        record json NOT NULL);
      CREATE TABLE lockstep.step_audit (
        sequence_number bigint GENERATED ALWAYS AS IDENTITY,
        recorded_at timestamptz NOT NULL DEFAULT clock_timestamp(),
        change_id text,
        step text NOT NULL,
        step_epoch bigint,
        stored_epoch bigint NOT NULL,
        applied boolean NOT NULL,
        rejection text);
      """;

  private StateSchema() {}

  /** Creates the tables on first use, and refuses a format that this release does not know. */
  static void installSchema(Connection connection) throws SQLException {
    if (Jdbc.queryOne(
        connection,
        "SELECT to_regclass('lockstep.shard_state') IS NULL",
        row -> row.getBoolean(1))) {
      Jdbc.execute(
          connection,
          DEFINITION + "INSERT INTO lockstep.shard_state VALUES (" + FORMAT_VERSION + ")");
    }
    int storedVersion =
        Jdbc.queryOne(
            connection, "SELECT format_version FROM lockstep.shard_state", row -> row.getInt(1));
    if (storedVersion != FORMAT_VERSION) {
      throw new SQLException(
          "the shard state has format version %d; expected %d"
              .formatted(storedVersion, FORMAT_VERSION));
    }
  }
}
