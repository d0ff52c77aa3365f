package dev.lockstep.postgres.definition;

/**
 * The catalog query of {@link RelationDescription}. Each part starts from a whole catalog row and
 * subtracts the columns that are physical state or that the deparsed definition expresses. A column
 * that is not named here is therefore a property. Defaults become null, so that all supported major
 * versions describe a table equally.
 */
final class DescriptionQuery {
  /** Has one row, with the properties of the pg_class row {@code r}. */
  private static final String RELATION =
      """
      LATERAL (SELECT to_jsonb(r) - '{oid,relname,relnamespace,reltype,relkind,relispartition,
          relfilenode,reltoastrelid,relpages,reltuples,relallvisible,relallfrozen,relfrozenxid,
          relminmxid,relrewrite,relisshared,relispopulated,relnatts,relchecks,relhasindex,
          relhasrules,relhastriggers,relhassubclass}'::text[]
        || jsonb_build_object(
          'reloftype', nullif(r.reloftype, 0)::regtype,
          'relowner', r.relowner::regrole,
          'relam', (SELECT amname FROM pg_am WHERE oid = r.relam),
          'reltablespace', (SELECT spcname FROM pg_tablespace WHERE oid = r.reltablespace),
          'relpersistence', nullif(r.relpersistence, 'p'),
          'relrowsecurity', nullif(r.relrowsecurity, false),
          'relforcerowsecurity', nullif(r.relforcerowsecurity, false),
          'relreplident', nullif(nullif(r.relreplident, 'd'), 'i'),
          'relpartbound', pg_get_expr(r.relpartbound, r.oid),
          'reloptions', (SELECT string_agg(option, ', ' ORDER BY option COLLATE "C") FROM (
            SELECT unnest(r.reloptions) UNION ALL
            SELECT 'toast.' || unnest(reloptions) FROM pg_class WHERE oid = r.reltoastrelid) list(option)),
          'relacl', %s,
          'inhparent', (SELECT (SELECT relname FROM pg_class WHERE oid = inhparent)
                        FROM pg_inherits WHERE inhrelid = r.oid),
          'comment', %s)) relation(properties)
      """
          .formatted(buildPrivileges("r.relacl", "r.relowner"), buildComment("r", "0"));

  private static final String TABLE =
      """
      SELECT 'TABLE', '', '', 0,
        properties || jsonb_build_object('partition_key', pg_get_partkeydef(c.oid))
      FROM pg_class r, %s WHERE r.oid = c.oid
      """
          .formatted(RELATION);

  /** The properties of the pg_attribute row {@code a}. Options named pg_* are internal. */
  private static final String ATTRIBUTE =
      """
      (to_jsonb(a) - '{attrelid,attname,attnum,atttypid,atttypmod,attcollation,attlen,attbyval,
          attalign,attndims,attcacheoff,attnotnull,atthasdef,atthasmissing,attmissingval,
          attisdropped,attislocal,attinhcount}'::text[]
        || jsonb_build_object(
          'attstattarget', nullif(attstattarget, -1),
          'attstorage', nullif(attstorage, (SELECT typstorage FROM pg_type WHERE oid = atttypid)),
          'attcompression', nullif(attcompression, ''),
          'attidentity', nullif(attidentity, ''),
          'attgenerated', nullif(nullif(attgenerated, ''), 's'),
          'attoptions', (SELECT string_agg(option, ', ' ORDER BY option COLLATE "C")
                         FROM unnest(attoptions) option WHERE NOT starts_with(option, 'pg_')),
          'attacl', %s))
      """
          .formatted(buildPrivileges("attacl", "c.relowner"));

  /** From version 18 on, NOT NULL has a row in pg_constraint. It is described with its column. */
  private static final String COLUMNS =
      """
      SELECT 'COLUMN', quote_ident(attname), concat_ws(' ', format_type(atttypid, atttypmod),
          'COLLATE ' || nullif(nullif(attcollation, 0), 100)::regcollation,
          CASE WHEN attnotnull THEN 'NOT NULL' END,
          CASE attgenerated WHEN '' THEN 'DEFAULT ' ELSE 'GENERATED ' END
            || (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum)),
        attnum, %s || jsonb_build_object(
          'position', row_number() OVER (ORDER BY attnum),
          'comment', %s,
          'not_null_constraint', (
            SELECT concat_ws(' ', quote_ident(conname),
              CASE WHEN NOT convalidated AND coninhcount = 0 THEN 'NOT VALID' END)
            FROM pg_constraint WHERE conrelid = attrelid AND contype = 'n' AND conkey[1] = attnum))
      FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attname !~ temporary_name
      """
          .formatted(ATTRIBUTE, buildComment("c", "attnum"));

