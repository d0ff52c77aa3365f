CREATE SCHEMA lockstep_t2_w2;
CREATE TABLE lockstep_t2_w2.in_place_vote (
    format_version integer,
    statements text[]
);
INSERT INTO lockstep_t2_w2.in_place_vote VALUES
	(1, '{"ALTER TABLE  \"lockstep_t2\".\"t\"  ADD weight int DEFAULT 7
"}');
