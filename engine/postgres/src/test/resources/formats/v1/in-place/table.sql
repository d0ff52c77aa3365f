CREATE SCHEMA lockstep_t2;
CREATE TABLE lockstep_t2.t (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0
)
PARTITION BY RANGE (day);
CREATE TABLE lockstep_t2.p0 (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0
);
CREATE TABLE lockstep_t2.p1 (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0
);
CREATE TABLE lockstep_t2.p2 (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0
);
ALTER TABLE ONLY lockstep_t2.t ATTACH PARTITION lockstep_t2.p0 FOR VALUES FROM (0) TO (1);
ALTER TABLE ONLY lockstep_t2.t ATTACH PARTITION lockstep_t2.p1 FOR VALUES FROM (1) TO (2);
ALTER TABLE ONLY lockstep_t2.t ATTACH PARTITION lockstep_t2.p2 FOR VALUES FROM (2) TO (3);
INSERT INTO lockstep_t2.p0 VALUES
	(0, 3, '3', 0),
	(0, 6, '6', 0),
	(0, 9, '9', 0),
	(0, 12, '12', 0);
INSERT INTO lockstep_t2.p1 VALUES
	(1, 4, '4', 0),
	(1, 7, '7', 0),
	(1, 1, '1', 5);
INSERT INTO lockstep_t2.p2 VALUES
	(2, 5, '5', 0),
	(2, 8, '8', 0);
ALTER TABLE ONLY lockstep_t2.t
    ADD CONSTRAINT t_pkey PRIMARY KEY (day, id);
ALTER TABLE ONLY lockstep_t2.p0
    ADD CONSTRAINT p0_pkey PRIMARY KEY (day, id);
ALTER TABLE ONLY lockstep_t2.p1
    ADD CONSTRAINT p1_pkey PRIMARY KEY (day, id);
ALTER TABLE ONLY lockstep_t2.p2
    ADD CONSTRAINT p2_pkey PRIMARY KEY (day, id);
ALTER INDEX lockstep_t2.t_pkey ATTACH PARTITION lockstep_t2.p0_pkey;
ALTER INDEX lockstep_t2.t_pkey ATTACH PARTITION lockstep_t2.p1_pkey;
ALTER INDEX lockstep_t2.t_pkey ATTACH PARTITION lockstep_t2.p2_pkey;
GRANT USAGE ON SCHEMA lockstep_t2 TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t2.t TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t2.p0 TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t2.p1 TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t2.p2 TO lockstep_app;
