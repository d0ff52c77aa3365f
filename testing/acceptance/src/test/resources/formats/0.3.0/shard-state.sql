CREATE SCHEMA lockstep;
CREATE SCHEMA lockstep_transaction;
CREATE FUNCTION lockstep.refuse_closed_write_v1() RETURNS trigger
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  IF TG_TABLE_SCHEMA = TG_ARGV[0] THEN
    RAISE object_not_in_prerequisite_state USING
      MESSAGE = format('cannot write to partition "%s": it has expired, and is being archived', TG_TABLE_NAME);
  END IF;
  RETURN NULL;
END $$;
CREATE FUNCTION lockstep_transaction.record_commit_v1(token text) RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  BEGIN
    INSERT INTO lockstep_transaction.decision_v1
    VALUES (encode(sha256(convert_to(token, 'UTF8')), 'hex'), true);
  END $$;
CREATE FUNCTION lockstep_transaction.record_receipt_v1(bigint, bigint, bigint[], bytea) RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    INSERT INTO lockstep_transaction.receipt_v1 VALUES ($1, $2, false, $3, $4);
    IF $3 IS NOT NULL THEN
      IF EXISTS (SELECT FROM lockstep_transaction.link_fence_v1 WHERE link_id = ANY ($3)) THEN
        RAISE serialization_failure USING MESSAGE = 'a gateway has abandoned a write of this batch';
      END IF;
    END IF;
  END IF;
