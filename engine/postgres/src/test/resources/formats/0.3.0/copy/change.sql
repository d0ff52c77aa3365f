-- A stored fingerprint is the version 3 UUID of a text that contains oids and the column
-- options that the server sets itself. No dump preserves those.
CREATE FUNCTION pg_temp.compute_fingerprint(relation regclass, template text) RETURNS text LANGUAGE sql AS $$
  SELECT encode(set_byte(set_byte(hash, 6, get_byte(hash, 6) & 15 | 48), 8, get_byte(hash, 8) & 63 | 128), 'hex')::uuid::text
  FROM decode(md5(format(template, relation::oid, ARRAY(SELECT oid FROM pg_attrdef WHERE adrelid = relation),
    (SELECT string_agg(format('ALTER TABLE ONLY %s ALTER %I SET (%s);', replace(relation::text, '.', '_v2.'), attname, attoptions[1]), '' ORDER BY attname)
     FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND attoptions IS NOT NULL))), 'hex') hash $$;
CREATE SCHEMA lockstep_t3_v2;
CREATE SCHEMA lockstep_t3_w2;
CREATE FUNCTION lockstep_t3_w2.capture_${p0}() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$BEGIN
  IF TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN
    INSERT INTO "lockstep_t3_w2"."log_${p0}" VALUES (NEW."day", NEW."id", 1, NEW.ctid);
  ELSIF TG_OP OPERATOR(pg_catalog.=) 'DELETE' THEN
    INSERT INTO "lockstep_t3_w2"."log_${p0}" VALUES (OLD."day", OLD."id", -1, NULL);
  ELSIF TG_OP OPERATOR(pg_catalog.=) 'TRUNCATE' THEN
    RAISE EXCEPTION 'cannot truncate "%" during a schema change', TG_TABLE_NAME USING ERRCODE = '55006';
  ELSIF pg_catalog.record_image_eq(ROW(OLD."day", OLD."id"), ROW(NEW."day", NEW."id")) THEN
    INSERT INTO "lockstep_t3_w2"."log_${p0}" VALUES (OLD."day", OLD."id", CASE WHEN (pg_catalog.pg_stat_get_xact_tuples_inserted(${p0_pkey}::pg_catalog.oid) OPERATOR(pg_catalog.=) 0
  AND pg_catalog.current_setting('track_counts') OPERATOR(pg_catalog.=) 'on')
 THEN NULL ELSE 0 END, NEW.ctid);
  ELSE
    INSERT INTO "lockstep_t3_w2"."log_${p0}" VALUES (OLD."day", OLD."id", -1, NULL), (NEW."day", NEW."id", 1, NEW.ctid);
  END IF;
  RETURN NULL;
END
$$;
CREATE FUNCTION lockstep_t3_w2.capture_${p1}() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$BEGIN
  IF TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN
    INSERT INTO "lockstep_t3_w2"."log_${p1}" VALUES (NEW."day", NEW."id", 1, NEW.ctid);
  ELSIF TG_OP OPERATOR(pg_catalog.=) 'DELETE' THEN
    INSERT INTO "lockstep_t3_w2"."log_${p1}" VALUES (OLD."day", OLD."id", -1, NULL);
  ELSIF TG_OP OPERATOR(pg_catalog.=) 'TRUNCATE' THEN
    RAISE EXCEPTION 'cannot truncate "%" during a schema change', TG_TABLE_NAME USING ERRCODE = '55006';
  ELSIF pg_catalog.record_image_eq(ROW(OLD."day", OLD."id"), ROW(NEW."day", NEW."id")) THEN
    INSERT INTO "lockstep_t3_w2"."log_${p1}" VALUES (OLD."day", OLD."id", CASE WHEN (pg_catalog.pg_stat_get_xact_tuples_inserted(${p1_pkey}::pg_catalog.oid) OPERATOR(pg_catalog.=) 0
  AND pg_catalog.current_setting('track_counts') OPERATOR(pg_catalog.=) 'on')
 THEN NULL ELSE 0 END, NEW.ctid);
  ELSE
    INSERT INTO "lockstep_t3_w2"."log_${p1}" VALUES (OLD."day", OLD."id", -1, NULL), (NEW."day", NEW."id", 1, NEW.ctid);
  END IF;
  RETURN NULL;
