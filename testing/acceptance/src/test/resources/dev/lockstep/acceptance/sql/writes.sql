-- Integer keys, INSERT ... SELECT, and results larger than a VALUES list
INSERT INTO counters VALUES (-1, 1.0, '{}'), ('7000', 1.00, '[]'), (2.5, 2, NULL) RETURNING id + 0
INSERT INTO counters VALUES (-11, 0) -- error
INSERT INTO counters VALUES (-3, 0), (8000, 0), (-3, 1) ON CONFLICT (id) DO UPDATE SET value = 2 RETURNING value -- error
INSERT INTO counters VALUES (NULL, 0) -- error
INSERT INTO counters VALUES (3000000000, 0) -- error
INSERT INTO counters VALUES (-2, 0), (7000, 0) -- error
INSERT INTO counters (id, value) VALUES (1) -- error
SELECT value::text || 'x', count(*) FROM counters GROUP BY value::text
SELECT doc::text || 'x', count(*) FROM counters GROUP BY doc::text
INSERT INTO counters SELECT g, g % 977, '{"a": 1}' FROM generate_series(10, 20000) g ON CONFLICT DO NOTHING
INSERT INTO counters (value, id) SELECT value + 1, id + 20000 FROM counters WHERE id BETWEEN 4000 AND 6000
WITH source AS (SELECT weight FROM kinds) INSERT INTO counters SELECT weight * 3 - 10 FROM source ORDER BY 1 ON CONFLICT DO NOTHING RETURNING id + 0
INSERT INTO counters SELECT 1 WHERE false RETURNING value
INSERT INTO counters SELECT g FROM generate_series(40000, 20000, -1) g -- error
INSERT INTO counters SELECT 5, 'a'::text -- error
SELECT value FROM counters WHERE id > 7000 ORDER BY value DESC, id
SELECT id / 2, sum(value) FROM counters GROUP BY 1 ORDER BY 1
SELECT count(*) FROM counters WHERE id > 2.5 AND id < 5000.5
SELECT count(*) FROM counters WHERE id < 1e30
UPDATE counters SET id = 4 WHERE id = 3
UPDATE counters SET id = -9 WHERE id = 4 -- unsupported
DELETE FROM counters WHERE id IN (SELECT weight FROM kinds) -- unsupported
INSERT INTO counters_high VALUES (90000, 1)
INSERT INTO counters_high VALUES (5, 1) -- error
WITH moved AS (DELETE FROM counters WHERE id = 90000 RETURNING value) SELECT * FROM moved
WITH added AS (INSERT INTO counters VALUES (90001, 5) RETURNING value) SELECT * FROM added
DELETE FROM counters_middle WHERE id % 2 = 0
TRUNCATE counters_high
SELECT count(*), sum(value) FROM counters
TRUNCATE counters
INSERT INTO counters (value) VALUES (1), (2), (3), (4)
INSERT INTO counters VALUES (DEFAULT, 5)
INSERT INTO counters (value) SELECT generate_series(6, 9)
INSERT INTO counters DEFAULT VALUES
SELECT value FROM counters ORDER BY id

-- Timestamp keys, time zones and the clock
SET TIME ZONE 'Asia/Tokyo'
INSERT INTO readings (at, id) VALUES ('2020-01-01 08:59:59.999999', 1), ('2020-01-01 09:00', 2), ('infinity', 3), ('0044-03-15 BC', 4), ('2019-12-31 23:59:59.9999996Z', 5), (DATE '2021-01-01', 6)
SELECT tableoid::regclass::text, id FROM readings
SELECT id FROM readings WHERE at >= '2020-01-01 09:00' AND at <= DATE '2021-01-01'
INSERT INTO readings (id) VALUES (7) RETURNING at = created, at = now()
INSERT INTO readings VALUES (now() - interval '100 years', 8), (clock_timestamp(), 9)
SELECT id FROM readings WHERE at > now() - interval '1 hour'
BEGIN
INSERT INTO readings VALUES (now(), 10)
SELECT id FROM readings WHERE at = now()
INSERT INTO kinds VALUES ('uncommitted', 10)
SELECT name FROM readings JOIN kinds ON weight = id WHERE name <> 'a'
ROLLBACK
SET DateStyle = 'ISO, DMY'
SELECT count(*) FROM events WHERE day = '02/03/2024'

-- INSERT ... SELECT by arrays: casts, NULL, string constants and upserts; numeric sort keys
INSERT INTO events (id, day, "Kind", label, n, amount, ratio, flag, at, span, doc, blob) SELECT 7000000 + g, timestamptz '2024-03-01 12:00Z' + g * interval '1 hour', 'constant', NULLIF(repeat('é', g % 3), 'é')::varchar, g / 7.0, g / 7.0, g / 3.0::float8, g % 2 = 0, DATE '2024-01-01' + g, g * interval '1 day 1 s', to_jsonb(g), int4send(g) FROM generate_series(1, 150) g RETURNING *
INSERT INTO events (id, day, n, tags) SELECT 7001000 + g, '2024-03-02', '5', ARRAY[g] FROM generate_series(1, 3) g RETURNING *
INSERT INTO events AS e (id, day, n) SELECT id, day, 1 FROM events WHERE id > 7000000 ORDER BY id ON CONFLICT (id, day) DO UPDATE SET n = e.n + excluded.n RETURNING id, n
INSERT INTO events (id, day) SELECT 7002000, NULL::date -- error
INSERT INTO counters SELECT CASE WHEN number % 2 = 0 THEN 100 ELSE 6100 END + number, value FROM unnest('{NaN,Infinity,-Infinity,0,0.00,1,1.0,1.00001,-1,-1.00001,-0.00001,0.00002,9999,10000,10000.5,-10000,-9999,1e300,-1e300,1e-300,NULL,NaN,Infinity,NULL,2,-Infinity}'::numeric[]) WITH ORDINALITY AS source (value, number) ON CONFLICT (id) DO UPDATE SET value = excluded.value
SELECT id, value FROM counters WHERE id % 6000 BETWEEN 100 AND 130 ORDER BY value, id % 100, id
SELECT id, value FROM counters WHERE id % 6000 BETWEEN 100 AND 130 ORDER BY value DESC, id % 100, id
INSERT INTO counters SELECT 70000 + g % 100, g FROM generate_series(0, 100) g ON CONFLICT (id) DO UPDATE SET value = excluded.value -- error
