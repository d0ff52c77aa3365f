-- The statement sequence of Knex, on the table "tooled".
CREATE TABLE tool_version (id serial PRIMARY KEY, name text);
CREATE TABLE tool_lock (is_locked int);
INSERT INTO tool_lock VALUES (0);
INSERT INTO tooled VALUES (1), (1001), (2001);

-- Knex runs a batch of migrations in one transaction, between two updates of its lock table.
BEGIN;
UPDATE tool_lock SET is_locked = 1 WHERE is_locked = 0;
ALTER TABLE "tooled" RENAME "amount" TO "mass";
INSERT INTO tool_version (name) VALUES ('rename');
SELECT table_name FROM information_schema.tables
WHERE table_name = 'tool_version' AND table_schema = current_schema();
ALTER TABLE "tooled" ALTER COLUMN "mass" DROP DEFAULT;
ALTER TABLE "tooled" ALTER COLUMN "mass" DROP NOT NULL;
ALTER TABLE "tooled" ALTER COLUMN "mass" TYPE bigint USING ("mass"::bigint);
ALTER TABLE "tooled_pair" ADD COLUMN "priority" integer;
CREATE INDEX "tooled_mass_index" ON "tooled" ("mass");
CREATE TYPE "tooled_kind" AS ENUM ('a', 'b');
ALTER TABLE "tooled" ADD COLUMN "kind" "tooled_kind";
COMMENT ON COLUMN "tooled"."kind" IS 'by Knex';
INSERT INTO tool_version (name) VALUES ('convert');
UPDATE tool_lock SET is_locked = 0;
COMMIT;

SELECT attname, format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid), col_description(attrelid, attnum)
FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
WHERE attrelid = '"tooled"'::regclass AND attnum > 1 AND NOT attisdropped ORDER BY attnum;