END
$$;
CREATE FUNCTION lockstep_t3_w2.capture_${p2}() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$BEGIN
  IF TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN
    INSERT INTO "lockstep_t3_w2"."log_${p2}" VALUES (NEW."day", NEW."id", 1, NEW.ctid);
  ELSIF TG_OP OPERATOR(pg_catalog.=) 'DELETE' THEN
    INSERT INTO "lockstep_t3_w2"."log_${p2}" VALUES (OLD."day", OLD."id", -1, NULL);
  ELSIF TG_OP OPERATOR(pg_catalog.=) 'TRUNCATE' THEN
    RAISE EXCEPTION 'cannot truncate "%" during a schema change', TG_TABLE_NAME USING ERRCODE = '55006';
  ELSIF pg_catalog.record_image_eq(ROW(OLD."day", OLD."id"), ROW(NEW."day", NEW."id")) THEN
    INSERT INTO "lockstep_t3_w2"."log_${p2}" VALUES (OLD."day", OLD."id", CASE WHEN (pg_catalog.pg_stat_get_xact_tuples_inserted(${p2_pkey}::pg_catalog.oid) OPERATOR(pg_catalog.=) 0
  AND pg_catalog.current_setting('track_counts') OPERATOR(pg_catalog.=) 'on')
 THEN NULL ELSE 0 END, NEW.ctid);
  ELSE
    INSERT INTO "lockstep_t3_w2"."log_${p2}" VALUES (OLD."day", OLD."id", -1, NULL), (NEW."day", NEW."id", 1, NEW.ctid);
  END IF;
  RETURN NULL;
END
$$;
CREATE FUNCTION lockstep_t3_w2.guard_shadow() RETURNS trigger
    LANGUAGE plpgsql
    AS $$BEGIN
  IF CURRENT_USER OPERATOR(pg_catalog.<>) 'lockstep_agent' OR pg_catalog.pg_trigger_depth() OPERATOR(pg_catalog.=) 1
      AND pg_catalog.current_setting('application_name') OPERATOR(pg_catalog.<>) 'lockstep_t3_w2' THEN
    RAISE EXCEPTION 'cannot write to "%"."%": it is the verified copy of a schema change',
      TG_TABLE_SCHEMA, TG_TABLE_NAME USING ERRCODE = '55006';
  END IF;
  RETURN NULL;
END
$$;
CREATE FUNCTION lockstep_t3_w2.is_retired() RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN false;
CREATE TABLE lockstep_t3_v2.t (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0,
    weight integer DEFAULT 7
)
PARTITION BY RANGE (day);
CREATE TABLE lockstep_t3_v2.p0 (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0,
    weight integer DEFAULT 7
);
CREATE TABLE lockstep_t3_v2.p1 (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0,
    weight integer DEFAULT 7
);
CREATE TABLE lockstep_t3_v2.p2 (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0,
    weight integer DEFAULT 7
);
CREATE TABLE lockstep_t3_w2.change (
    format_version integer,
    stage text,
    fingerprint text,
    swap_statements text[],
    row_columns text[],
    row_query text,
    locator_columns text[],
    locator_query text,
    verified_columns text[],
    verified_query text,
    row_hash text,
    source_key text[],
    logged_columns text[],
    requires_locator_index boolean,
    shadow_signature text
);
CREATE TABLE lockstep_t3_w2.chunks (
    blocks int8range
);
CREATE TABLE lockstep_t3_w2.log_${p0} (
    day integer,
    id integer,
    lockstep_row_count_delta integer,
    lockstep_row_location tid
)
WITH (autovacuum_enabled='false');
CREATE TABLE lockstep_t3_w2.log_${p1} (
    day integer,
    id integer,
    lockstep_row_count_delta integer,
    lockstep_row_location tid
)
WITH (autovacuum_enabled='false');
CREATE TABLE lockstep_t3_w2.log_${p2} (
    day integer,
    id integer,
    lockstep_row_count_delta integer,
    lockstep_row_location tid
)
WITH (autovacuum_enabled='false');
CREATE TABLE lockstep_t3_w2.partitions (
    partition_oid bigint,
    name text,
    fingerprint text,
    phase text,
    block_count bigint,
    row_count bigint,
    index_statements text[],
    attach_statements text[],
    shadow_signature text,
    mirror_order bigint,
    build_mode text,
    start_block bigint DEFAULT 0,
    incarnation text DEFAULT ''::text
);
CREATE TABLE lockstep_t3_w2.tails (
    partition_oid bigint NOT NULL,
    token uuid,
    filenode oid,
    start_block bigint
);
CREATE SEQUENCE lockstep_t3_w2.watermark_${p0}
    START WITH -9223372036854775808
    INCREMENT BY 1
    MINVALUE -9223372036854775808
    NO MAXVALUE
    CACHE 1;
