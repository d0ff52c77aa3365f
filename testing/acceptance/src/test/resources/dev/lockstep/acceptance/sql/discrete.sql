-- Definitions
CREATE TABLE bad PARTITION OF h_int FOR VALUES WITH (MODULUS 12, REMAINDER 4) -- error
CREATE TABLE bad PARTITION OF h_int FOR VALUES WITH (MODULUS 4, REMAINDER 3) -- error
CREATE TABLE bad PARTITION OF h_int FOR VALUES WITH (MODULUS 3, REMAINDER 3) -- error
CREATE TABLE bad PARTITION OF h_int FOR VALUES WITH (MODULUS 0, REMAINDER 0) -- error
CREATE TABLE bad PARTITION OF h_int FOR VALUES WITH (MODULUS 3) -- error
CREATE TABLE bad PARTITION OF h_int FOR VALUES WITH (MODULUS 3, MODULUS 3) -- error
CREATE TABLE bad PARTITION OF h_int FOR VALUES IN (1) -- error
CREATE TABLE bad PARTITION OF h_int FOR VALUES FROM (1) TO (2) -- error
CREATE TABLE bad PARTITION OF days FOR VALUES WITH (MODULUS 3, REMAINDER 0) -- error
CREATE TABLE bad PARTITION OF tenants FOR VALUES IN ('x', 'b') -- error
CREATE TABLE bad PARTITION OF tenants FOR VALUES IN (NULL) -- error
CREATE TABLE bad PARTITION OF tenants FOR VALUES IN ('large') -- error
CREATE TABLE bad PARTITION OF tenants FOR VALUES IN () -- error
CREATE TABLE bad PARTITION OF days FOR VALUES FROM ('2024-03-03') TO ('2024-03-09') -- error
CREATE TABLE bad PARTITION OF days FOR VALUES FROM ('2024-04-01') TO ('2024-04-02') PARTITION BY HASH (n) -- error
CREATE TABLE bad PARTITION OF days FOR VALUES FROM ('2024-04-01') TO ('2024-04-02') PARTITION BY HASH (missing) -- error
CREATE TABLE bad PARTITION OF days FOR VALUES FROM ('2024-04-01') TO ('2024-04-02') PARTITION BY LIST (k) -- unsupported
CREATE TABLE bad PARTITION OF days FOR VALUES FROM ('2024-04-01') TO ('2024-04-02') PARTITION BY RANGE (k) -- unsupported
CREATE TABLE bad PARTITION OF tenants FOR VALUES IN ('x') PARTITION BY HASH (n) -- unsupported
CREATE TABLE bad PARTITION OF tenants DEFAULT -- unsupported
CREATE TABLE bad (k numeric PRIMARY KEY) PARTITION BY HASH (k) -- unsupported
CREATE TABLE bad (k char(3) PRIMARY KEY) PARTITION BY LIST (k) -- unsupported
CREATE TABLE bad (k text PRIMARY KEY) PARTITION BY RANGE (k) -- unsupported
CREATE TABLE days_2 PARTITION OF days FOR VALUES FROM ('2024-04-01') TO ('2024-04-02') -- error
CREATE TABLE IF NOT EXISTS days_2 PARTITION OF days FOR VALUES FROM ('2024-03-02') TO ('2024-03-03') PARTITION BY HASH (k)
CREATE TABLE days_2 (k int) -- unsupported
CREATE UNIQUE INDEX ON days (day, n) -- error
ALTER TABLE days ALTER k TYPE bigint USING k + 1 -- error
ALTER TABLE days DROP k -- unsupported
ALTER TABLE days DROP k, ADD PRIMARY KEY (day, n) -- error
ALTER TABLE days RENAME k TO id -- unsupported
ALTER TABLE days_2 ADD x int -- unsupported
SELECT * FROM days_2 -- unsupported
SELECT to_regclass('days_2') -- unsupported
SELECT relkind FROM pg_class WHERE relname = 'days_2' -- unsupported
SELECT relname, pg_get_expr(relpartbound, c.oid) FROM pg_class c JOIN pg_inherits ON inhrelid = c.oid WHERE inhparent IN ('tenants'::regclass, 'h_text'::regclass)

