-- A stored fingerprint is the version 3 UUID of a text that contains oids and the column
-- options that the server sets itself. No dump preserves those.
CREATE FUNCTION pg_temp.compute_fingerprint(relation regclass, template text) RETURNS text LANGUAGE sql AS $$
  SELECT encode(set_byte(set_byte(hash, 6, get_byte(hash, 6) & 15 | 48), 8, get_byte(hash, 8) & 63 | 128), 'hex')::uuid::text
  FROM decode(md5(format(template, relation::oid, ARRAY(SELECT oid FROM pg_attrdef WHERE adrelid = relation),
    (SELECT string_agg(format('ALTER TABLE ONLY %s ALTER %I SET (%s);', replace(relation::text, '.', '_v2.'), attname, attoptions[1]), '' ORDER BY attname)
     FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND attoptions IS NOT NULL))), 'hex') hash $$;
CREATE SCHEMA lockstep_t1_v2;
CREATE SCHEMA lockstep_t1_w2;
CREATE FUNCTION lockstep_t1_w2.capture_${p0}() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$BEGIN
  IF TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN
    INSERT INTO "lockstep_t1_w2"."log_${p0}" VALUES (NEW."day", NEW."id", 1, NEW.ctid);
  ELSIF TG_OP OPERATOR(pg_catalog.=) 'DELETE' THEN
    INSERT INTO "lockstep_t1_w2"."log_${p0}" VALUES (OLD."day", OLD."id", -1, NULL);
  ELSIF TG_OP OPERATOR(pg_catalog.=) 'TRUNCATE' THEN
    RAISE EXCEPTION 'cannot truncate "%" during a schema change', TG_TABLE_NAME USING ERRCODE = '55006';
  ELSIF pg_catalog.record_image_eq(ROW(OLD."day", OLD."id"), ROW(NEW."day", NEW."id")) THEN
    INSERT INTO "lockstep_t1_w2"."log_${p0}" VALUES (OLD."day", OLD."id", 0, NEW.ctid);
  ELSE
    INSERT INTO "lockstep_t1_w2"."log_${p0}" VALUES (OLD."day", OLD."id", -1, NULL), (NEW."day", NEW."id", 1, NEW.ctid);
  END IF;
  RETURN NULL;
END
$$;
CREATE FUNCTION lockstep_t1_w2.capture_${p1}() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$BEGIN
  IF TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN
    INSERT INTO "lockstep_t1_w2"."log_${p1}" VALUES (NEW."day", NEW."id", 1, NEW.ctid);
  ELSIF TG_OP OPERATOR(pg_catalog.=) 'DELETE' THEN
    INSERT INTO "lockstep_t1_w2"."log_${p1}" VALUES (OLD."day", OLD."id", -1, NULL);
  ELSIF TG_OP OPERATOR(pg_catalog.=) 'TRUNCATE' THEN
    RAISE EXCEPTION 'cannot truncate "%" during a schema change', TG_TABLE_NAME USING ERRCODE = '55006';
  ELSIF pg_catalog.record_image_eq(ROW(OLD."day", OLD."id"), ROW(NEW."day", NEW."id")) THEN
    INSERT INTO "lockstep_t1_w2"."log_${p1}" VALUES (OLD."day", OLD."id", 0, NEW.ctid);
  ELSE
    INSERT INTO "lockstep_t1_w2"."log_${p1}" VALUES (OLD."day", OLD."id", -1, NULL), (NEW."day", NEW."id", 1, NEW.ctid);
  END IF;
  RETURN NULL;