  /**
   * An inherited constraint has the validity of the parent's: a partition that is created under a
   * NOT VALID constraint receives a validated one. The constraints that PostgreSQL derives for the
   * partitions of a referenced table are omitted.
   */
  private static final String CONSTRAINTS =
      """
      SELECT 'CONSTRAINT', quote_ident(conname), pg_get_constraintdef(coalesce(
          (SELECT p.oid FROM pg_constraint p
           WHERE k.coninhcount > 0 AND p.conrelid = parentrelid AND NOT p.convalidated
             AND (p.oid = k.conparentid OR k.contype = 'c' AND p.conname = k.conname)), k.oid)), 0,
        to_jsonb(k) - '{oid,conname,connamespace,conrelid,contypid,conindid,conparentid,conislocal,
          coninhcount,connoinherit,contype,condeferrable,condeferred,conenforced,convalidated,
          conperiod,conkey,conbin,conexclop,confrelid,confkey,confupdtype,confdeltype,confmatchtype,
          confdelsetcols,conpfeqop,conppeqop,conffeqop}'::text[] || jsonb_build_object('comment', %s)
      FROM pg_constraint k WHERE conrelid = c.oid AND contype <> 'n' AND conname !~ temporary_name
        AND NOT EXISTS (SELECT FROM pg_constraint p WHERE p.oid = k.conparentid AND p.conrelid = k.conrelid)
      """
          .formatted(buildComment("k", "0"));

  private static final String INDEXES =
      """
      SELECT 'INDEX', quote_ident(r.relname), concat(CASE WHEN NOT indisvalid THEN 'invalid ' END,
          CASE WHEN indisunique THEN 'unique ' END, 'index',
          substring(pg_get_indexdef(indexrelid) FROM '^(?:[^" ]|"[^"]*"| (?!USING ))*( USING .*)')), 0,
        to_jsonb(i) - '{indexrelid,indrelid,indnatts,indnkeyatts,indisunique,indnullsnotdistinct,
          indisprimary,indisexclusion,indimmediate,indisvalid,indcheckxmin,indisready,indislive,
          indkey,indcollation,indclass,indoption,indexprs,indpred}'::text[]
        || properties || jsonb_build_object('column_properties', (
          SELECT jsonb_object_agg(attnum, value) FROM pg_attribute a,
            jsonb_strip_nulls(%s - 'attstorage' - 'attcompression') value
          WHERE attrelid = indexrelid AND value <> '{}'))
      FROM pg_index i, LATERAL (SELECT tableoid, * FROM pg_class WHERE oid = indexrelid OFFSET 0) r, %s
      WHERE indrelid = c.oid AND r.relname !~ temporary_name
      """
          .formatted(ATTRIBUTE, RELATION);

  private static final String SEQUENCES =
      """
      SELECT 'SEQUENCE', quote_ident(r.relname), format('%%s of %%I',
          CASE deptype WHEN 'i' THEN 'identity' ELSE 'serial' END,
          (SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum = refobjsubid)), 0,
        to_jsonb(s) - 'seqrelid' || jsonb_build_object('seqtypid', seqtypid::regtype) || properties
      FROM pg_depend JOIN pg_sequence s ON seqrelid = objid JOIN pg_class r ON r.oid = objid, %s
      WHERE classid = c.tableoid AND refclassid = c.tableoid AND refobjid = c.oid
      """
          .formatted(RELATION);

  private static final String DEPENDENTS =
      """
      SELECT DISTINCT 'DEPENDENT', pg_describe_object(classid, objid, 0), coalesce(CASE classid
          WHEN 'pg_trigger'::regclass THEN pg_get_triggerdef(objid, true)
          WHEN 'pg_statistic_ext'::regclass THEN pg_get_statisticsobjdef(objid) END, ''), 0, '{}'::jsonb
      FROM pg_depend
      WHERE refclassid = c.tableoid AND refobjid = c.oid
        AND classid <> ALL ('{pg_class,pg_type,pg_attrdef,pg_constraint}'::regclass[])
        AND NOT EXISTS (SELECT FROM pg_trigger t
          WHERE (t.tableoid, t.oid) = (classid, objid) AND tgname ~ temporary_name OFFSET 0)
      """;

  /**
   * The parameters are the pattern of the names to omit, the partitioned table, and the names of
   * the relations to describe, or null for all.
   */
  static final String SQL =
      """
      SELECT c.relname, kind, name, definition,
        ARRAY(SELECT unnest(ARRAY[key, value]) FROM jsonb_each_text(properties - 'tableoid')
              WHERE value IS NOT NULL) AS properties
      FROM CAST(? AS text) temporary_name, pg_partition_tree(to_regclass(?)),
        LATERAL (SELECT tableoid, * FROM pg_class WHERE oid = relid AND (relname = ANY (?::name[])) IS NOT FALSE OFFSET 0) c,
        LATERAL (%s OFFSET 0) object(kind, name, definition, rank, properties)
      ORDER BY level, c.relname, kind, rank, definition COLLATE "C", name COLLATE "C"
      """
          .formatted(
              String.join(
                  " UNION ALL ", TABLE, COLUMNS, CONSTRAINTS, INDEXES, SEQUENCES, DEPENDENTS));

  private DescriptionQuery() {}

  /**
   * The owner's own privileges differ between major versions, and it can grant them at any time.
   */
  private static String buildPrivileges(String accessList, String owner) {
    return """
    (SELECT string_agg(DISTINCT entry COLLATE "C", ', ' ORDER BY entry COLLATE "C") FROM aclexplode(%s),
       concat(privilege_type, ' TO ', coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'),
         CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END,
         ' GRANTED BY ' || nullif(grantor, %2$s)::regrole) entry WHERE grantee <> %2$s)
    """
        .formatted(accessList, owner);
  }

  private static String buildComment(String alias, String subId) {
    return """
    (SELECT description FROM pg_description
     WHERE objoid = %1$s.oid AND classoid = %1$s.tableoid AND objsubid = %2$s)
    """
        .formatted(alias, subId);
  }
}