-- Hash keys
INSERT INTO h_small SELECT x * 16, x FROM generate_series(-2048, 2047) x
INSERT INTO h_int SELECT DISTINCT hashint4(x), 0 FROM generate_series(1, 3000) x
INSERT INTO h_big SELECT hashint4extended(x, 1), x FROM generate_series(1, 3000) x
INSERT INTO h_big VALUES (0, 0), (-1, 0), (2147483648, 0), (-2147483649, 0), (9223372036854775807, 0), ('-9223372036854775808', 0), (2.5, 0), (abs(-77), 0) RETURNING *
INSERT INTO h_text SELECT x || left(repeat(md5(x::text) || 'é日😀', 3), x % 70), x FROM generate_series(1, 3000) x
INSERT INTO h_text VALUES ('', 0), ('today', 0), (E'a\\b''', 0), (-5, 0), (true, 0), ('pad  '::char(5), 0), ('cut'::varchar(2), 0), (upper('x'), 0), (U&'\0061z', 0), ('A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'::uuid, 0) RETURNING *
INSERT INTO h_uuid SELECT md5(x::text)::uuid, x FROM generate_series(1, 3000) x
INSERT INTO h_uuid VALUES ('A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11', 0), ('{b0eebc99-9c0b4ef8-bb6d6bb9-bd380a11}', 0), ('c0eebc999c0b4ef8bb6d6bb9bd380a11'::text::uuid, 0) RETURNING *
INSERT INTO h_uuid VALUES (gen_random_uuid(), -1), (gen_random_uuid(), -1), (gen_random_uuid(), -1)
DELETE FROM h_uuid WHERE n = -1
INSERT INTO h_uuid VALUES ('invalid', 0) -- error
INSERT INTO h_int VALUES (NULL, 0) -- error
INSERT INTO h_int (n) VALUES (0) -- error
INSERT INTO h_big VALUES (0, 1), (5, 1), (-1, 1) ON CONFLICT (k) DO UPDATE SET n = 9 RETURNING *
SELECT * FROM h_big WHERE k IN (0, -1, 77, 3, NULL) OR k = 2147483648
SELECT * FROM h_big WHERE k = 77.0
SELECT * FROM h_big WHERE k BETWEEN -1 AND 100
SELECT * FROM h_big WHERE k = 0 AND k = -1
SELECT * FROM h_small WHERE k = 100000 OR k = 32::bigint
SELECT * FROM h_text WHERE k IN ('', 'today', 'X', '-5', 'az')
SELECT * FROM h_text WHERE k = upper('x')
SELECT * FROM h_text WHERE k = 'pad  '::char(5)
SELECT * FROM h_text WHERE k = 'cut'::varchar(2)
SELECT * FROM h_text WHERE k = ANY ('{X,cu}'::text[])
SELECT * FROM h_uuid WHERE k = 'a0eebc999c0b4ef8bb6d6bb9bd380a11' OR k = md5('7')::uuid OR k = '{B0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11}'
SELECT count(*), sum(h_big.n) FROM h_big JOIN h_small USING (n)
UPDATE h_big SET n = n + 1 WHERE n % 100 = 0
UPDATE h_big SET k = 77, n = 1 WHERE k = 77
UPDATE h_big SET k = k + 1 -- unsupported
DELETE FROM h_text WHERE n % 100 = 1

-- List keys
INSERT INTO tenants VALUES ('a', 1), ('b', 1), ('c', 1), ('a ', 2), ('four   ', 1), ('it''s', 1), (E'\\', 1) RETURNING *
INSERT INTO tenants VALUES ('a', 5), ('x', 1) -- error
INSERT INTO tenants VALUES ('large', 1) -- error
INSERT INTO tenants VALUES (NULL, 1) -- error
INSERT INTO tenants_a VALUES ('b', 7) -- error
SELECT * FROM tenants WHERE k = 'a'
SELECT * FROM tenants WHERE k = 'a'::char(1)
SELECT * FROM tenants WHERE k IN ('a', 'b'::char(1))
SELECT * FROM tenants WHERE k IN ('four', 'four ', 'x')
SELECT * FROM tenants WHERE k > 'a' ORDER BY k, n
UPDATE tenants SET k = 'it''s', n = 2 WHERE k = 'a'
UPDATE tenants SET k = 'c' WHERE k = 'b' -- unsupported