END $_$;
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
CREATE TABLE lockstep_transaction.link_fence_v1 (
    link_id bigint NOT NULL,
    created_at bigint NOT NULL
);
CREATE TABLE lockstep_transaction.receipt_horizon_v1 (
    sent_at bigint NOT NULL
);
CREATE TABLE lockstep_transaction.receipt_v1 (
    sent_at bigint NOT NULL,
    id bigint NOT NULL,
    is_fence boolean DEFAULT false NOT NULL,
    link_ids bigint[],
    replies bytea
)
WITH (toast_tuple_target='8160', vacuum_truncate='false');
INSERT INTO lockstep.change_state VALUES
	('d77492fc-61f4-41cb-bec9-19ec82cb68c4', 'COMMITTED', false, '{"changeId":"d77492fc-61f4-41cb-bec9-19ec82cb68c4","intent":{"changeId":"d77492fc-61f4-41cb-bec9-19ec82cb68c4","shardId":0,"tableId":1,"tableName":"events","sourceVersion":1,"targetVersion":2,"plan":{"statements":["ALTER TABLE events ADD weight int"],"settings":{"search_path":"public, \"lockstep_t1\", pg_temp","intervalstyle":"postgres","lc_time":"C","extra_float_digits":"1","xmloption":"content","lc_monetary":"C","timezone":"UTC","datestyle":"ISO, MDY","bytea_output":"hex","xmlbinary":"base64","transform_null_equals":"off","default_text_search_config":"pg_catalog.english","array_nulls":"on","lc_numeric":"C"},"strategy":"IN_PLACE","strategyReason":"no row is rewritten","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"note","type":"text","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day)"}],"hasTriggers":false},"moves":[],"shardPlans":[],"waitsOnInvalidRow":false,"group":{"changeIds":["d77492fc-61f4-41cb-bec9-19ec82cb68c4","d77492fc-61f4-41cb-bec9-19ec82cb68c4#2"],"statements":["ALTER TABLE events ADD weight int","ALTER TABLE visits ADD weight int"],"catalogEdit":{"creations":[{"tableId":4,"partitions":[{"partitionId":0,"name":"visits_2","lowerBound":2,"upperBound":3,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false}]}],"drops":[]}},"moveRevision":0,"retention":null,"reversal":null,"repack":null},"partitions":[{"partitionId":2,"name":"events_0","lowerBound":0,"upperBound":1,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false}]},"controls":{"paused":false,"maxRowsPerSecond":0,"postponed":false,"latencyBudget":null,"window":null},"phase":"APPLYING","decision":{"outcome":"COMMIT","reason":null,"epoch":1,"timestampMillis":1799616568977},"voteAttempt":0,"handoffOpen":false}'),
	('d77492fc-61f4-41cb-bec9-19ec82cb68c4#2', 'COMMITTED', false, '{"changeId":"d77492fc-61f4-41cb-bec9-19ec82cb68c4#2","intent":{"changeId":"d77492fc-61f4-41cb-bec9-19ec82cb68c4#2","shardId":0,"tableId":4,"tableName":"visits","sourceVersion":1,"targetVersion":3,"plan":{"statements":["ALTER TABLE visits ADD weight int"],"settings":{"search_path":"public, \"lockstep_t4\", pg_temp","intervalstyle":"postgres","lc_time":"C","extra_float_digits":"1","xmloption":"content","lc_monetary":"C","timezone":"UTC","datestyle":"ISO, MDY","bytea_output":"hex","xmlbinary":"base64","transform_null_equals":"off","default_text_search_config":"pg_catalog.english","array_nulls":"on","lc_numeric":"C"},"strategy":"IN_PLACE","strategyReason":"no row is rewritten","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"visits_pkey","definition":"CREATE UNIQUE INDEX \"visits_pkey\" ON \"visits\" USING btree (day)"}],"hasTriggers":false},"moves":[],"shardPlans":[],"waitsOnInvalidRow":false,"group":{"changeIds":["d77492fc-61f4-41cb-bec9-19ec82cb68c4","d77492fc-61f4-41cb-bec9-19ec82cb68c4#2"],"statements":[],"catalogEdit":null},"moveRevision":0,"retention":null,"reversal":null,"repack":null},"partitions":[{"partitionId":7,"name":"visits_2","lowerBound":2,"upperBound":3,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false}]},"controls":{"paused":false,"maxRowsPerSecond":0,"postponed":false,"latencyBudget":null,"window":null},"phase":"APPLYING","decision":{"outcome":"COMMIT","reason":null,"epoch":1,"timestampMillis":1799616568977},"voteAttempt":0,"handoffOpen":false}'),
	('repacked', 'COMMITTED', false, '{"changeId":"repacked","intent":{"changeId":"repacked","shardId":0,"tableId":1,"tableName":"events","sourceVersion":2,"targetVersion":4,"plan":{"statements":["REPACK events"],"settings":{"timezone":"UTC"},"strategy":"COPY","strategyReason":"each partition is copied","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"note","type":"text","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day)"}],"hasTriggers":false},"moves":[],"shardPlans":[],"waitsOnInvalidRow":false,"group":null,"moveRevision":0,"retention":null,"reversal":null,"repack":{"partitionNames":[]}},"partitions":[{"partitionId":8,"name":"events_p2","lowerBound":2,"upperBound":3,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false}]},"controls":{"paused":false,"maxRowsPerSecond":0,"postponed":false,"latencyBudget":null,"window":null},"phase":"APPLYING","decision":{"outcome":"COMMIT","reason":null,"epoch":1,"timestampMillis":1799616591741},"voteAttempt":0,"handoffOpen":false}'),
	('retained', 'COMMITTED', false, '{"changeId":"retained","intent":{"changeId":"retained","shardId":0,"tableId":1,"tableName":"events","sourceVersion":5,"targetVersion":6,"plan":{"statements":["ALTER TABLE events DROP note"],"settings":{"search_path":"public, \"lockstep_t1\", pg_temp","intervalstyle":"postgres","lc_time":"C","extra_float_digits":"1","xmloption":"content","lc_monetary":"C","timezone":"UTC","datestyle":"ISO, MDY","bytea_output":"hex","xmlbinary":"base64","transform_null_equals":"off","default_text_search_config":"pg_catalog.english","array_nulls":"on","lc_numeric":"C"},"strategy":"IN_PLACE","strategyReason":"no row is rewritten","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day)"}],"hasTriggers":false},"moves":[],"shardPlans":[],"waitsOnInvalidRow":false,"group":null,"moveRevision":0,"retention":{"durationMillis":28800000000,"reversePlan":{"statements":["ALTER TABLE \"events\" DROP CONSTRAINT IF EXISTS lockstep_no_constraint"],"settings":{"search_path":"public, \"lockstep_t1\", pg_temp","intervalstyle":"postgres","lc_time":"C","extra_float_digits":"1","xmloption":"content","lc_monetary":"C","timezone":"UTC","datestyle":"ISO, MDY","bytea_output":"hex","xmlbinary":"base64","transform_null_equals":"off","default_text_search_config":"pg_catalog.english","array_nulls":"on","lc_numeric":"C"},"strategy":"IN_PLACE","strategyReason":"DDL alone restores the table","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"note","type":"text","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day)"}],"hasTriggers":false},"moves":[],"shardPlans":[],"waitsOnInvalidRow":false,"group":null,"moveRevision":0,"retention":null,"reversal":null,"repack":null},"addedColumns":[],"hiddenObjects":{"columns":["note"],"indexes":[]},"reverseVersion":7},"reversal":null,"repack":null},"partitions":[{"partitionId":9,"name":"events_1","lowerBound":1,"upperBound":2,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false},{"partitionId":8,"name":"events_p2","lowerBound":2,"upperBound":3,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false}]},"controls":{"paused":false,"maxRowsPerSecond":0,"postponed":false,"latencyBudget":null,"window":null},"phase":"APPLYING","decision":{"outcome":"COMMIT","reason":null,"epoch":1,"timestampMillis":1799616605293},"voteAttempt":0,"handoffOpen":false}'),
	('moved', 'COMMITTED', false, '{"changeId":"moved","intent":{"changeId":"moved","shardId":0,"tableId":1,"tableName":"events","sourceVersion":2,"targetVersion":5,"plan":{"statements":[],"settings":{"timezone":"UTC"},"strategy":"COPY","strategyReason":"only the partition is copied","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"note","type":"text","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day)"}],"hasTriggers":false},"moves":[{"partition":{"partitionId":3,"name":"events_1","lowerBound":1,"upperBound":2,"shardId":1,"discreteBound":null,"parent":null,"foundOnServer":false},"keyType":"INTEGER","indexNames":{"events_pkey":"events_1_pkey"},"targetShardId":0,"newPartitionId":9,"cancelled":false,"columnSettings":[],"reason":null}],"shardPlans":[],"waitsOnInvalidRow":false,"group":null,"moveRevision":0,"retention":null,"reversal":null,"repack":null},"partitions":[{"partitionId":9,"name":"events_1","lowerBound":1,"upperBound":2,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false},{"partitionId":8,"name":"events_p2","lowerBound":2,"upperBound":3,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false}]},"controls":{"paused":false,"maxRowsPerSecond":0,"postponed":false,"latencyBudget":null,"window":null},"phase":"APPLYING","decision":{"outcome":"COMMIT","reason":null,"epoch":1,"timestampMillis":1799616599911},"voteAttempt":0,"handoffOpen":false}'),
	('retained.revert', 'COPYING', true, '{"changeId":"retained.revert","intent":{"changeId":"retained.revert","shardId":0,"tableId":1,"tableName":"events","sourceVersion":6,"targetVersion":7,"plan":{"statements":["ALTER TABLE \"events\" DROP CONSTRAINT IF EXISTS lockstep_no_constraint"],"settings":{"search_path":"public, \"lockstep_t1\", pg_temp","intervalstyle":"postgres","lc_time":"C","extra_float_digits":"1","xmloption":"content","lc_monetary":"C","timezone":"UTC","datestyle":"ISO, MDY","bytea_output":"hex","xmlbinary":"base64","transform_null_equals":"off","default_text_search_config":"pg_catalog.english","array_nulls":"on","lc_numeric":"C"},"strategy":"IN_PLACE","strategyReason":"DDL alone restores the table","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"note","type":"text","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day)"}],"hasTriggers":false},"moves":[],"shardPlans":[],"waitsOnInvalidRow":false,"group":null,"moveRevision":0,"retention":null,"reversal":{"retainedChangeId":"retained","retainedPlan":{"statements":["ALTER TABLE events DROP note"],"settings":{"search_path":"public, \"lockstep_t1\", pg_temp","intervalstyle":"postgres","lc_time":"C","extra_float_digits":"1","xmloption":"content","lc_monetary":"C","timezone":"UTC","datestyle":"ISO, MDY","bytea_output":"hex","xmlbinary":"base64","transform_null_equals":"off","default_text_search_config":"pg_catalog.english","array_nulls":"on","lc_numeric":"C"},"strategy":"IN_PLACE","strategyReason":"no row is rewritten","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day)"}],"hasTriggers":false},"moves":[],"shardPlans":[],"waitsOnInvalidRow":false,"group":null,"moveRevision":0,"retention":null,"reversal":null,"repack":null},"durationMillis":28800000000,"addedColumns":[]},"repack":null},"partitions":[{"partitionId":9,"name":"events_1","lowerBound":1,"upperBound":2,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false},{"partitionId":8,"name":"events_p2","lowerBound":2,"upperBound":3,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false}]},"controls":{"paused":false,"maxRowsPerSecond":0,"postponed":true,"latencyBudget":null,"window":null},"phase":"COPYING","decision":null,"voteAttempt":0,"handoffOpen":false}');