END
$$;
CREATE FUNCTION lockstep_t1_w2.capture_${p2}() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$BEGIN
  IF TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN
    INSERT INTO "lockstep_t1_w2"."log_${p2}" VALUES (NEW."day", NEW."id", 1, NEW.ctid);
  ELSIF TG_OP OPERATOR(pg_catalog.=) 'DELETE' THEN
    INSERT INTO "lockstep_t1_w2"."log_${p2}" VALUES (OLD."day", OLD."id", -1, NULL);
  ELSIF TG_OP OPERATOR(pg_catalog.=) 'TRUNCATE' THEN
    RAISE EXCEPTION 'cannot truncate "%" during a schema change', TG_TABLE_NAME USING ERRCODE = '55006';
  ELSIF pg_catalog.record_image_eq(ROW(OLD."day", OLD."id"), ROW(NEW."day", NEW."id")) THEN
    INSERT INTO "lockstep_t1_w2"."log_${p2}" VALUES (OLD."day", OLD."id", 0, NEW.ctid);
  ELSE
    INSERT INTO "lockstep_t1_w2"."log_${p2}" VALUES (OLD."day", OLD."id", -1, NULL), (NEW."day", NEW."id", 1, NEW.ctid);
  END IF;
  RETURN NULL;
END
$$;
CREATE TABLE lockstep_t1_v2.t (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0,
    weight integer DEFAULT 7
)
PARTITION BY RANGE (day);
CREATE TABLE lockstep_t1_v2.p0 (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0,
    weight integer DEFAULT 7
);
CREATE TABLE lockstep_t1_v2.p1 (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0,
    weight integer DEFAULT 7
);
CREATE TABLE lockstep_t1_v2.p2 (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0,
    weight integer DEFAULT 7
);
CREATE TABLE lockstep_t1_w2.change (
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
    requires_locator_index boolean
);
CREATE TABLE lockstep_t1_w2.chunks (
    blocks int8range
);
CREATE TABLE lockstep_t1_w2.log_${p0} (
    day integer,
    id integer,
    lockstep_row_count_delta integer,
    lockstep_row_location tid
)
WITH (autovacuum_enabled='false');
CREATE TABLE lockstep_t1_w2.log_${p1} (
    day integer,
    id integer,
    lockstep_row_count_delta integer,
    lockstep_row_location tid
)
WITH (autovacuum_enabled='false');
CREATE TABLE lockstep_t1_w2.log_${p2} (
    day integer,
    id integer,
    lockstep_row_count_delta integer,
    lockstep_row_location tid
)
WITH (autovacuum_enabled='false');
CREATE TABLE lockstep_t1_w2.partitions (
    partition_oid bigint,
    name text,
    fingerprint text,
    phase text,
    block_count bigint,
    row_count bigint,
    index_statements text[],
    attach_statements text[]
);
ALTER TABLE ONLY lockstep_t1_v2.t ATTACH PARTITION lockstep_t1_v2.p0 FOR VALUES FROM (0) TO (1);
ALTER TABLE ONLY lockstep_t1_v2.t ATTACH PARTITION lockstep_t1_v2.p1 FOR VALUES FROM (1) TO (2);
ALTER TABLE ONLY lockstep_t1_v2.t ATTACH PARTITION lockstep_t1_v2.p2 FOR VALUES FROM (2) TO (3);
INSERT INTO lockstep_t1_v2.p0 VALUES
	(0, 3, '3', 0, 7),
	(0, 6, '6', 0, 7),
	(0, 9, '9', 0, 7);
INSERT INTO lockstep_t1_v2.p1 VALUES
	(1, 1, '1', 0, 7),
	(1, 4, '4', 0, 7),
	(1, 7, '7', 0, 7);
INSERT INTO lockstep_t1_v2.p2 VALUES
	(2, 2, '2', 0, 7),
	(2, 5, '5', 0, 7),
	(2, 8, '8', 0, 7);