ALTER SEQUENCE lockstep_t3_w2.watermark_${p0} OWNED BY lockstep_t3_w2.log_${p0}.lockstep_row_location;
CREATE SEQUENCE lockstep_t3_w2.watermark_${p1}
    START WITH -9223372036854775808
    INCREMENT BY 1
    MINVALUE -9223372036854775808
    NO MAXVALUE
    CACHE 1;
ALTER SEQUENCE lockstep_t3_w2.watermark_${p1} OWNED BY lockstep_t3_w2.log_${p1}.lockstep_row_location;
CREATE SEQUENCE lockstep_t3_w2.watermark_${p2}
    START WITH -9223372036854775808
    INCREMENT BY 1
    MINVALUE -9223372036854775808
    NO MAXVALUE
    CACHE 1;
ALTER SEQUENCE lockstep_t3_w2.watermark_${p2} OWNED BY lockstep_t3_w2.log_${p2}.lockstep_row_location;
ALTER TABLE ONLY lockstep_t3_v2.t ATTACH PARTITION lockstep_t3_v2.p0 FOR VALUES FROM (0) TO (1);
ALTER TABLE ONLY lockstep_t3_v2.t ATTACH PARTITION lockstep_t3_v2.p1 FOR VALUES FROM (1) TO (2);
ALTER TABLE ONLY lockstep_t3_v2.t ATTACH PARTITION lockstep_t3_v2.p2 FOR VALUES FROM (2) TO (3);
INSERT INTO lockstep_t3_v2.p0 VALUES
	(0, 3, '3', 0, 7),
	(0, 6, '6', 0, 7),
	(0, 9, '9', 0, 7);
INSERT INTO lockstep_t3_v2.p1 VALUES
	(1, 1, '1', 0, 7),
	(1, 4, '4', 0, 7),
	(1, 7, '7', 0, 7);
INSERT INTO lockstep_t3_v2.p2 VALUES
	(2, 2, '2', 0, 7),
	(2, 5, '5', 0, 7),
	(2, 8, '8', 0, 7);
INSERT INTO lockstep_t3_w2.change VALUES
	(4, 'BUILDING', pg_temp.compute_fingerprint('lockstep_t3.t', $$%s null
 PARTITION BY RANGE (day)
day 23 -1 0 t ,id 23 -1 0 t ,v 25 -1 100 f ,n 23 -1 0 f %s
GRANT INSERT ON lockstep_t3_v2.t TO lockstep_app;GRANT SELECT ON lockstep_t3_v2.t TO lockstep_app;GRANT UPDATE ON lockstep_t3_v2.t TO lockstep_app;GRANT DELETE ON lockstep_t3_v2.t TO lockstep_app;GRANT TRUNCATE ON lockstep_t3_v2.t TO lockstep_app
%sALTER TABLE "lockstep_t3_v2"."t" ADD CONSTRAINT "t_pkey" PRIMARY KEY (day, id)$$), '{}', '{day,id,v,n,weight}', 'SELECT "day" AS "day", "id" AS "id", "v" AS "v", "n" AS "n", (''7'')::integer AS "weight" FROM (SELECT "day", "id", "v", "n" FROM lockstep_source) AS "t"', '{day,id}', 'SELECT "day" AS "day", "id" AS "id" FROM (SELECT "day", "id" FROM lockstep_source) AS "t"', '{day,id,v,n,weight}', 'SELECT "day" AS "day", "id" AS "id", "v" AS "v", "n" AS "n", (''7'')::integer AS "weight" FROM (SELECT "day", "id", "v", "n" FROM lockstep_source) AS "t"', 'hashint8extended(hash_record_extended(ROW("day", "id", "v" COLLATE "C", "n", "weight"), 0), 0)', '{day,id}', '{day,id}', false, NULL);
INSERT INTO lockstep_t3_w2.log_${p0} VALUES
	(0, 12, 1, '(0,4)');
