-- A value that PostgreSQL computes once per statement or transaction is equal on all shards.
CREATE TABLE stamp (k int PRIMARY KEY, v int, changed timestamptz, created timestamptz DEFAULT now(), note text, CHECK (changed >= created)) PARTITION BY RANGE (k)
CREATE TABLE stamp_0 PARTITION OF stamp FOR VALUES FROM (0) TO (10)
CREATE TABLE stamp_1 PARTITION OF stamp FOR VALUES FROM (10) TO (20)
CREATE TABLE stamp_2 PARTITION OF stamp FOR VALUES FROM (20) TO (30)
INSERT INTO stamp (k, v) VALUES (0, 0), (10, 0), (20, 0)
INSERT INTO stamp VALUES (1, 1, now(), DEFAULT), (11, 1, now(), DEFAULT), (21, 1, now(), DEFAULT) RETURNING changed = created
INSERT INTO stamp SELECT g, 2, now() FROM generate_series(2, 22, 10) g RETURNING changed = created, created = now()
INSERT INTO stamp SELECT g, '3' FROM generate_series(3, 23, 10) g
SELECT v, count(DISTINCT created), count(DISTINCT changed) FROM stamp GROUP BY v
UPDATE stamp SET changed = current_timestamp, created = DEFAULT
SELECT count(DISTINCT changed), bool_and(changed = created) FROM stamp

SELECT count(*) FROM stamp GROUP BY now()
SELECT count(*) FROM (SELECT DISTINCT statement_timestamp() FROM stamp) times
SELECT count(*) FROM (SELECT now() - created FROM stamp GROUP BY now() - created) ages
SELECT k FROM stamp ORDER BY localtimestamp - interval '1 hour', v, k DESC LIMIT 4
SELECT now(), current_date::text, CASE WHEN k = 0 THEN NULL ELSE localtime(2) END, age(created) FROM stamp LIMIT 0
SELECT count(DISTINCT now), count(DISTINCT d), max(age(created + interval '1 year')) < '0' FROM stamp, now(), current_date d
SELECT count(*) FROM stamp GROUP BY pg_backend_pid(), pg_postmaster_start_time(), current_setting('port')

BEGIN
INSERT INTO stamp (k) VALUES (4)
INSERT INTO stamp_1 (k) VALUES (14)
UPDATE stamp SET changed = now() WHERE k = 14
UPDATE stamp SET changed = now() WHERE k <> 14
SELECT count(DISTINCT changed), count(*) FILTER (WHERE created = now()) FROM stamp
SELECT k FROM stamp WHERE k = 21 AND changed = now()
UPDATE stamp SET changed = statement_timestamp()
SELECT count(DISTINCT changed), bool_and(changed > now()) FROM stamp
COMMIT

UPDATE stamp SET changed = 'now', note = 'now' RETURNING changed = now(), note
SELECT count(DISTINCT changed) FROM stamp
SELECT count(*) FROM stamp GROUP BY 'now'::timestamptz + 0 * k * interval '1 s'
SET TIME ZONE 'Pacific/Chatham'
BEGIN
INSERT INTO stamp (k, changed, note) VALUES (5, 'now', 'call now or tomorrow')
INSERT INTO stamp (k, changed) SELECT g, ' NOW ' FROM generate_series(15, 25, 10) g
SELECT k, note FROM stamp WHERE changed = now()
SELECT timestamp 'now' = localtimestamp, time 'now' = localtime, timetz 'now' = current_time, date 'now' = current_date, lower('[now,)'::tstzrange) = now() FROM stamp
SELECT timestamptz 'tomorrow 10:00' = current_date + 1 + time '10:00', '{yesterday,today}' = ARRAY[current_date - 1, current_date] FROM stamp
COMMIT
SELECT k FROM stamp WHERE v = 'now' -- error
SELECT k FROM stamp WHERE changed = 'not now' -- error
SELECT missing FROM stamp WHERE changed = 'now' -- error

SELECT to_jsonb(r) FROM stamp r (renamed) -- unsupported
SELECT to_jsonb(r.*) FROM stamp r (renamed) -- unsupported
SELECT r.to_jsonb FROM stamp r (renamed) -- unsupported
SELECT renamed, v FROM (SELECT r.* FROM stamp r (renamed) WHERE r.renamed > 3) renamed_rows

UPDATE stamp SET v = q.x * 1000000 FROM random() q (x) -- unsupported
DELETE FROM stamp USING (VALUES (random())) q (x) WHERE x < 0.5 -- unsupported
UPDATE stamp SET note = txid_current() -- unsupported
UPDATE stamp SET note = gen_random_uuid() FROM unnest(ARRAY[1, 11]) keys (id) WHERE k = id
SET application.tenant = 'north'
UPDATE stamp SET note = current_setting('application.tenant') RETURNING note
ALTER TABLE stamp ALTER note SET DEFAULT current_setting('application.tenant'), ALTER v SET DEFAULT txid_current()
INSERT INTO stamp (k) VALUES (6), (16) -- unsupported
INSERT INTO stamp VALUES (7, 1), (17, DEFAULT) -- unsupported
INSERT INTO stamp SELECT generate_series(8, 28, 10) -- unsupported
UPDATE stamp SET v = DEFAULT -- unsupported
INSERT INTO stamp VALUES (9, 1), (19, 1) RETURNING note
INSERT INTO stamp VALUES (29) RETURNING v = txid_current()
DROP TABLE stamp
