-- The rows and definitions of the table. Column numbers are omitted, because an abort leaves a gap.
SELECT *, p::text FROM parcels p
SELECT table_name, column_name, udt_name, column_default, is_nullable FROM information_schema.columns WHERE table_name LIKE 'parcels%' ORDER BY table_name, ordinal_position
SELECT relname, conname, pg_get_constraintdef(k.oid), convalidated FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid WHERE relname LIKE 'parcels%'
SELECT relname, relkind FROM pg_class WHERE relname LIKE 'parcels%'
SELECT * FROM pg_indexes WHERE tablename LIKE 'parcels%'
