SELECT schemaname, tablename, hasindexes FROM pg_tables WHERE schemaname !~ '^(pg_|information)'
SELECT count(*) FROM pg_indexes WHERE tablename LIKE 'events%'
SELECT indexdef FROM pg_catalog.pg_indexes i WHERE i.tablename = 'events_2'
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public'
SELECT count(*) FROM information_schema.columns WHERE column_name IN ('amount', 'uncommitted')
SELECT schema_name FROM information_schema.schemata
SELECT c.table_name, k.column_name FROM information_schema.table_constraints c JOIN information_schema.key_column_usage k USING (constraint_schema, constraint_name) WHERE constraint_type = 'PRIMARY KEY' AND constraint_schema = 'public'
SELECT schemaname, relname FROM pg_stat_user_tables
SELECT nspname FROM pg_namespace WHERE nspname !~ '^pg_'
SELECT relname, relkind, relispartition FROM pg_class WHERE relnamespace = 'public'::regnamespace
SELECT count(*) FROM pg_class WHERE relname = 'events'
SELECT relname FROM pg_class WHERE relname IN ('events_2', 'kinds', 'Events 3_pkey')
SELECT relname FROM pg_class WHERE relname = 'events_2' UNION ALL SELECT relname FROM pg_class WHERE relname = 'kinds'
SELECT attname, count(*) FROM pg_attribute WHERE attname IN ('amount', 'uncommitted') GROUP BY 1
SELECT attname FROM pg_attribute WHERE attrelid = 'public."Events 3"'::regclass AND attnum > 0
SELECT count(*) FROM pg_inherits WHERE inhparent = 'events'::regclass
SELECT count(*) FROM pg_inherits WHERE inhparent = 'public.events_by_n'::regclass
SELECT inhrelid::regclass::text FROM pg_inherits
SELECT c.relname, pg_get_expr(c.relpartbound, c.oid) FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid JOIN pg_class p ON p.oid = inhparent WHERE p.relname = 'counters'
SELECT pg_get_indexdef(indexrelid), indisvalid FROM pg_index JOIN pg_class c ON c.oid = indrelid WHERE c.relname ILIKE 'events%'
SELECT conname, contype, conrelid::regclass::text, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'public'::regnamespace
SELECT count(*) FROM pg_trigger WHERE tgname <> 'measures_updated'
SELECT to_regclass('public.events')::text, to_regclass('events_2')::text
SELECT to_regclass('public.events')::text, to_regclass('kinds')::text, to_regclass('missing')::text
SELECT pg_relation_size('events_2')
SELECT pg_get_serial_sequence('public.counters', 'id')::regclass::text
SELECT * FROM pg_partition_tree('events') -- unsupported
SELECT to_regclass('kinds'), to_regclass('events_2') -- unsupported
SELECT relname, relreplident, relfilenode <> 0, reltoastrelid <> 0, reltype <> 0, relnatts, relhasindex, reloptions FROM pg_class WHERE relname LIKE 'tickets%'
SELECT relname, to_json(c) ->> 'relreplident' FROM pg_class c WHERE relname LIKE 'tickets%' AND relkind = 'r'
SELECT relname, age(relfrozenxid) BETWEEN 0 AND 1000000, mxid_age(c.relminmxid) < 1000000 FROM pg_class c WHERE relname LIKE 'tickets%'
SELECT c.relname, age(t.relfrozenxid) BETWEEN 0 AND 1000000 FROM pg_class c LEFT JOIN pg_class t ON c.reltoastrelid = t.oid WHERE c.relname LIKE 'tickets%'
SELECT age(frozen) FROM (SELECT relfrozenxid AS frozen FROM pg_class) AS classes -- unsupported
SELECT relname FROM pg_class WHERE relpartbound IS NOT NULL -- unsupported
SELECT relname, attname, attnum, attislocal, attinhcount, attidentity FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relname LIKE 'tickets%' AND relkind = 'r' AND NOT attisdropped
SELECT relname, attname, pg_get_expr(adbin, adrelid) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE relname LIKE 'tickets%'
SELECT relname, indkey::text FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE relname LIKE 'tickets%'
SELECT relname, has_table_privilege(oid, 'SELECT'), pg_relation_filenode(oid) = relfilenode, pg_relation_size(oid, 'main') FROM pg_class WHERE relname LIKE 'tickets%' AND relkind = 'r'
SELECT c.relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE n.oid = 2200 AND relkind = 'r'
SELECT table_name, identity_start, identity_increment FROM information_schema.columns WHERE table_name LIKE 'tickets%' AND column_name = 'id'
SELECT sequence_name, start_value, increment FROM information_schema.sequences
SELECT sequencename, start_value, increment_by FROM pg_sequences
SELECT seqstart, seqincrement FROM pg_sequence
SELECT pg_catalog.pg_class.relname FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace ON pg_catalog.pg_namespace.oid = pg_catalog.pg_class.relnamespace WHERE pg_catalog.pg_namespace.nspname = 'public'
SELECT tablename, pg_total_relation_size(schemaname || '.' || tablename) FROM pg_tables WHERE tablename LIKE 'tickets%'
SELECT table_name, obj_description(('"' || table_schema || '"."' || table_name || '"')::regclass, 'pg_class') FROM information_schema.tables WHERE table_schema = 'public'
SELECT tablename, count(*) FROM pg_tables JOIN pg_attribute ON attrelid = format('%I.%I', schemaname, tablename)::regclass WHERE schemaname = 'public' AND attnum > 0 AND NOT attisdropped GROUP BY 1
SELECT relname, to_json(c) ->> 'relpartbound' LIKE '{PARTITIONBOUND%' FROM pg_class c WHERE relname LIKE 'tickets%'
SELECT *, pg_get_expr(relpartbound, oid) FROM pg_class -- unsupported
SELECT relname, pg_get_partition_constraintdef(oid), pg_get_partkeydef(oid), pg_relation_is_publishable(oid) FROM pg_class WHERE relname LIKE 'tickets%'
SELECT pg_describe_object(1259, id, 0) FROM (SELECT oid AS id FROM pg_class) AS classes -- unsupported
SELECT pg_index_has_property(indexrelid, 'index_scan') FROM pg_index -- unsupported
SELECT pg_get_constraintdef(oid), count(*) FROM pg_constraint WHERE connamespace = 'public'::regnamespace GROUP BY pg_get_constraintdef(oid)
SELECT k.conname, p.conname FROM pg_constraint k JOIN pg_constraint p ON p.oid = k.conparentid AND p.conparentid = 0
SELECT relname, typname, typtype, typnamespace = relnamespace FROM pg_class LEFT JOIN pg_type t ON t.oid = reltype WHERE relname LIKE 'tickets%'
SELECT relname, typname FROM pg_class c JOIN pg_type ON typrelid = c.oid WHERE relname IN ('tickets_0', 'tickets_1', 'tickets_2')
SELECT reltype::regtype FROM pg_class -- unsupported
SELECT typarray FROM pg_class JOIN pg_type t ON t.oid = reltype -- unsupported
SELECT relname, deptype FROM pg_class c LEFT JOIN pg_depend ON objid = c.oid WHERE relname LIKE 'tickets%' -- unsupported
SELECT relname FROM pg_class c LEFT JOIN pg_depend d ON d.objid = c.oid AND d.deptype = 'e' WHERE relname LIKE 'tickets%' AND d.objid IS NULL
SELECT s.relname, t.relname FROM pg_class s JOIN pg_depend ON objid = s.oid JOIN pg_class t ON t.oid = refobjid WHERE s.relkind = 'S'
SELECT relname FROM pg_class c WHERE relkind = 'S' AND c.oid IN (SELECT objid FROM pg_depend WHERE refobjsubid > 0)
SELECT to_regclass(format('public.%I', 'events'))::text, to_regclass('events' || '_' || 2)::text
SELECT to_regclass(CAST('events_9' AS text))
SELECT to_regclass(quote_ident('Events 3')) IS NOT NULL, to_regclass(NULL || 'events')
SELECT name, pg_catalog.to_regclass(name) IS NULL FROM unnest(ARRAY['public.events', 'events_1', 'events_2', 'public.events_by_n', 'kinds', 'absent', 'events-1']) name
SELECT number FROM generate_series(0, 4) number WHERE to_regclass('events_' || number) IS NOT NULL
SELECT relname FROM pg_tables JOIN pg_class c ON c.oid = to_regclass(schemaname || '.' || quote_ident(tablename)) WHERE schemaname = 'public'
SELECT x::text FROM unnest(ARRAY['kinds']) name, LATERAL to_regclass(name) x
SELECT to_regclass(name) IS NULL, count(*) FROM unnest(ARRAY['kinds', 'events_1', 'absent']) name GROUP BY to_regclass(name) IS NULL
SELECT DISTINCT to_regclass(name) FROM unnest(ARRAY['kinds']) name ORDER BY to_regclass(name)
