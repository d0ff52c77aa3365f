-- Joins, subqueries, set operations and window functions
SELECT k.name, count(e.id) FROM kinds k LEFT JOIN events e ON e."Kind" = k.name GROUP BY 1 ORDER BY 1
SELECT k.name FROM kinds k LEFT JOIN events e ON e."Kind" = k.name WHERE e.id IS NULL
SELECT e.*, weight FROM events e JOIN kinds ON "Kind" = name WHERE id > 3
SELECT a.id, b.day FROM events a JOIN events b USING (id) WHERE a.day = '2024-03-02' AND b.n > 3
SELECT count(*) FROM events a FULL JOIN events b USING (day) WHERE day = '2024-03-02'
SELECT count(*) FROM events NATURAL JOIN events_2
SELECT id FROM events WHERE n = (SELECT max(n) FROM events) AND day = '2024-03-02'
SELECT name, (SELECT count(*) FROM events WHERE "Kind" = name AND n > weight) FROM kinds
SELECT name FROM kinds WHERE NOT EXISTS (SELECT FROM events WHERE "Kind" = name)
SELECT id FROM events_2 UNION SELECT id FROM "Events 3" ORDER BY 1 LIMIT 9
SELECT id FROM events EXCEPT SELECT 1
(SELECT id FROM events ORDER BY id LIMIT 3)
WITH recent AS (SELECT * FROM events WHERE day > '2024-03-02') SELECT day, count(*) FROM recent GROUP BY day
WITH events AS (SELECT 1 AS day) SELECT * FROM events WHERE day = 1
SELECT id, day, rank() OVER (ORDER BY label), sum(n) OVER (PARTITION BY id) FROM events ORDER BY id, day
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM events
SELECT tag, count(*) FROM events, unnest(tags) tag GROUP BY tag
SELECT count(*) FROM (SELECT FROM events) s
SELECT a, b FROM events e (a, b) WHERE b = '2024-03-02'
TABLE events
SELECT (SELECT count(*) FROM events), (SELECT max(id) FROM events_2), EXISTS (SELECT FROM events)
SELECT c2, count FROM (SELECT -id AS c2, id AS c1, 1 AS count FROM events ORDER BY c1 LIMIT 5) s
(SELECT max(day) FROM events) UNION ALL (SELECT '2020-01-01' FROM events LIMIT 1)
SELECT weight, (SELECT max(id + weight) FROM events) FROM kinds

-- Name resolution and expression forms
SELECT public.events.id FROM public.events ORDER BY public.events.id DESC LIMIT 2
SELECT -id AS id FROM events ORDER BY id LIMIT 3
SELECT -id AS id FROM events ORDER BY id + 0 LIMIT 3
SELECT id % 2 AS id, count(*) FROM events GROUP BY id
SELECT id % 10 + 1, count(*) FROM events GROUP BY id % 10
SELECT count(*) FROM events GROUP BY flag
SELECT flag FROM events GROUP BY flag
SELECT 1 FROM events HAVING true
SELECT 'constant', NULL, count(*) FROM events GROUP BY 1
SELECT DISTINCT 'constant', NULL FROM events
SELECT (SELECT count(e.id)) FROM events e
SELECT count(*), sum(n), avg(n), min(day) FROM events WHERE false
SELECT count(DISTINCT n), count(*) FROM events WHERE id < 0
SELECT day, flag, grouping(day, flag), sum(n) FROM events GROUP BY CUBE (day, flag)
SELECT count(DISTINCT e) FROM events e
SELECT to_jsonb(e) - 'blob' FROM events e ORDER BY amount, id, day LIMIT 4
SELECT id, unnest(tags) FROM events ORDER BY 1, 2 LIMIT 20
SELECT id FROM events ORDER BY id USING > LIMIT 4
SELECT id FROM events ORDER BY (id, day) LIMIT 4
SELECT day FROM events ORDER BY day FETCH FIRST 2 ROWS WITH TIES
SELECT id FROM events ORDER BY id LIMIT (SELECT 3)
SELECT id FROM events ORDER BY id LIMIT 2.5 OFFSET NULL
SELECT 1 FROM events LIMIT 9223372036854775807 OFFSET 5
SELECT FROM events LIMIT 3
SELECT id FROM events WHERE id = 5 ORDER BY day FOR UPDATE
SELECT count(DISTINCT now()) FROM events
SELECT count(*) FROM events WHERE day < current_date
SELECT count(*) FROM events WHERE day < 'tomorrow' AND day > '-infinity'
SELECT count(*) FROM events WHERE day = ANY ('{2024-03-02,2024-03-05}')
SELECT count(*) FROM ONLY events
SELECT count(*) FROM events TABLESAMPLE BERNOULLI (100)
SELECT tableoid::regclass::text, count(*) FROM events GROUP BY 1 ORDER BY 1
SELECT tableoid::regclass, id FROM events

-- Errors and refusals
SELECT missing FROM events -- error
SELECT id, count(*) FROM events -- error
SELECT id FROM events ORDER BY 7 -- error
SELECT id FROM events LIMIT -1 -- error
SELECT 1 / (id - id) FROM events -- error
SELECT id FROM events WHERE day = '2024-02-30' -- error
SELECT id FROM events WHERE day = 5 -- error
SELECT id FROM events ORDER BY id LIMIT 1 FOR UPDATE -- unsupported
SELECT tableoid, count(*) FROM events GROUP BY 1 -- unsupported
CREATE VIEW all_events AS SELECT * FROM events -- unsupported

-- Output settings must not affect the values that are merged.
SET extra_float_digits = -5
SET IntervalStyle = sql_standard
SELECT max(ratio / 7), sum(span) FROM events
BEGIN READ ONLY
SELECT * FROM events ORDER BY label, id, day
COMMIT
