SELECT * FROM events
SELECT table_schema, table_name, column_name, data_type, column_default, is_nullable, collation_name, generation_expression FROM information_schema.columns WHERE table_name IN ('events', 'events_2', 'Events 3') ORDER BY table_name, ordinal_position
SELECT * FROM pg_indexes WHERE schemaname <> 'pg_catalog'
SELECT conname, pg_get_constraintdef(oid), convalidated FROM pg_constraint WHERE conrelid = 'public.events'::regclass
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'events_2'::regclass
