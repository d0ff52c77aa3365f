CREATE SCHEMA lockstep_t3;
CREATE TABLE lockstep_t3.t (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0
)
PARTITION BY RANGE (day);
CREATE TABLE lockstep_t3.p0 (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0
);
CREATE TABLE lockstep_t3.p1 (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0
);
CREATE TABLE lockstep_t3.p2 (
    day integer NOT NULL,
    id integer NOT NULL,
    v text,
    n integer DEFAULT 0
);
ALTER TABLE ONLY lockstep_t3.t ATTACH PARTITION lockstep_t3.p0 FOR VALUES FROM (0) TO (1);
ALTER TABLE ONLY lockstep_t3.t ATTACH PARTITION lockstep_t3.p1 FOR VALUES FROM (1) TO (2);
ALTER TABLE ONLY lockstep_t3.t ATTACH PARTITION lockstep_t3.p2 FOR VALUES FROM (2) TO (3);
INSERT INTO lockstep_t3.p0 VALUES
	(0, 3, '3', 0),
	(0, 6, '6', 0),
	(0, 9, '9', 0);
INSERT INTO lockstep_t3.p1 VALUES
	(1, 1, '1', 0),
	(1, 4, '4', 0),
	(1, 7, '7', 0);
INSERT INTO lockstep_t3.p2 VALUES
	(2, 2, '2', 0),
	(2, 5, '5', 0),
	(2, 8, '8', 0);
ALTER TABLE ONLY lockstep_t3.t
    ADD CONSTRAINT t_pkey PRIMARY KEY (day, id);
ALTER TABLE ONLY lockstep_t3.p0
    ADD CONSTRAINT p0_pkey PRIMARY KEY (day, id);
ALTER TABLE ONLY lockstep_t3.p1
    ADD CONSTRAINT p1_pkey PRIMARY KEY (day, id);
ALTER TABLE ONLY lockstep_t3.p2
    ADD CONSTRAINT p2_pkey PRIMARY KEY (day, id);
ALTER INDEX lockstep_t3.t_pkey ATTACH PARTITION lockstep_t3.p0_pkey;
ALTER INDEX lockstep_t3.t_pkey ATTACH PARTITION lockstep_t3.p1_pkey;
ALTER INDEX lockstep_t3.t_pkey ATTACH PARTITION lockstep_t3.p2_pkey;
GRANT USAGE ON SCHEMA lockstep_t3 TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t3.t TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t3.p0 TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t3.p1 TO lockstep_app;
GRANT SELECT,INSERT,DELETE,TRUNCATE,UPDATE ON TABLE lockstep_t3.p2 TO lockstep_app;
UPDATE lockstep_t3.t SET n = 5 WHERE id = 1;
DELETE FROM lockstep_t3.t WHERE id = 2;
INSERT INTO lockstep_t3.t VALUES (0, 12, '12');
