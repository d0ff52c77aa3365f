-- Statements of object-relational mappers, migration tools and administrators.
CREATE TABLE parcel (id int, k int, v int, PRIMARY KEY (id, k)) PARTITION BY RANGE (k)
CREATE TABLE parcel_0 PARTITION OF parcel FOR VALUES FROM (0) TO (10)
CREATE TABLE parcel_1 PARTITION OF parcel FOR VALUES FROM (10) TO (20)
CREATE TABLE parcel_2 PARTITION OF parcel FOR VALUES FROM (20) TO (30)
INSERT INTO parcel SELECT g, g, g FROM generate_series(0, 29) g

UPDATE parcel SET k = 15, v = -1 WHERE id = 15
UPDATE parcel SET k = 29 WHERE id = 21 RETURNING *
UPDATE parcel SET k = 5 WHERE id IN (6, 16) -- unsupported
UPDATE parcel SET k = 99 WHERE id = 16 -- error
SELECT * FROM parcel

SELECT * FROM parcel WHERE id = 25 LIMIT 21 FOR UPDATE
SELECT 1 FROM parcel LIMIT 12 OFFSET 3 FOR SHARE
SELECT 1 FROM parcel LIMIT 0 FOR UPDATE

DECLARE plain CURSOR FOR SELECT 1 -- error
BEGIN
DECLARE merged NO SCROLL CURSOR FOR SELECT * FROM parcel ORDER BY id DESC
DECLARE "Single" CURSOR WITHOUT HOLD FOR SELECT id FROM parcel WHERE k < 3 ORDER BY id
DELETE FROM parcel
FETCH FORWARD 12 FROM merged -- ORDER BY
FETCH "Single"
MOVE 3 IN merged
FETCH NEXT FROM merged
FETCH ALL FROM merged -- ORDER BY
FETCH 5 FROM merged
FETCH 5 "Single"
CLOSE merged
DECLARE merged CURSOR FOR SELECT count(*) FROM parcel
FETCH FORWARD ALL merged
DECLARE merged CURSOR FOR SELECT 1 -- error
ROLLBACK
FETCH "Single" -- error
DECLARE held NO SCROLL CURSOR WITH HOLD FOR SELECT * FROM parcel ORDER BY id
UPDATE parcel SET v = 0
FETCH FORWARD 20 FROM held -- ORDER BY
FETCH PRIOR FROM held -- unsupported
FETCH FORWARD 20 FROM held -- ORDER BY
CLOSE ALL
FETCH held -- error
DECLARE held CURSOR WITH HOLD FOR DELETE FROM parcel RETURNING id -- unsupported
DECLARE held CURSOR WITH HOLD FOR TRUNCATE parcel -- error
DECLARE held SCROLL CURSOR WITH HOLD FOR SELECT 1 -- unsupported

COMMENT ON TABLE parcel IS 'it''s a table'
COMMENT ON INDEX parcel_pkey IS 'index'
BEGIN
ALTER TABLE parcel ADD note text, ALTER v TYPE bigint
ALTER TABLE parcel ALTER note TYPE text USING 'n' || id
COMMENT ON TABLE parcel IS 'replaced by a copy'
COMMENT ON COLUMN public.parcel.note IS 'column'
COMMENT ON CONSTRAINT parcel_pkey ON parcel IS 'constraint'
CREATE INDEX parcel_note ON parcel (note)
COMMENT ON INDEX parcel_note IS 'new index'
COMMIT
SELECT * FROM parcel
COMMENT ON COLUMN parcel.missing IS 'x' -- error
COMMENT ON TABLE parcel_1 IS 'x' -- unsupported
COMMENT ON COLUMN kinds.name IS 'unpartitioned'
SELECT relname, obj_description(oid, 'pg_class'), col_description(oid, 4) FROM pg_class WHERE relname LIKE 'parcel%'
SELECT obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname = 'parcel_pkey'
SELECT column_name, col_description((quote_ident(table_catalog) || '.' || quote_ident(table_schema) || '.' || quote_ident(table_name))::regclass::oid, ordinal_position) FROM information_schema.columns WHERE table_name IN ('parcel', 'kinds')

ANALYZE parcel_1 (v)
SELECT reltuples FROM pg_class WHERE relname = 'parcel_1'
DELETE FROM parcel WHERE id % 2 = 0
VACUUM (ANALYZE, INDEX_CLEANUP on) public.parcel
SELECT relname, reltuples FROM pg_class WHERE relname ~ '^parcel_[0-9]$'
REINDEX TABLE parcel
REINDEX INDEX parcel_note
REINDEX INDEX parcel_2_pkey
ANALYZE parcel (missing) -- error
VACUUM (MISSING) parcel -- error
VACUUM FULL parcel -- unsupported
REINDEX TABLE CONCURRENTLY parcel -- unsupported
BEGIN
VACUUM parcel -- error
ROLLBACK
DROP TABLE parcel
