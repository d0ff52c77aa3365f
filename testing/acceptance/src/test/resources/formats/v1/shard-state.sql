CREATE SCHEMA lockstep;
CREATE SCHEMA lockstep_transaction;
CREATE FUNCTION lockstep_transaction.record_commit_v1(token text) RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  BEGIN
    INSERT INTO lockstep_transaction.decision_v1
    VALUES (encode(sha256(convert_to(token, 'UTF8')), 'hex'), true);
  END $$;
CREATE TABLE lockstep.change_state (
    change_id text NOT NULL,
    phase text NOT NULL,
    marked boolean NOT NULL,
    record json NOT NULL
);
CREATE TABLE lockstep.managed_partition (
    partition_id bigint NOT NULL,
    table_id bigint NOT NULL,
    partition_name text NOT NULL
);
CREATE TABLE lockstep.managed_table (
    table_id bigint NOT NULL,
    table_name text NOT NULL,
    schema_version bigint NOT NULL,
    adopted_namespace text
);
CREATE TABLE lockstep.shard_state (
    format_version integer NOT NULL,
    epoch bigint DEFAULT 0 NOT NULL,
    catalog_version bigint DEFAULT 0 NOT NULL,
    minimum_catalog_version bigint DEFAULT 0 NOT NULL,
    catalog json DEFAULT '{"version": 0, "tables": []}'::json NOT NULL
);
CREATE TABLE lockstep.step_audit (
    sequence_number bigint NOT NULL,
    recorded_at timestamp with time zone DEFAULT clock_timestamp() NOT NULL,
    change_id text,
    step text NOT NULL,
    step_epoch bigint,
    stored_epoch bigint NOT NULL,
    applied boolean NOT NULL,
    rejection text
);
ALTER TABLE lockstep.step_audit ALTER COLUMN sequence_number ADD GENERATED ALWAYS AS IDENTITY (
    SEQUENCE NAME lockstep.step_audit_sequence_number_seq
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1
);
CREATE TABLE lockstep_transaction.decision_v1 (
    token_hash text NOT NULL,
    committed boolean NOT NULL
);
INSERT INTO lockstep.change_state VALUES ('committed', 'COMMITTED', false, '{"changeId":"committed","intent":{"changeId":"committed","shardId":0,"tableId":1,"tableName":"events","sourceVersion":1,"targetVersion":2,"plan":{"statements":["ALTER TABLE events ADD weight int DEFAULT 7","CREATE INDEX events_note ON events (note)"],"settings":{"array_nulls":"on","default_text_search_config":"pg_catalog.english","transform_null_equals":"off","xmlbinary":"base64","bytea_output":"hex","datestyle":"ISO, MDY","timezone":"UTC","lc_monetary":"C","xmloption":"content","extra_float_digits":"1","lc_time":"C","intervalstyle":"postgres","search_path":"public, \"lockstep_t1\", pg_temp","lc_numeric":"C"},"strategy":"COPY","strategyReason":"copy-and-swap was requested","constants":{"default:0:weight":"''7''"},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"id","type":"bigint","notNull":true,"defaultExpression":"nextval(''events_id_seq''::regclass)","generated":false},{"name":"note","type":"text","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":"7","generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day, id)"},{"name":"events_note","definition":"CREATE INDEX \"events_note\" ON \"events\" USING btree (note)"}]}},"partitions":[{"partitionId":2,"name":"events_0","lowerBound":0,"upperBound":1,"shardId":0}]},"controls":{"paused":false,"maxRowsPerSecond":0,"postponed":false},"phase":"APPLYING","decision":{"outcome":"COMMIT","reason":null,"epoch":1,"timestampMillis":1799423109976}}');
INSERT INTO lockstep.change_state VALUES ('aborted', 'ABORTED', false, '{"changeId":"aborted","intent":{"changeId":"aborted","shardId":0,"tableId":1,"tableName":"events","sourceVersion":2,"targetVersion":3,"plan":{"statements":["ALTER TABLE events ALTER note TYPE int USING note::int"],"settings":{"array_nulls":"on","default_text_search_config":"pg_catalog.english","transform_null_equals":"off","xmlbinary":"base64","bytea_output":"hex","datestyle":"ISO, MDY","timezone":"UTC","lc_monetary":"C","xmloption":"content","extra_float_digits":"1","lc_time":"C","intervalstyle":"postgres","search_path":"public, \"lockstep_t1\", pg_temp","lc_numeric":"C"},"strategy":"COPY","strategyReason":"the change rewrites every row","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"id","type":"bigint","notNull":true,"defaultExpression":"nextval(''events_id_seq''::regclass)","generated":false},{"name":"note","type":"integer","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":"7","generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day, id)"},{"name":"events_note","definition":"CREATE INDEX \"events_note\" ON \"events\" USING btree (note)"}]}},"partitions":[{"partitionId":2,"name":"events_0","lowerBound":0,"upperBound":1,"shardId":0}]},"controls":{"paused":false,"maxRowsPerSecond":0,"postponed":false},"phase":"APPLYING","decision":{"outcome":"ABORT","reason":"shard 1: partition events_1: row (day, id)=(1, 2): invalid input syntax for type integer: \"b\" (SQLSTATE 22P02)","epoch":1,"timestampMillis":1799423114072}}');
INSERT INTO lockstep.change_state VALUES ('unvalidated', 'COMMITTED', false, '{"changeId":"unvalidated","intent":{"changeId":"unvalidated","shardId":0,"tableId":1,"tableName":"events","sourceVersion":2,"targetVersion":4,"plan":{"statements":["ALTER TABLE events ADD CONSTRAINT heavy CHECK (weight > 7) NOT VALID"],"settings":{"array_nulls":"on","default_text_search_config":"pg_catalog.english","transform_null_equals":"off","xmlbinary":"base64","bytea_output":"hex","datestyle":"ISO, MDY","timezone":"UTC","lc_monetary":"C","xmloption":"content","extra_float_digits":"1","lc_time":"C","intervalstyle":"postgres","search_path":"public, \"lockstep_t1\", pg_temp","lc_numeric":"C"},"strategy":"IN_PLACE","strategyReason":"no row is rewritten or validated","constants":{"copy-fallback":"true"},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"id","type":"bigint","notNull":true,"defaultExpression":"nextval(''events_id_seq''::regclass)","generated":false},{"name":"note","type":"text","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":"7","generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day, id)"},{"name":"events_note","definition":"CREATE INDEX \"events_note\" ON \"events\" USING btree (note)"}]}},"partitions":[{"partitionId":2,"name":"events_0","lowerBound":0,"upperBound":1,"shardId":0}]},"controls":{"paused":false,"maxRowsPerSecond":0,"postponed":false},"phase":"APPLYING","decision":{"outcome":"COMMIT","reason":null,"epoch":1,"timestampMillis":1799423118011}}');
INSERT INTO lockstep.change_state VALUES ('running', 'COPYING', true, '{"changeId":"running","intent":{"changeId":"running","shardId":0,"tableId":1,"tableName":"events","sourceVersion":4,"targetVersion":5,"plan":{"statements":["ALTER TABLE events ADD doubled bigint GENERATED ALWAYS AS (2*id) STORED"],"settings":{"array_nulls":"on","default_text_search_config":"pg_catalog.english","transform_null_equals":"off","xmlbinary":"base64","bytea_output":"hex","datestyle":"ISO, MDY","timezone":"UTC","lc_monetary":"C","xmloption":"content","extra_float_digits":"1","lc_time":"C","intervalstyle":"postgres","search_path":"public, \"lockstep_t1\", pg_temp","lc_numeric":"C"},"strategy":"COPY","strategyReason":"copy-and-swap was requested","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"id","type":"bigint","notNull":true,"defaultExpression":"nextval(''events_id_seq''::regclass)","generated":false},{"name":"note","type":"text","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":"7","generated":false},{"name":"doubled","type":"bigint","notNull":false,"defaultExpression":"(2 * id)","generated":true}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day, id)"},{"name":"events_note","definition":"CREATE INDEX \"events_note\" ON \"events\" USING btree (note)"}]}},"partitions":[{"partitionId":2,"name":"events_0","lowerBound":0,"upperBound":1,"shardId":0}]},"controls":{"paused":false,"maxRowsPerSecond":0,"postponed":true},"phase":"COPYING","decision":null}');
INSERT INTO lockstep.managed_partition VALUES (2, 1, 'events_0');
INSERT INTO lockstep.managed_table VALUES (1, 'events', 4, NULL);
INSERT INTO lockstep.shard_state VALUES (1, 1, 5, 1, '{"version":5,"tables":[{"tableId":1,"definition":{"name":"events","createStatement":"CREATE TABLE events (day int, id bigserial, note text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);","settings":{"array_nulls":"on","default_text_search_config":"pg_catalog.english","transform_null_equals":"off","xmlbinary":"base64","bytea_output":"hex","datestyle":"ISO, MDY","timezone":"UTC","lc_monetary":"C","xmloption":"content","extra_float_digits":"1","lc_time":"C","intervalstyle":"postgres","search_path":"public, \"public\", pg_temp","lc_numeric":"C"},"keyColumn":"day","keyType":"INTEGER","adoptedNamespace":null},"schemaVersion":4,"schema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"id","type":"bigint","notNull":true,"defaultExpression":"nextval(''events_id_seq''::regclass)","generated":false},{"name":"note","type":"text","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":"7","generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day, id)"},{"name":"events_note","definition":"CREATE INDEX \"events_note\" ON \"events\" USING btree (note)"}]},"history":[{"schemaVersion":2,"changeId":"committed","plan":{"statements":["ALTER TABLE events ADD weight int DEFAULT 7","CREATE INDEX events_note ON events (note)"],"settings":{"array_nulls":"on","default_text_search_config":"pg_catalog.english","transform_null_equals":"off","xmlbinary":"base64","bytea_output":"hex","datestyle":"ISO, MDY","timezone":"UTC","lc_monetary":"C","xmloption":"content","extra_float_digits":"1","lc_time":"C","intervalstyle":"postgres","search_path":"public, \"lockstep_t1\", pg_temp","lc_numeric":"C"},"strategy":"COPY","strategyReason":"copy-and-swap was requested","constants":{"default:0:weight":"''7''"},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"id","type":"bigint","notNull":true,"defaultExpression":"nextval(''events_id_seq''::regclass)","generated":false},{"name":"note","type":"text","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":"7","generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day, id)"},{"name":"events_note","definition":"CREATE INDEX \"events_note\" ON \"events\" USING btree (note)"}]}}},{"schemaVersion":4,"changeId":"unvalidated","plan":{"statements":["ALTER TABLE events ADD CONSTRAINT heavy CHECK (weight > 7) NOT VALID"],"settings":{"array_nulls":"on","default_text_search_config":"pg_catalog.english","transform_null_equals":"off","xmlbinary":"base64","bytea_output":"hex","datestyle":"ISO, MDY","timezone":"UTC","lc_monetary":"C","xmloption":"content","extra_float_digits":"1","lc_time":"C","intervalstyle":"postgres","search_path":"public, \"lockstep_t1\", pg_temp","lc_numeric":"C"},"strategy":"IN_PLACE","strategyReason":"no row is rewritten or validated","constants":{"copy-fallback":"true"},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"id","type":"bigint","notNull":true,"defaultExpression":"nextval(''events_id_seq''::regclass)","generated":false},{"name":"note","type":"text","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":"7","generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day, id)"},{"name":"events_note","definition":"CREATE INDEX \"events_note\" ON \"events\" USING btree (note)"}]}}}],"partitions":[{"partitionId":2,"name":"events_0","lowerBound":0,"upperBound":1,"shardId":0}]}]}');
INSERT INTO lockstep.step_audit OVERRIDING SYSTEM VALUE VALUES (1, '2027-01-08 15:45:01.349123+00', NULL, 'Fence', 1, 0, true, NULL);
INSERT INTO lockstep.step_audit OVERRIDING SYSTEM VALUE VALUES (2, '2027-01-08 15:45:09.46775+00', 'committed', 'Begin', 1, 1, true, NULL);
INSERT INTO lockstep.step_audit OVERRIDING SYSTEM VALUE VALUES (3, '2027-01-08 15:45:09.886231+00', 'committed', 'Prepare', 1, 1, true, NULL);
INSERT INTO lockstep.step_audit OVERRIDING SYSTEM VALUE VALUES (4, '2027-01-08 15:45:10.053829+00', 'committed', 'Commit', 1, 1, true, NULL);
INSERT INTO lockstep.step_audit OVERRIDING SYSTEM VALUE VALUES (5, '2027-01-08 15:45:13.823903+00', 'aborted', 'Begin', 1, 1, true, NULL);
INSERT INTO lockstep.step_audit OVERRIDING SYSTEM VALUE VALUES (6, '2027-01-08 15:45:14.119073+00', 'aborted', 'Abort', 1, 1, true, NULL);
INSERT INTO lockstep.step_audit OVERRIDING SYSTEM VALUE VALUES (7, '2027-01-08 15:45:17.735731+00', 'unvalidated', 'Begin', 1, 1, true, NULL);
INSERT INTO lockstep.step_audit OVERRIDING SYSTEM VALUE VALUES (8, '2027-01-08 15:45:17.959649+00', 'unvalidated', 'Prepare', 1, 1, true, NULL);
INSERT INTO lockstep.step_audit OVERRIDING SYSTEM VALUE VALUES (9, '2027-01-08 15:45:18.072575+00', 'unvalidated', 'Commit', 1, 1, true, NULL);
INSERT INTO lockstep.step_audit OVERRIDING SYSTEM VALUE VALUES (10, '2027-01-08 15:45:24.561836+00', 'running', 'Begin', 1, 1, true, NULL);
SELECT pg_catalog.setval('lockstep.step_audit_sequence_number_seq', 10, true);
ALTER TABLE ONLY lockstep.change_state
    ADD CONSTRAINT change_state_pkey PRIMARY KEY (change_id);
ALTER TABLE ONLY lockstep.managed_partition
    ADD CONSTRAINT managed_partition_pkey PRIMARY KEY (partition_id);
ALTER TABLE ONLY lockstep.managed_table
    ADD CONSTRAINT managed_table_pkey PRIMARY KEY (table_id);
ALTER TABLE ONLY lockstep.shard_state
    ADD CONSTRAINT shard_state_pkey PRIMARY KEY (format_version);
ALTER TABLE ONLY lockstep_transaction.decision_v1
    ADD CONSTRAINT decision_v1_pkey PRIMARY KEY (token_hash);
ALTER TABLE ONLY lockstep.managed_partition
    ADD CONSTRAINT managed_partition_table_id_fkey FOREIGN KEY (table_id) REFERENCES lockstep.managed_table(table_id) ON DELETE CASCADE;
GRANT USAGE ON SCHEMA lockstep_transaction TO PUBLIC;