INSERT INTO lockstep_t3_w2.log_${p1} VALUES
	(1, 1, NULL, '(0,4)');
INSERT INTO lockstep_t3_w2.log_${p2} VALUES
	(2, 2, -1, NULL);
INSERT INTO lockstep_t3_w2.partitions VALUES
	(${p0}, 'p0', pg_temp.compute_fingerprint('lockstep_t3.p0', $$%s FOR VALUES FROM (0) TO (1)
 USING heap
day 23 -1 0 t ,id 23 -1 0 t ,v 25 -1 100 f ,n 23 -1 0 f %s
GRANT INSERT ON lockstep_t3_v2.p0 TO lockstep_app;GRANT SELECT ON lockstep_t3_v2.p0 TO lockstep_app;GRANT UPDATE ON lockstep_t3_v2.p0 TO lockstep_app;GRANT DELETE ON lockstep_t3_v2.p0 TO lockstep_app;GRANT TRUNCATE ON lockstep_t3_v2.p0 TO lockstep_app
%sCREATE UNIQUE INDEX IF NOT EXISTS "p0_pkey" ON "lockstep_t3_v2"."p0" USING btree (day, id);ALTER TABLE "lockstep_t3_v2"."p0" ADD CONSTRAINT "p0_pkey" PRIMARY KEY USING INDEX "p0_pkey"$$), 'READY', 1, 3, '{}', '{}', NULL, NULL, NULL, 0, ''),
	(${p1}, 'p1', pg_temp.compute_fingerprint('lockstep_t3.p1', $$%s FOR VALUES FROM (1) TO (2)
 USING heap
day 23 -1 0 t ,id 23 -1 0 t ,v 25 -1 100 f ,n 23 -1 0 f %s
GRANT INSERT ON lockstep_t3_v2.p1 TO lockstep_app;GRANT SELECT ON lockstep_t3_v2.p1 TO lockstep_app;GRANT UPDATE ON lockstep_t3_v2.p1 TO lockstep_app;GRANT DELETE ON lockstep_t3_v2.p1 TO lockstep_app;GRANT TRUNCATE ON lockstep_t3_v2.p1 TO lockstep_app
%sCREATE UNIQUE INDEX IF NOT EXISTS "p1_pkey" ON "lockstep_t3_v2"."p1" USING btree (day, id);ALTER TABLE "lockstep_t3_v2"."p1" ADD CONSTRAINT "p1_pkey" PRIMARY KEY USING INDEX "p1_pkey"$$), 'READY', 1, 3, '{}', '{}', NULL, NULL, NULL, 0, ''),
	(${p2}, 'p2', pg_temp.compute_fingerprint('lockstep_t3.p2', $$%s FOR VALUES FROM (2) TO (3)
 USING heap
day 23 -1 0 t ,id 23 -1 0 t ,v 25 -1 100 f ,n 23 -1 0 f %s
GRANT INSERT ON lockstep_t3_v2.p2 TO lockstep_app;GRANT SELECT ON lockstep_t3_v2.p2 TO lockstep_app;GRANT UPDATE ON lockstep_t3_v2.p2 TO lockstep_app;GRANT DELETE ON lockstep_t3_v2.p2 TO lockstep_app;GRANT TRUNCATE ON lockstep_t3_v2.p2 TO lockstep_app
%sCREATE UNIQUE INDEX IF NOT EXISTS "p2_pkey" ON "lockstep_t3_v2"."p2" USING btree (day, id);ALTER TABLE "lockstep_t3_v2"."p2" ADD CONSTRAINT "p2_pkey" PRIMARY KEY USING INDEX "p2_pkey"$$), 'READY', 1, 3, '{}', '{}', NULL, NULL, NULL, 0, '');
SELECT pg_catalog.setval('lockstep_t3_w2.watermark_${p0}', -9223372036854775808, false);
SELECT pg_catalog.setval('lockstep_t3_w2.watermark_${p1}', -9223372036854775808, false);
SELECT pg_catalog.setval('lockstep_t3_w2.watermark_${p2}', -9223372036854775808, false);
ALTER TABLE ONLY lockstep_t3_v2.t
    ADD CONSTRAINT t_pkey PRIMARY KEY (day, id);
