CREATE TABLE events (id bigint, day date, "Kind" text DEFAULT 'none', label text COLLATE "und-x-icu", n int CHECK (n > -15), amount numeric(20, 3), ratio real, flag boolean, at timestamptz, span interval, doc jsonb, tags int[], blob bytea, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)
CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (MINVALUE) TO ('2024-03-02')
CREATE TABLE events_2 PARTITION OF events FOR VALUES FROM ('2024-03-02') TO ('2024-03-03')
CREATE TABLE "Events 3" PARTITION OF events FOR VALUES FROM ('2024-03-03') TO ('2024-03-05')
CREATE TABLE events_5 PARTITION OF events FOR VALUES FROM ('2024-03-05') TO (DATE '2024-03-05' + 1)
CREATE TABLE public.events_6 PARTITION OF public.events FOR VALUES FROM ('2024-03-06') TO ('2024-03-10')

CREATE TABLE counters (id serial PRIMARY KEY, value numeric, doc json) PARTITION BY RANGE (id)
CREATE TABLE counters_low PARTITION OF counters FOR VALUES FROM (-10) TO (3)
CREATE TABLE counters_middle PARTITION OF counters FOR VALUES FROM (3) TO (5000)
CREATE TABLE counters_high PARTITION OF counters FOR VALUES FROM (5000) TO (MAXVALUE)

CREATE TABLE readings (at timestamptz DEFAULT now(), id int, created timestamptz DEFAULT now(), PRIMARY KEY (at, id)) PARTITION BY RANGE (at)
CREATE TABLE readings_old PARTITION OF readings FOR VALUES FROM (MINVALUE) TO ('2020-01-01 00:00Z')
CREATE TABLE readings_2020 PARTITION OF readings FOR VALUES FROM ('2020-01-01 00:00Z') TO ('2021-01-01 00:00Z')
CREATE TABLE readings_new PARTITION OF readings FOR VALUES FROM ('2021-01-01 00:00Z') TO (MAXVALUE)

CREATE TABLE kinds (name text PRIMARY KEY, weight int)
INSERT INTO kinds VALUES ('a', 1), ('B', 2), ('unused', 3)
