CREATE TABLE part (k int PRIMARY KEY, v int, tags int[], hour interval, "precision" int, "is" int, "user" int, body text COLLATE "und-x-icu") PARTITION BY RANGE (k)
CREATE TABLE part_0 PARTITION OF part FOR VALUES FROM (0) TO (10)
CREATE TABLE part_1 PARTITION OF part FOR VALUES FROM (10) TO (20)
CREATE TABLE part_2 PARTITION OF part FOR VALUES FROM (20) TO (30)
INSERT INTO part SELECT g, g, '{1,2}', '90 min', g, g, -g, repeat('x', 9000) FROM generate_series(0, 29) g
CREATE TABLE sale (id int PRIMARY KEY, part int)
INSERT INTO sale VALUES (1, 5), (2, 25), (3, 99)

-- Keywords as labels, columns and parts of type names
SELECT part.is distinct FROM part
SELECT k case FROM part UNION ALL SELECT 1 end
SELECT k and, v in, k is, k not, k between, k collate FROM part
SELECT hour::interval hour, precision::double precision FROM part
SELECT k, "user" FROM part ORDER BY user, k

-- A column takes precedence over a relation or a schema of the same name.
SELECT count(*) FROM sale JOIN part ON k = part WHERE part IS NOT NULL
SELECT count(*) FROM sale JOIN part ON k = part WHERE part::text = '25'
SELECT id, (SELECT count(*) FROM part WHERE part::text = '25') FROM sale
SELECT public.part FROM sale public
SELECT public.part.*, NULL::public.part IS NULL FROM part WHERE k > 27
SELECT (SELECT public.part.k FROM (SELECT 1 k) part) FROM part -- unsupported

-- The clauses after a parenthesized query belong to it.
(SELECT k FROM part ORDER BY k LIMIT 3) OFFSET 2
((SELECT k FROM part ORDER BY k DESC OFFSET 2)) LIMIT 3
WITH rows AS ((SELECT k FROM part order by k LIMIT 3) OFFSET 2) SELECT sum(k) FROM rows

-- Row comparisons, and conditions whose meaning depends on a setting
SELECT k FROM part, (SELECT 1, 15) pair WHERE (pair.*, k) = (1, 15, 25)
SELECT k FROM part, (SELECT) empty, (SELECT 25) one WHERE (empty.*, k, 5) = (one.*, 5, empty.*)
SET transform_null_equals = on
SELECT id FROM sale LEFT JOIN part ON k = part WHERE k = NULL
RESET transform_null_equals

-- ORDER BY, DISTINCT and GROUP BY items
SELECT k FROM part ORDER BY part.*
SELECT v % 10, k FROM part ORDER BY - -1, (2) LIMIT 4
SELECT count(*) FROM part GROUP BY DISTINCT ROLLUP (v % 2), ROLLUP (v % 2)
SELECT v % 2, k % 3, count(*) FROM part GROUP BY (1, 2)
SELECT length(part::text), count(*) FROM part GROUP BY ROLLUP (part)
SELECT count(DISTINCT round(1, k % 3)::text) FROM part GROUP BY round(1, k % 3)
SELECT bool_and(r >= previous) FROM (SELECT r, lag(r) OVER () previous FROM (SELECT random() r FROM part order by pg_catalog.random() LIMIT 25) sorted) pairs
SELECT max(body COLLATE "C") > max(body) FROM part
SELECT grouping((SELECT b.v FROM part b WHERE b.k = a.k)) FROM part a GROUP BY ROLLUP ((SELECT b.v FROM part b WHERE b.k = a.k)) -- unsupported

-- Set-returning functions
SELECT unnest(tags), count(*) FROM part GROUP BY 1
SELECT unnest(part.tags), unnest(tags), count(*) FROM part GROUP BY unnest(tags), tags
SELECT (tags).unnest, count(*) FROM part GROUP BY ROLLUP (1)
SELECT DISTINCT ON (v % 2) v % 2, (tags).unnest FROM part order by 1
SELECT generate_series(1, count(*) / 10) FROM part
SELECT EXISTS (SELECT generate_series(25, k) FROM part)
INSERT INTO part (k) VALUES (generate_series(9, 10)) ON CONFLICT DO NOTHING -- unsupported

-- A copy of a row has no system columns and another storage format.
SELECT pg_column_size(body) < 1000, pg_column_compression(body), count(*) FROM part GROUP BY 1, 2
SELECT pg_column_size(body) FROM part GROUP BY body -- unsupported
SELECT pg_column_compression(body) FROM part JOIN sale ON k = part -- unsupported
SELECT count(DISTINCT "tableoid") FROM part -- unsupported
SELECT k FROM part ORDER BY "tableoid"::int8 -- unsupported

-- PostgreSQL does not evaluate these divisions.
SELECT CASE WHEN (SELECT min(v) FROM part) > 0 THEN (SELECT sum(100 / v) FROM part) END
SELECT EXISTS (SELECT 1 / 0 FROM part)
SELECT 1 FROM part WHERE 100 / v = 1 HAVING true

INSERT INTO part (k) OVERRIDING USER VALUE VALUES (1) -- unsupported
DROP TABLE part
DROP TABLE sale
