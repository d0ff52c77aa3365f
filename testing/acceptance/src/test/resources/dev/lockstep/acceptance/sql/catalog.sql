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
SELECT count(*) FROM pg_trigger
SELECT to_regclass('public.events')::text, to_regclass('events_2')::text
SELECT to_regclass('public.events')::text, to_regclass('kinds')::text, to_regclass('missing')::text
SELECT pg_relation_size('events_2')
SELECT pg_get_serial_sequence('public.counters', 'id')::regclass::text
SELECT * FROM pg_partition_tree('events') -- unsupported
SELECT to_regclass('kinds'), to_regclass('events_2') -- unsupported