INSERT INTO lockstep_t1_w2.change VALUES
	(1, 'BUILDING', pg_temp.compute_fingerprint('lockstep_t1.t', $$%s null
 PARTITION BY RANGE (day)
day 23 -1 0 t ,id 23 -1 0 t ,v 25 -1 100 f ,n 23 -1 0 f %s
GRANT INSERT ON lockstep_t1_v2.t TO lockstep_app;GRANT SELECT ON lockstep_t1_v2.t TO lockstep_app;GRANT UPDATE ON lockstep_t1_v2.t TO lockstep_app;GRANT DELETE ON lockstep_t1_v2.t TO lockstep_app;GRANT TRUNCATE ON lockstep_t1_v2.t TO lockstep_app
%sALTER TABLE "lockstep_t1_v2"."t" ADD CONSTRAINT "t_pkey" PRIMARY KEY (day, id)$$), '{}', '{day,id,v,n,weight}', 'SELECT "day" AS "day", "id" AS "id", "v" AS "v", "n" AS "n", (''7'')::integer AS "weight" FROM (SELECT "day", "id", "v", "n" FROM lockstep_source) AS "t"', '{day,id}', 'SELECT "day" AS "day", "id" AS "id" FROM (SELECT "day", "id" FROM lockstep_source) AS "t"', '{day,id,v,n,weight}', 'SELECT "day" AS "day", "id" AS "id", "v" AS "v", "n" AS "n", (''7'')::integer AS "weight" FROM (SELECT "day", "id", "v", "n" FROM lockstep_source) AS "t"', 'hashint8extended(hash_record_extended(ROW("day", "id", "v" COLLATE "C", "n", "weight"), 0), 0)', '{day,id}', '{day,id}', false);
INSERT INTO lockstep_t1_w2.log_${p0} VALUES
	(0, 12, 1, '(0,4)');
INSERT INTO lockstep_t1_w2.log_${p1} VALUES
	(1, 1, 0, '(0,4)');
INSERT INTO lockstep_t1_w2.log_${p2} VALUES
	(2, 2, -1, NULL);
INSERT INTO lockstep_t1_w2.partitions VALUES
	(${p0}, 'p0', pg_temp.compute_fingerprint('lockstep_t1.p0', $$%s FOR VALUES FROM (0) TO (1)
 USING heap
day 23 -1 0 t ,id 23 -1 0 t ,v 25 -1 100 f ,n 23 -1 0 f %s
GRANT INSERT ON lockstep_t1_v2.p0 TO lockstep_app;GRANT SELECT ON lockstep_t1_v2.p0 TO lockstep_app;GRANT UPDATE ON lockstep_t1_v2.p0 TO lockstep_app;GRANT DELETE ON lockstep_t1_v2.p0 TO lockstep_app;GRANT TRUNCATE ON lockstep_t1_v2.p0 TO lockstep_app
%sCREATE UNIQUE INDEX IF NOT EXISTS "p0_pkey" ON "lockstep_t1_v2"."p0" USING btree (day, id);ALTER TABLE "lockstep_t1_v2"."p0" ADD CONSTRAINT "p0_pkey" PRIMARY KEY USING INDEX "p0_pkey"$$), 'READY', 1, 3, '{}', '{}'),
	(${p1}, 'p1', pg_temp.compute_fingerprint('lockstep_t1.p1', $$%s FOR VALUES FROM (1) TO (2)
 USING heap
day 23 -1 0 t ,id 23 -1 0 t ,v 25 -1 100 f ,n 23 -1 0 f %s
GRANT INSERT ON lockstep_t1_v2.p1 TO lockstep_app;GRANT SELECT ON lockstep_t1_v2.p1 TO lockstep_app;GRANT UPDATE ON lockstep_t1_v2.p1 TO lockstep_app;GRANT DELETE ON lockstep_t1_v2.p1 TO lockstep_app;GRANT TRUNCATE ON lockstep_t1_v2.p1 TO lockstep_app
%sCREATE UNIQUE INDEX IF NOT EXISTS "p1_pkey" ON "lockstep_t1_v2"."p1" USING btree (day, id);ALTER TABLE "lockstep_t1_v2"."p1" ADD CONSTRAINT "p1_pkey" PRIMARY KEY USING INDEX "p1_pkey"$$), 'READY', 1, 3, '{}', '{}'),
	(${p2}, 'p2', pg_temp.compute_fingerprint('lockstep_t1.p2', $$%s FOR VALUES FROM (2) TO (3)
 USING heap
day 23 -1 0 t ,id 23 -1 0 t ,v 25 -1 100 f ,n 23 -1 0 f %s
GRANT INSERT ON lockstep_t1_v2.p2 TO lockstep_app;GRANT SELECT ON lockstep_t1_v2.p2 TO lockstep_app;GRANT UPDATE ON lockstep_t1_v2.p2 TO lockstep_app;GRANT DELETE ON lockstep_t1_v2.p2 TO lockstep_app;GRANT TRUNCATE ON lockstep_t1_v2.p2 TO lockstep_app
%sCREATE UNIQUE INDEX IF NOT EXISTS "p2_pkey" ON "lockstep_t1_v2"."p2" USING btree (day, id);ALTER TABLE "lockstep_t1_v2"."p2" ADD CONSTRAINT "p2_pkey" PRIMARY KEY USING INDEX "p2_pkey"$$), 'READY', 1, 3, '{}', '{}');
ALTER TABLE ONLY lockstep_t1_v2.t
    ADD CONSTRAINT t_pkey PRIMARY KEY (day, id);