INSERT INTO lockstep.managed_partition VALUES
	(7, 4, 'visits_2'),
	(8, 1, 'events_p2'),
	(9, 1, 'events_1');
INSERT INTO lockstep.managed_table VALUES
	(4, 'visits', 3, NULL),
	(1, 'events', 6, NULL);
INSERT INTO lockstep.shard_state VALUES
	(1, 1, 17, 15, '{"version":17,"tables":[{"tableId":1,"definition":{"name":"events","createStatement":"CREATE TABLE events (day int PRIMARY KEY, note text) PARTITION BY RANGE (day);","settings":{"search_path":"public, \"public\", pg_temp","intervalstyle":"postgres","lc_time":"C","extra_float_digits":"1","xmloption":"content","lc_monetary":"C","timezone":"UTC","datestyle":"ISO, MDY","bytea_output":"hex","xmlbinary":"base64","transform_null_equals":"off","default_text_search_config":"pg_catalog.english","array_nulls":"on","lc_numeric":"C"},"keyColumn":"day","keyType":"INTEGER","adoptedNamespace":null,"method":"RANGE"},"schemaVersion":6,"schema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day)"}],"hasTriggers":false},"history":[{"schemaVersion":2,"changeId":"d77492fc-61f4-41cb-bec9-19ec82cb68c4","plan":{"statements":["ALTER TABLE events ADD weight int"],"settings":{"search_path":"public, \"lockstep_t1\", pg_temp","intervalstyle":"postgres","lc_time":"C","extra_float_digits":"1","xmloption":"content","lc_monetary":"C","timezone":"UTC","datestyle":"ISO, MDY","bytea_output":"hex","xmlbinary":"base64","transform_null_equals":"off","default_text_search_config":"pg_catalog.english","array_nulls":"on","lc_numeric":"C"},"strategy":"IN_PLACE","strategyReason":"no row is rewritten","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"note","type":"text","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day)"}],"hasTriggers":false},"moves":[],"shardPlans":[],"waitsOnInvalidRow":false,"group":{"changeIds":["d77492fc-61f4-41cb-bec9-19ec82cb68c4","d77492fc-61f4-41cb-bec9-19ec82cb68c4#2"],"statements":["ALTER TABLE events ADD weight int","ALTER TABLE visits ADD weight int"],"catalogEdit":{"creations":[{"tableId":4,"partitions":[{"partitionId":0,"name":"visits_2","lowerBound":2,"upperBound":3,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false}]}],"drops":[]}},"moveRevision":0,"retention":null,"reversal":null,"repack":null}},{"schemaVersion":5,"changeId":"moved","plan":{"statements":[],"settings":{"timezone":"UTC"},"strategy":"COPY","strategyReason":"only the partition is copied","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"note","type":"text","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day)"}],"hasTriggers":false},"moves":[{"partition":{"partitionId":3,"name":"events_1","lowerBound":1,"upperBound":2,"shardId":1,"discreteBound":null,"parent":null,"foundOnServer":false},"keyType":"INTEGER","indexNames":{"events_pkey":"events_1_pkey"},"targetShardId":0,"newPartitionId":9,"cancelled":false,"columnSettings":[],"reason":null}],"shardPlans":[],"waitsOnInvalidRow":false,"group":null,"moveRevision":0,"retention":null,"reversal":null,"repack":null}},{"schemaVersion":6,"changeId":"retained","plan":{"statements":["ALTER TABLE events DROP note"],"settings":{"search_path":"public, \"lockstep_t1\", pg_temp","intervalstyle":"postgres","lc_time":"C","extra_float_digits":"1","xmloption":"content","lc_monetary":"C","timezone":"UTC","datestyle":"ISO, MDY","bytea_output":"hex","xmlbinary":"base64","transform_null_equals":"off","default_text_search_config":"pg_catalog.english","array_nulls":"on","lc_numeric":"C"},"strategy":"IN_PLACE","strategyReason":"no row is rewritten","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day)"}],"hasTriggers":false},"moves":[],"shardPlans":[],"waitsOnInvalidRow":false,"group":null,"moveRevision":0,"retention":{"durationMillis":28800000000,"reversePlan":{"statements":["ALTER TABLE \"events\" DROP CONSTRAINT IF EXISTS lockstep_no_constraint"],"settings":{"search_path":"public, \"lockstep_t1\", pg_temp","intervalstyle":"postgres","lc_time":"C","extra_float_digits":"1","xmloption":"content","lc_monetary":"C","timezone":"UTC","datestyle":"ISO, MDY","bytea_output":"hex","xmlbinary":"base64","transform_null_equals":"off","default_text_search_config":"pg_catalog.english","array_nulls":"on","lc_numeric":"C"},"strategy":"IN_PLACE","strategyReason":"DDL alone restores the table","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"note","type":"text","notNull":false,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"events_pkey","definition":"CREATE UNIQUE INDEX \"events_pkey\" ON \"events\" USING btree (day)"}],"hasTriggers":false},"moves":[],"shardPlans":[],"waitsOnInvalidRow":false,"group":null,"moveRevision":0,"retention":null,"reversal":null,"repack":null},"addedColumns":[],"hiddenObjects":{"columns":["note"],"indexes":[]},"reverseVersion":7},"reversal":null,"repack":null}}],"partitions":[{"partitionId":9,"name":"events_1","lowerBound":1,"upperBound":2,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false},{"partitionId":8,"name":"events_p2","lowerBound":2,"upperBound":3,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false}],"rejectedPartitions":[],"partitionedRanges":[],"policy":{"policy":{"premakeCount":1,"keptCount":0,"maxDropsPerDay":10,"archiveLocation":"/tmp/lockstep-fixture/archive","interval":{"origin":2,"length":1,"unit":"KEYS","timeZone":"UTC"},"leafBounds":[]},"budget":{"tokenCount":9.0,"epoch":1,"renewalCount":137},"expiry":null,"dropsSuspended":false}},{"tableId":4,"definition":{"name":"visits","createStatement":"CREATE TABLE visits (day int PRIMARY KEY) PARTITION BY RANGE (day);","settings":{"search_path":"public, \"public\", pg_temp","intervalstyle":"postgres","lc_time":"C","extra_float_digits":"1","xmloption":"content","lc_monetary":"C","timezone":"UTC","datestyle":"ISO, MDY","bytea_output":"hex","xmlbinary":"base64","transform_null_equals":"off","default_text_search_config":"pg_catalog.english","array_nulls":"on","lc_numeric":"C"},"keyColumn":"day","keyType":"INTEGER","adoptedNamespace":null,"method":"RANGE"},"schemaVersion":3,"schema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"visits_pkey","definition":"CREATE UNIQUE INDEX \"visits_pkey\" ON \"visits\" USING btree (day)"}],"hasTriggers":false},"history":[{"schemaVersion":3,"changeId":"d77492fc-61f4-41cb-bec9-19ec82cb68c4#2","plan":{"statements":["ALTER TABLE visits ADD weight int"],"settings":{"search_path":"public, \"lockstep_t4\", pg_temp","intervalstyle":"postgres","lc_time":"C","extra_float_digits":"1","xmloption":"content","lc_monetary":"C","timezone":"UTC","datestyle":"ISO, MDY","bytea_output":"hex","xmlbinary":"base64","transform_null_equals":"off","default_text_search_config":"pg_catalog.english","array_nulls":"on","lc_numeric":"C"},"strategy":"IN_PLACE","strategyReason":"no row is rewritten","constants":{},"resultingSchema":{"columns":[{"name":"day","type":"integer","notNull":true,"defaultExpression":null,"generated":false},{"name":"weight","type":"integer","notNull":false,"defaultExpression":null,"generated":false}],"indexes":[{"name":"visits_pkey","definition":"CREATE UNIQUE INDEX \"visits_pkey\" ON \"visits\" USING btree (day)"}],"hasTriggers":false},"moves":[],"shardPlans":[],"waitsOnInvalidRow":false,"group":{"changeIds":["d77492fc-61f4-41cb-bec9-19ec82cb68c4","d77492fc-61f4-41cb-bec9-19ec82cb68c4#2"],"statements":[],"catalogEdit":null},"moveRevision":0,"retention":null,"reversal":null,"repack":null}}],"partitions":[{"partitionId":7,"name":"visits_2","lowerBound":2,"upperBound":3,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false}],"rejectedPartitions":[],"partitionedRanges":[],"policy":null}],"drops":[{"catalogVersion":7,"tableId":4,"partition":{"partitionId":5,"name":"visits_0","lowerBound":0,"upperBound":1,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false},"pending":false},{"catalogVersion":14,"tableId":1,"partition":{"partitionId":2,"name":"events_0","lowerBound":0,"upperBound":1,"shardId":0,"discreteBound":null,"parent":null,"foundOnServer":false},"pending":false}],"minimumVersion":0}');
