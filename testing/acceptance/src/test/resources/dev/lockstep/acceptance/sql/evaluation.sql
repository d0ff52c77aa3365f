-- A key is rounded to its column's precision before a partition is selected, and so is a bound.
CREATE TABLE ticks (at timestamp(0) PRIMARY KEY, note text) PARTITION BY RANGE (at)
CREATE TABLE ticks_0 PARTITION OF ticks FOR VALUES FROM (MINVALUE) TO ('1999-01-01')
CREATE TABLE ticks_1 PARTITION OF ticks FOR VALUES FROM ('1999-01-01') TO ('2024-01-02')
CREATE TABLE ticks_2 PARTITION OF ticks FOR VALUES FROM ('2024-01-02') TO ('2024-01-03 00:00:00.2')
CREATE TABLE ticks_3 PARTITION OF ticks FOR VALUES FROM ('2024-01-03') TO (MAXVALUE)
INSERT INTO ticks VALUES ('2024-01-01 23:59:59.5') RETURNING at
INSERT INTO ticks VALUES ('1998-12-31 23:59:59.5'), ('1998-12-31 23:59:59.6'), ('infinity'), ('-infinity'), ('2024-01-03') RETURNING at
UPDATE ticks SET at = '2024-01-01 23:59:59.9' WHERE at = '2024-01-02' RETURNING at
SELECT at, tableoid::regclass::text FROM ticks

-- The untyped items of a list take the common type of all items.
INSERT INTO ticks VALUES ('2024-01-02 04:00')
SELECT at FROM ticks WHERE at IN ('2024-01-01 23:00-05', timestamptz '2023-01-01 00:00Z')
SELECT at FROM ticks WHERE at = ANY (ARRAY['2024-01-01 23:00-05', timestamptz '2023-01-01 00:00Z'])

-- An uncorrelated subquery is evaluated once, even if it is volatile.
SELECT count(DISTINCT r) FROM (SELECT (SELECT random()) r FROM ticks) sample
SELECT DISTINCT ON ((SELECT random())) 1 FROM ticks
UPDATE ticks SET note = (SELECT gen_random_uuid()) -- unsupported
UPDATE ticks SET note = (SELECT gen_random_uuid() WHERE ticks.at IS NOT NULL)
DROP TABLE ticks
SET seed = 0.5 -- unsupported

-- A shard without matching rows contributes no group.
SELECT count(DISTINCT 1), count(*) FROM events WHERE id < -1000

-- Set-returning functions are expanded after DISTINCT ON.
SELECT DISTINCT ON (flag) flag, generate_series(1, 2) FROM events order by flag

-- ORDER BY after a parenthesized query precedes that query's LIMIT.
(SELECT id, day FROM events LIMIT 3) ORDER BY id DESC, day

-- A column of USING has the common type of both sides.
SELECT id FROM events JOIN (SELECT generate_series(-15, 99)::numeric n) numbers USING (n) WHERE n / 2 * 2 = n

-- Field notation can call an aggregate, or a function of the whole row.
SELECT events.count, (events.n).sum FROM events
SELECT e.row_to_json::text FROM events e, kinds WHERE weight = 1

WITH a AS (SELECT 1 k) INSERT INTO counters (id) WITH b AS (SELECT 2) SELECT k FROM a WHERE k = 0
CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code int GENERATED ALWAYS AS IDENTITY) PARTITION BY RANGE (id)
CREATE TABLE tickets_0 PARTITION OF tickets FOR VALUES FROM (0) TO (100)
INSERT INTO tickets (code) OVERRIDING USER VALUE VALUES (500) -- unsupported
INSERT INTO tickets (code) VALUES (500) -- error
INSERT INTO tickets (id, code) VALUES (DEFAULT, 500) -- error
INSERT INTO tickets DEFAULT VALUES
DROP TABLE tickets

-- A computed key needs an assignment cast.
INSERT INTO counters (id) VALUES (btrim('4321')) -- error

-- An untyped constant takes the common type of a USING column.
SELECT count(*) FROM events JOIN (SELECT timestamp '2024-03-02' AS day) days USING (day) WHERE day < '2024-03-02 12:00'
SELECT count(*) FROM events NATURAL JOIN (SELECT timestamptz '2024-03-03 00:00Z' AS day) days WHERE day = '2024-03-02 19:00-05'

-- DO UPDATE detects a key of an earlier batch, but not one of an earlier statement.
CREATE TABLE upserts (id int PRIMARY KEY, n int, tags int[]) PARTITION BY RANGE (id)
CREATE TABLE upserts_0 PARTITION OF upserts FOR VALUES FROM (0) TO (100)
CREATE TABLE upserts_1 PARTITION OF upserts FOR VALUES FROM (100) TO (MAXVALUE)
INSERT INTO upserts SELECT i % 17000, i FROM generate_series(1, 17001) i ON CONFLICT (id) DO UPDATE SET n = excluded.n -- error
INSERT INTO upserts AS u SELECT i % 6000, i, ARRAY[i] FROM generate_series(1, 6001) i ON CONFLICT (id) WHERE n > 0 DO UPDATE SET n = 0 WHERE u.n < 0 RETURNING id -- error
BEGIN
INSERT INTO upserts VALUES (1, 0), (16999, 0)
SELECT id FROM upserts FOR UPDATE
INSERT INTO public.upserts SELECT i, i FROM generate_series(1, 17000) i ON CONFLICT (id) DO UPDATE SET n = excluded.n
SAVEPOINT loaded
INSERT INTO upserts SELECT i % 17000, 0 FROM generate_series(1, 17200) i ON CONFLICT (id) DO UPDATE SET n = 0 -- error
ROLLBACK TO loaded
INSERT INTO upserts SELECT i % 17000 + 1, 0 FROM generate_series(1, 17200) i ON CONFLICT (id) DO UPDATE SET n = 0 WHERE false
INSERT INTO upserts AS u SELECT * FROM upserts ON CONFLICT (id) DO UPDATE SET n = u.n + 1 WHERE u.id % 1000 = 1 RETURNING id, n
COMMIT
SELECT count(*), sum(n) FROM upserts
DROP TABLE upserts
