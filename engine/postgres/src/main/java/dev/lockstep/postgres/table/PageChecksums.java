package dev.lockstep.postgres.table;

import dev.lockstep.postgres.Jdbc;
import java.nio.ByteOrder;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Checks the pages of a table and its indexes in their files, which a scan does not read while they
 * are in shared buffers. It requires the library of pageinspect, and works on standbys too.
 */
public final class PageChecksums {
  /** Starts the message of a checksum failure, here as in PostgreSQL. */
  public static final String FAILURE_PREFIX = "invalid page";

  /**
   * A page that was modified after the last checkpoint may be torn, and recovery replaces it. Its
   * buffer tells that, because the header in the file can be corrupt. Any other mismatch must
   * repeat, because a read can overlap a write. A page with a zeroed header has no checksum. An
   * invalid index is skipped: its build bypasses the buffers, which must not cache its pages.
   */
  private static final String INSTALL_SCRIPT =
      """
      SET LOCAL session_replication_role = replica;
      DO $install$
      BEGIN
        CREATE FUNCTION lockstep_isolation.compute_checksum(bytea, bigint) RETURNS smallint
          LANGUAGE c STRICT AS '$libdir/pageinspect', 'page_checksum_1_9';
        CREATE FUNCTION lockstep_isolation.read_buffer(text, bigint) RETURNS bytea
          LANGUAGE c STRICT AS '$libdir/pageinspect', 'get_raw_page_1_9';
        CREATE FUNCTION lockstep_isolation.check_pages(relation regclass) RETURNS void
        LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
        DECLARE
          page_bytes CONSTANT int := current_setting('block_size');
          segment_blocks CONSTANT bigint := (SELECT setting FROM pg_settings WHERE name = 'segment_size');
          redo_position CONSTANT numeric := (pg_control_checkpoint()).redo_lsn - '0/0';
          heap_name text;
          heap_path text;
          file_path text;
          block bigint;
          file_offset bigint;
          page bytea;
          chunk bytea;
          checksum int;
          header bytea;
          page_position numeric;
        BEGIN
          FOR heap_name, heap_path IN
            SELECT heap::regclass, pg_relation_filepath(heap) FROM pg_class, unnest(ARRAY[oid, reltoastrelid]
              || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid IN (oid, reltoastrelid) AND indisvalid)) heap
            WHERE oid = relation AND heap <> 0 AND current_setting('data_checksums') = 'on'
          LOOP
            block := 0;
            LOOP
              file_path := heap_path || coalesce('.' || nullif(block / segment_blocks, 0), '');
              file_offset := block % segment_blocks * page_bytes;
              chunk := pg_read_binary_file(file_path, file_offset, 32 * page_bytes, true);
              EXIT WHEN coalesce(length(chunk), 0) < page_bytes;
              FOR page_index IN 0 .. length(chunk) / page_bytes - 1 LOOP
                page := substr(chunk, page_index * page_bytes + 1, page_bytes);
                checksum := lockstep_isolation.compute_checksum(page, block) & 65535;
                IF checksum IS DISTINCT FROM get_byte(page, 8) + 256 * get_byte(page, 9) THEN
                  BEGIN
                    header := lockstep_isolation.read_buffer(heap_name, block);
                  EXCEPTION WHEN invalid_parameter_value OR undefined_table THEN
                    header := NULL; -- VACUUM has truncated the file, or the index was dropped.
                  END;
                  page_position := (
                    SELECT sum(get_byte(header, (byte + 4) % 8) * 256::numeric ^ byte) FROM generate_series(0, 7) byte);
                  IF page_position < redo_position AND (checksum IS NOT NULL OR page_position > 0) THEN
                    PERFORM pg_sleep(0.2);
                    IF page = pg_read_binary_file(file_path, file_offset + page_index * page_bytes, page_bytes, true) THEN
                      RAISE data_corrupted USING MESSAGE = format('{prefix} in block %s of %s, in file %s', block, relation, file_path);
                    END IF;
                  END IF;
                END IF;
                block := block + 1;
              END LOOP;
            END LOOP;
          END LOOP;
        END $$;
        REVOKE ALL ON FUNCTION lockstep_isolation.compute_checksum, lockstep_isolation.read_buffer,
          lockstep_isolation.check_pages FROM PUBLIC;
        GRANT EXECUTE ON FUNCTION lockstep_isolation.check_pages TO lockstep_agent;
      EXCEPTION WHEN undefined_file OR undefined_function THEN
        RAISE WARNING 'verify cannot check cached pages: %', SQLERRM;
      END $install$;
      SET LOCAL session_replication_role = DEFAULT
      """
          .replace("{prefix}", FAILURE_PREFIX);

  private PageChecksums() {}

  /** Runs in the caller's transaction. The function reads the page header as little-endian. */
  static void installFunction(Connection superuser) throws SQLException {
    if (ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN) && !isInstalled(superuser)) {
      Jdbc.execute(superuser, INSTALL_SCRIPT);
    }
  }

  private static boolean isInstalled(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection,
        """
        SELECT EXISTS (SELECT FROM pg_catalog.pg_proc
          WHERE proname = 'check_pages' AND pronamespace = pg_catalog.to_regnamespace('lockstep_isolation'))
        """,
        row -> row.getBoolean(1));
  }

  /** Throws XX001 for a corrupt page. Does nothing on a server without the function. */
  public static void checkRelation(Connection agent, String relation) throws SQLException {
    if (isInstalled(agent)) {
      Jdbc.queryList(
          agent, "SELECT lockstep_isolation.check_pages(?::regclass)", _ -> true, relation);
    }
  }
}
