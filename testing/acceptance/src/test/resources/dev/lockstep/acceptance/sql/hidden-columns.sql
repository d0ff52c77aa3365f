-- Statements that depend on the column list. The script leaves the rows unchanged.
SELECT * FROM parcels
SELECT * FROM parcels WHERE id = 1
SELECT * FROM public.parcels_1 ORDER BY id DESC LIMIT 2
TABLE parcels
TABLE parcels_1 UNION ALL TABLE parcels_1
SELECT DISTINCT * FROM parcels
SELECT p.*, 1, (p).* FROM parcels p WHERE id < 10
SELECT *, tableoid::regclass::text FROM parcels WHERE id = 11 FOR UPDATE
SELECT p.*, count(*) FROM parcels_1 p GROUP BY id
SELECT * FROM parcels_1 TABLESAMPLE SYSTEM (100)
SELECT * FROM parcels_1 AS p (a, b) TABLESAMPLE SYSTEM (100)
SELECT d FROM parcels_1 AS p (a, b, c, d) -- error
SELECT * FROM parcels_1 a NATURAL JOIN parcels_1 b
SELECT * FROM parcels a NATURAL JOIN parcels b
SELECT * FROM parcels_0 NATURAL JOIN carriers
SELECT * FROM parcels_1 a JOIN parcels_1 b USING (weight)
SELECT j::text FROM (parcels_0 CROSS JOIN generate_series(1, 2)) j
SELECT * FROM parcels_1, generate_series(1, 2)
SELECT * FROM parcels_1 p, LATERAL (SELECT p.*) q
SELECT (SELECT to_jsonb(p.*) FROM (SELECT p.*) p) FROM parcels_1 p
WITH parcels AS (SELECT * FROM parcels_1) SELECT parcels.*, parcels::text FROM parcels
SELECT p::text, to_jsonb(p), p.row_to_json, to_json(p.*), ROW(p.*, 1)::text, p IS NOT NULL FROM parcels p
SELECT json_agg(p ORDER BY id)::text FROM parcels p
SELECT to_jsonb(p), count(*) FROM parcels_1 p GROUP BY p
SELECT to_jsonb(b), b::text FROM parcels_1 a LEFT JOIN parcels_1 b ON b.id = a.id + 5
SELECT to_jsonb(p) FROM carriers c LEFT JOIN parcels_0 p ON p.id = c.priority
SELECT -id AS p FROM parcels_1 p ORDER BY p
SELECT priority FROM parcels_0 priority, carriers
SELECT * FROM jsonb_populate_record(NULL::parcels, '{"id": 1, "priority": 2}')
SELECT ('(1,a,2)'::public.parcels).*
SELECT priority FROM parcels -- error
SELECT p.priority FROM parcels p WHERE id = 1 -- error
SELECT lockstep_t1_w2_early_column_0 FROM parcels WHERE id = 1 -- error
UPDATE parcels SET priority = 1 -- error

INSERT INTO parcels VALUES (100, 'a', 1) RETURNING *
INSERT INTO parcels_2 VALUES (101) RETURNING parcels_2::text
INSERT INTO parcels VALUES (102, 'a', 1, 5) -- error
INSERT INTO parcels_2 VALUES (102, 'a', 1, 5) -- error
INSERT INTO parcels_2 SELECT 102, 'a', 1, 5 -- error
INSERT INTO parcels_2 SELECT *, 5 FROM parcels_2 -- error
INSERT INTO parcels SELECT * FROM parcels ON CONFLICT DO NOTHING
INSERT INTO parcels_2 SELECT * FROM parcels_2 ON CONFLICT (id) DO NOTHING
INSERT INTO parcels VALUES (100) ON CONFLICT (id, weight) DO NOTHING -- error
INSERT INTO parcels AS p VALUES (100, 'b', 2) ON CONFLICT (id) DO UPDATE SET note = excluded::text WHERE p.* IS DISTINCT FROM excluded.* RETURNING p.*
UPDATE parcels p SET note = to_jsonb(p) WHERE id = 101 RETURNING *
UPDATE parcels SET weight = weight RETURNING *, to_jsonb(parcels)
UPDATE parcels_0 SET weight = weight FROM carriers WHERE id = priority RETURNING *
MERGE INTO parcels_2 p USING (SELECT 103 AS id) s ON p.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, 'a', 1, 5) -- error
MERGE INTO parcels_2 p USING (SELECT 103 AS id) s ON p.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id)
WITH removed AS (DELETE FROM parcels WHERE id >= 100 RETURNING *) SELECT * FROM removed

SELECT table_name, column_name, ordinal_position, column_default, is_nullable FROM information_schema.columns WHERE table_name LIKE 'parcels%'
SELECT table_name, constraint_type FROM information_schema.table_constraints WHERE table_name LIKE 'parcels%'
SELECT relname, attname, attnotnull FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relname LIKE 'parcels%' AND attnum > 0 AND NOT attisdropped
SELECT relname, pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_class c ON c.oid = adrelid WHERE relname LIKE 'parcels%'
SELECT relname, relchecks, conname FROM pg_constraint JOIN pg_class c ON c.oid = conrelid WHERE relname LIKE 'parcels%'
SELECT * FROM pg_indexes WHERE tablename LIKE 'parcels%'