ALTER TABLE ONLY lockstep_t3_v2.p0
    ADD CONSTRAINT p0_pkey PRIMARY KEY (day, id);
ALTER TABLE ONLY lockstep_t3_v2.p1
    ADD CONSTRAINT p1_pkey PRIMARY KEY (day, id);
ALTER TABLE ONLY lockstep_t3_v2.p2
    ADD CONSTRAINT p2_pkey PRIMARY KEY (day, id);
ALTER TABLE ONLY lockstep_t3_w2.chunks
    ADD CONSTRAINT chunks_blocks_excl EXCLUDE USING gist (blocks WITH &&);
ALTER TABLE ONLY lockstep_t3_w2.tails
    ADD CONSTRAINT tails_pkey PRIMARY KEY (partition_oid);
CREATE INDEX partitions_mirror_order_idx ON lockstep_t3_w2.partitions USING btree (mirror_order);
CREATE INDEX partitions_name_idx ON lockstep_t3_w2.partitions USING btree (name);
CREATE INDEX partitions_partition_oid_idx ON lockstep_t3_w2.partitions USING btree (partition_oid);
ALTER INDEX lockstep_t3_v2.t_pkey ATTACH PARTITION lockstep_t3_v2.p0_pkey;
ALTER INDEX lockstep_t3_v2.t_pkey ATTACH PARTITION lockstep_t3_v2.p1_pkey;
ALTER INDEX lockstep_t3_v2.t_pkey ATTACH PARTITION lockstep_t3_v2.p2_pkey;
CREATE TRIGGER lockstep_t3_w2_inserts AFTER INSERT ON lockstep_t3.p0 FOR EACH ROW WHEN (((tidsend(new.ctid) < int8send(pg_sequence_last_value('lockstep_t3_w2.watermark_${p0}'::regclass))) IS NOT FALSE)) EXECUTE FUNCTION lockstep_t3_w2.capture_${p0}();
ALTER TABLE lockstep_t3.p0 ENABLE ALWAYS TRIGGER lockstep_t3_w2_inserts;
CREATE TRIGGER lockstep_t3_w2_inserts AFTER INSERT ON lockstep_t3.p1 FOR EACH ROW WHEN (((tidsend(new.ctid) < int8send(pg_sequence_last_value('lockstep_t3_w2.watermark_${p1}'::regclass))) IS NOT FALSE)) EXECUTE FUNCTION lockstep_t3_w2.capture_${p1}();
ALTER TABLE lockstep_t3.p1 ENABLE ALWAYS TRIGGER lockstep_t3_w2_inserts;
CREATE TRIGGER lockstep_t3_w2_inserts AFTER INSERT ON lockstep_t3.p2 FOR EACH ROW WHEN (((tidsend(new.ctid) < int8send(pg_sequence_last_value('lockstep_t3_w2.watermark_${p2}'::regclass))) IS NOT FALSE)) EXECUTE FUNCTION lockstep_t3_w2.capture_${p2}();
ALTER TABLE lockstep_t3.p2 ENABLE ALWAYS TRIGGER lockstep_t3_w2_inserts;
CREATE TRIGGER lockstep_t3_w2_rows AFTER DELETE OR UPDATE ON lockstep_t3.p0 FOR EACH ROW EXECUTE FUNCTION lockstep_t3_w2.capture_${p0}();
ALTER TABLE lockstep_t3.p0 ENABLE ALWAYS TRIGGER lockstep_t3_w2_rows;
CREATE TRIGGER lockstep_t3_w2_rows AFTER DELETE OR UPDATE ON lockstep_t3.p1 FOR EACH ROW EXECUTE FUNCTION lockstep_t3_w2.capture_${p1}();
ALTER TABLE lockstep_t3.p1 ENABLE ALWAYS TRIGGER lockstep_t3_w2_rows;
CREATE TRIGGER lockstep_t3_w2_rows AFTER DELETE OR UPDATE ON lockstep_t3.p2 FOR EACH ROW EXECUTE FUNCTION lockstep_t3_w2.capture_${p2}();
ALTER TABLE lockstep_t3.p2 ENABLE ALWAYS TRIGGER lockstep_t3_w2_rows;
CREATE TRIGGER lockstep_t3_w2_truncate BEFORE TRUNCATE ON lockstep_t3.p0 FOR EACH STATEMENT EXECUTE FUNCTION lockstep_t3_w2.capture_${p0}();
ALTER TABLE lockstep_t3.p0 ENABLE ALWAYS TRIGGER lockstep_t3_w2_truncate;
CREATE TRIGGER lockstep_t3_w2_truncate BEFORE TRUNCATE ON lockstep_t3.p1 FOR EACH STATEMENT EXECUTE FUNCTION lockstep_t3_w2.capture_${p1}();
ALTER TABLE lockstep_t3.p1 ENABLE ALWAYS TRIGGER lockstep_t3_w2_truncate;
CREATE TRIGGER lockstep_t3_w2_truncate BEFORE TRUNCATE ON lockstep_t3.p2 FOR EACH STATEMENT EXECUTE FUNCTION lockstep_t3_w2.capture_${p2}();
ALTER TABLE lockstep_t3.p2 ENABLE ALWAYS TRIGGER lockstep_t3_w2_truncate;
CREATE TRIGGER lockstep_t3_w2_guard BEFORE INSERT OR DELETE OR UPDATE OR TRUNCATE ON lockstep_t3_v2.p0 FOR EACH STATEMENT EXECUTE FUNCTION lockstep_t3_w2.guard_shadow();
ALTER TABLE lockstep_t3_v2.p0 ENABLE ALWAYS TRIGGER lockstep_t3_w2_guard;
CREATE TRIGGER lockstep_t3_w2_guard BEFORE INSERT OR DELETE OR UPDATE OR TRUNCATE ON lockstep_t3_v2.p1 FOR EACH STATEMENT EXECUTE FUNCTION lockstep_t3_w2.guard_shadow();
ALTER TABLE lockstep_t3_v2.p1 ENABLE ALWAYS TRIGGER lockstep_t3_w2_guard;
CREATE TRIGGER lockstep_t3_w2_guard BEFORE INSERT OR DELETE OR UPDATE OR TRUNCATE ON lockstep_t3_v2.p2 FOR EACH STATEMENT EXECUTE FUNCTION lockstep_t3_w2.guard_shadow();
ALTER TABLE lockstep_t3_v2.p2 ENABLE ALWAYS TRIGGER lockstep_t3_w2_guard;
CREATE TRIGGER lockstep_t3_w2_guard BEFORE INSERT OR DELETE OR UPDATE OR TRUNCATE ON lockstep_t3_v2.t FOR EACH STATEMENT EXECUTE FUNCTION lockstep_t3_w2.guard_shadow();
ALTER TABLE lockstep_t3_v2.t ENABLE ALWAYS TRIGGER lockstep_t3_w2_guard;
GRANT USAGE ON SCHEMA lockstep_t3_v2 TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t3_v2.t TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t3_v2.p0 TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t3_v2.p1 TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t3_v2.p2 TO lockstep_app;
GRANT SELECT ON SEQUENCE lockstep_t3_w2.watermark_${p0} TO PUBLIC;
GRANT SELECT ON SEQUENCE lockstep_t3_w2.watermark_${p1} TO PUBLIC;
GRANT SELECT ON SEQUENCE lockstep_t3_w2.watermark_${p2} TO PUBLIC;
-- The signatures of the guards contain transaction ids and file numbers, which no dump preserves either.
CREATE FUNCTION pg_temp.compute_signature(table_name text) RETURNS text LANGUAGE sql AS $$
  SELECT concat_ws(' ', t.xmin, (SELECT xmin FROM pg_proc WHERE oid = tgfoid), relfilenode, relnatts,
    (SELECT xmin FROM pg_inherits WHERE inhrelid = tgrelid), '{day,id,v,n,weight}')
  FROM pg_trigger t JOIN pg_class c ON c.oid = tgrelid
  WHERE tgrelid = ('lockstep_t3_v2.' || table_name)::regclass AND tgname = 'lockstep_t3_w2_guard' $$;
UPDATE lockstep_t3_w2.change SET shadow_signature = pg_temp.compute_signature('t');
UPDATE lockstep_t3_w2.partitions SET shadow_signature = pg_temp.compute_signature(name);