-- Hash leaves of a range
INSERT INTO days (n) VALUES (0) RETURNING day
INSERT INTO days VALUES (DEFAULT, DEFAULT, 0), ('2024-03-01', DEFAULT, 0), ('2024-03-03', DEFAULT, 0) RETURNING day
INSERT INTO days (day, n) SELECT date '2024-03-01' + x % 3, 0 FROM generate_series(1, 30) x
DELETE FROM days
INSERT INTO days SELECT date '2024-03-01' + x % 3, x, x FROM generate_series(1, 6000) x
INSERT INTO days VALUES ('2024-03-02', -1, 0), ('2024-03-02', -2, 0), ('2024-03-03', -1, 0), ('2024-03-01', -1, 0) RETURNING day, k + 0
INSERT INTO days VALUES ('2024-03-02', -1, 0) -- error
INSERT INTO days VALUES ('2024-03-02', NULL, 0) -- error
INSERT INTO days_2_0 SELECT '2024-03-02', -x, 0 FROM generate_series(10, 30) x -- error
SELECT day, n FROM days WHERE day = '2024-03-02' AND k = 4
SELECT day, n FROM days WHERE (day, k) IN (('2024-03-02', 7), ('2024-03-03', 8))
SELECT day, n FROM days WHERE k = -1 OR day = '2024-03-03' AND n < 20
SELECT day, count(*), sum(k) FROM days WHERE day >= '2024-03-02' GROUP BY day
UPDATE days SET n = n + 1 WHERE day = '2024-03-02' AND n % 10 = 0
UPDATE days SET day = '2024-03-02', k = 4, n = 0 WHERE k = 4
UPDATE days SET day = '2024-03-02' WHERE day = '2024-03-02' AND k = 4
UPDATE days SET k = 4 WHERE day = '2024-03-02' AND k = 4
UPDATE days SET k = k + 10000 WHERE day = '2024-03-01'
UPDATE days SET k = k + 10000 WHERE day = '2024-03-02' AND k = 4 -- unsupported
UPDATE days SET day = '2024-03-03' WHERE day = '2024-03-02' AND n < 100 -- unsupported

-- The lifecycle of a range with list leaves, and one column in both keys
CREATE TABLE regions (id serial, region text DEFAULT 'eu', PRIMARY KEY (id, region)) PARTITION BY RANGE (id)
CREATE TABLE regions_1 PARTITION OF regions FOR VALUES FROM (0) TO (100) PARTITION BY LIST (region)
INSERT INTO regions VALUES (1) -- error
CREATE TABLE regions_eu PARTITION OF regions_1 FOR VALUES IN ('eu', 'uk'); CREATE TABLE regions_us PARTITION OF regions_1 FOR VALUES IN ('us'); CREATE TABLE regions_ap PARTITION OF regions_1 FOR VALUES IN ('ap')
CREATE TABLE regions_af PARTITION OF regions_1 FOR VALUES IN ('af') -- unsupported
INSERT INTO regions VALUES (1, DEFAULT), (1, 'us'), (2, 'uk') RETURNING region
INSERT INTO regions_us VALUES (5, 'eu') -- error
SELECT id + 0, region FROM regions WHERE region = 'uk'
DROP TABLE regions_us
SELECT id + 0, region FROM regions
INSERT INTO regions VALUES (1, 'us') -- error
DROP TABLE regions_1, regions_eu
SELECT id + 0, region FROM regions
CREATE TABLE regions_1 PARTITION OF regions FOR VALUES FROM (0) TO (100) PARTITION BY HASH (id); CREATE TABLE regions_eu PARTITION OF regions_1 FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE regions_us PARTITION OF regions_1 FOR VALUES WITH (MODULUS 2, REMAINDER 1)
INSERT INTO regions (region) VALUES ('a'), ('b'), ('c'), ('d'), ('e'), ('f') RETURNING region
INSERT INTO regions SELECT x, 'z' FROM generate_series(50, 99) x
SELECT id + 0, region FROM regions_us WHERE region = 'z'
SELECT id + 0, region FROM regions WHERE id IN (50, 51, 52)
DROP TABLE regions