ALTER TABLE ONLY lockstep_t1_v2.p0
    ADD CONSTRAINT p0_pkey PRIMARY KEY (day, id);
ALTER TABLE ONLY lockstep_t1_v2.p1
    ADD CONSTRAINT p1_pkey PRIMARY KEY (day, id);
ALTER TABLE ONLY lockstep_t1_v2.p2
    ADD CONSTRAINT p2_pkey PRIMARY KEY (day, id);
ALTER TABLE ONLY lockstep_t1_w2.chunks
    ADD CONSTRAINT chunks_blocks_excl EXCLUDE USING gist (blocks WITH &&);
ALTER INDEX lockstep_t1_v2.t_pkey ATTACH PARTITION lockstep_t1_v2.p0_pkey;
ALTER INDEX lockstep_t1_v2.t_pkey ATTACH PARTITION lockstep_t1_v2.p1_pkey;
ALTER INDEX lockstep_t1_v2.t_pkey ATTACH PARTITION lockstep_t1_v2.p2_pkey;
GRANT USAGE ON SCHEMA lockstep_t1_v2 TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t1_v2.t TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t1_v2.p0 TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t1_v2.p1 TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t1_v2.p2 TO lockstep_app;
CREATE TRIGGER lockstep_t1_w2_rows AFTER INSERT OR DELETE OR UPDATE ON lockstep_t1.p0 FOR EACH ROW EXECUTE FUNCTION lockstep_t1_w2.capture_${p0}();
ALTER TABLE lockstep_t1.p0 ENABLE ALWAYS TRIGGER lockstep_t1_w2_rows;
CREATE TRIGGER lockstep_t1_w2_truncate BEFORE TRUNCATE ON lockstep_t1.p0 FOR EACH STATEMENT EXECUTE FUNCTION lockstep_t1_w2.capture_${p0}();
ALTER TABLE lockstep_t1.p0 ENABLE ALWAYS TRIGGER lockstep_t1_w2_truncate;
CREATE TRIGGER lockstep_t1_w2_rows AFTER INSERT OR DELETE OR UPDATE ON lockstep_t1.p1 FOR EACH ROW EXECUTE FUNCTION lockstep_t1_w2.capture_${p1}();
ALTER TABLE lockstep_t1.p1 ENABLE ALWAYS TRIGGER lockstep_t1_w2_rows;
CREATE TRIGGER lockstep_t1_w2_truncate BEFORE TRUNCATE ON lockstep_t1.p1 FOR EACH STATEMENT EXECUTE FUNCTION lockstep_t1_w2.capture_${p1}();
ALTER TABLE lockstep_t1.p1 ENABLE ALWAYS TRIGGER lockstep_t1_w2_truncate;
CREATE TRIGGER lockstep_t1_w2_rows AFTER INSERT OR DELETE OR UPDATE ON lockstep_t1.p2 FOR EACH ROW EXECUTE FUNCTION lockstep_t1_w2.capture_${p2}();
ALTER TABLE lockstep_t1.p2 ENABLE ALWAYS TRIGGER lockstep_t1_w2_rows;
CREATE TRIGGER lockstep_t1_w2_truncate BEFORE TRUNCATE ON lockstep_t1.p2 FOR EACH STATEMENT EXECUTE FUNCTION lockstep_t1_w2.capture_${p2}();
ALTER TABLE lockstep_t1.p2 ENABLE ALWAYS TRIGGER lockstep_t1_w2_truncate;