INSERT INTO lockstep.step_audit OVERRIDING SYSTEM VALUE VALUES
	(1, '2027-01-10 21:29:04.536251+00', NULL, 'Fence', 1, 0, true, NULL),
	(2, '2027-01-10 21:29:26.833374+00', 'd77492fc-61f4-41cb-bec9-19ec82cb68c4#2', 'Begin', 1, 1, true, NULL),
	(3, '2027-01-10 21:29:26.906963+00', 'd77492fc-61f4-41cb-bec9-19ec82cb68c4', 'Begin', 1, 1, true, NULL),
	(4, '2027-01-10 21:29:28.837561+00', 'd77492fc-61f4-41cb-bec9-19ec82cb68c4#2', 'Prepare', 1, 1, true, NULL),
	(5, '2027-01-10 21:29:28.937427+00', 'd77492fc-61f4-41cb-bec9-19ec82cb68c4', 'Prepare', 1, 1, true, NULL),
	(6, '2027-01-10 21:29:29.453285+00', 'd77492fc-61f4-41cb-bec9-19ec82cb68c4', 'Commit', NULL, 1, true, NULL),
	(7, '2027-01-10 21:29:29.457559+00', 'd77492fc-61f4-41cb-bec9-19ec82cb68c4#2', 'Commit', NULL, 1, true, NULL),
	(8, '2027-01-10 21:29:50.939108+00', 'repacked', 'Begin', 1, 1, true, NULL),
	(9, '2027-01-10 21:29:51.73564+00', 'repacked', 'Prepare', 1, 1, true, NULL),
	(10, '2027-01-10 21:29:51.770869+00', 'repacked', 'Commit', NULL, 1, true, NULL),
	(11, '2027-01-10 21:29:58.480058+00', 'moved', 'Begin', 1, 1, true, NULL),
	(12, '2027-01-10 21:29:59.332727+00', 'moved', 'Prepare', 1, 1, true, NULL),
	(13, '2027-01-10 21:29:59.980612+00', 'moved', 'Commit', NULL, 1, true, NULL),
	(14, '2027-01-10 21:30:04.840394+00', 'retained', 'Begin', 1, 1, true, NULL),
	(15, '2027-01-10 21:30:05.25426+00', 'retained', 'Prepare', 1, 1, true, NULL),
	(16, '2027-01-10 21:30:05.375081+00', 'retained.revert', 'Begin', NULL, 1, true, NULL),
	(17, '2027-01-10 21:30:05.375333+00', 'retained', 'Commit', NULL, 1, true, NULL);
INSERT INTO lockstep_transaction.receipt_horizon_v1 VALUES
	(0);
INSERT INTO lockstep_transaction.receipt_v1 VALUES
	(1799616558, -5589106922157088434, false, NULL, NULL);
SELECT pg_catalog.setval('lockstep.step_audit_sequence_number_seq', 17, true);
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
ALTER TABLE ONLY lockstep_transaction.link_fence_v1
    ADD CONSTRAINT link_fence_v1_pkey PRIMARY KEY (link_id);
ALTER TABLE ONLY lockstep_transaction.receipt_horizon_v1
    ADD CONSTRAINT receipt_horizon_v1_pkey PRIMARY KEY (sent_at);
ALTER TABLE ONLY lockstep_transaction.receipt_v1
    ADD CONSTRAINT receipt_v1_pkey PRIMARY KEY (sent_at, id);
ALTER TABLE ONLY lockstep.managed_partition
    ADD CONSTRAINT managed_partition_table_id_fkey FOREIGN KEY (table_id) REFERENCES lockstep.managed_table(table_id) ON DELETE CASCADE;
