#!/usr/bin/python3
"""A database with every kind of object, after changes, a move and membership changes, restores into another cluster.

Expected: equal definitions, privileges and rows; new ids; and equal effects of a later REVOKE.
SOURCE_LOCKSTEP selects the program of the source cluster, and TARGET_POSTGRES_BIN the PostgreSQL of the target.
"""

import difflib
import os
import re
import subprocess

from backup_trial import Cluster, create_backup_directory, execute_statements, log_message, report_verdict, use_postgres

import common

SOURCE_LOCKSTEP = os.environ.get("SOURCE_LOCKSTEP")
TARGET_POSTGRES_BIN = os.environ.get("TARGET_POSTGRES_BIN")
CODES = ", ".join(f"'c{index}'" for index in range(3000))
CREATE_OBJECTS = rf"""
CREATE EXTENSION citext; CREATE EXTENSION lo; CREATE EXTENSION pg_trgm

CREATE ROLE auditor; GRANT auditor TO reader

CREATE TYPE stage AS ENUM ('new', 'done'); CREATE TYPE position_pair AS (x int, system_user text);
CREATE TYPE weight_range AS RANGE (SUBTYPE = float8); CREATE COLLATION byte_order (LOCALE = 'C');
CREATE FUNCTION normalize_code(code text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper(code)';
CREATE FUNCTION is_valid_code(code text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE
  AS 'BEGIN RETURN normalize_code(code) = code; END';
CREATE FUNCTION get_key(code text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT normalize_code(code)';
CREATE DOMAIN depot_code AS text CHECK (is_valid_code(VALUE));
CREATE FUNCTION get_x(position_pair) RETURNS int IMMUTABLE RETURN ($1).x;
CREATE CAST (position_pair AS int) WITH FUNCTION get_x;
CREATE FUNCTION get_script() RETURNS text LANGUAGE sql AS $$SELECT 'json{chr(13)}
COPY depots FROM stdin;
\.'$$;
CREATE PROCEDURE commit_work() LANGUAGE plpgsql AS 'BEGIN COMMIT; END'

CREATE TABLE depots (id serial PRIMARY KEY, code depot_code UNIQUE, name text CHECK (is_valid_code(name)),
  key text GENERATED ALWAYS AS (get_key(name)) STORED, system_user text, json json, raster lo);
CREATE INDEX ON depots USING gin (name gin_trgm_ops);
CREATE TABLE hubs (weights weight_range, EXCLUDE USING gist (weights WITH &&)) INHERITS (depots);
CREATE UNLOGGED TABLE docks (id int GENERATED ALWAYS AS IDENTITY, depot_id int REFERENCES depots DEFERRABLE)
  WITH (fillfactor = 70);
CREATE TABLE salaries (amount int); CREATE TABLE bonuses (amount int); CREATE SEQUENCE tickets START 50 INCREMENT 5;
CREATE VIEW depot_names WITH (security_barrier) AS SELECT name, system_user FROM depots;
CREATE RULE keep_docks AS ON DELETE TO docks DO INSTEAD NOTHING;
CREATE STATISTICS depot_statistics ON code, name FROM depots; COMMENT ON COLUMN depots.json IS 'json';
ALTER TABLE docks ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY visible ON docks USING (id > 0)

GRANT EXECUTE ON FUNCTION lo_manage() TO application

CREATE TRIGGER unlink BEFORE DELETE ON depots FOR EACH ROW EXECUTE FUNCTION lo_manage(raster)

INSERT INTO depots (code, name, system_user, json) VALUES ('AMS', 'A', 'json FROM stdin;', '{{}}'),
  ('B', 'B', '\.', '1');
INSERT INTO hubs (code, weights) VALUES ('H', '[1,2)'); INSERT INTO docks (depot_id) VALUES (1);
INSERT INTO salaries VALUES (7); INSERT INTO bonuses VALUES (8);
SELECT nextval('tickets'), lo_from_bytea(4711, convert_to(repeat('content', 200000), 'UTF8'))

DO $$BEGIN
  CREATE TABLE journal (day int PRIMARY KEY) PARTITION BY RANGE (day);
  CREATE TABLE journal_all PARTITION OF journal DEFAULT; INSERT INTO journal VALUES (1);
END$$

CREATE FUNCTION sum_salaries() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(amount) FROM salaries';
CREATE FUNCTION sum_bonuses() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT sum(amount) FROM bonuses'

CREATE MATERIALIZED VIEW depot_count AS SELECT count(*) FROM depots

REVOKE SELECT ON bonuses FROM application; GRANT UPDATE (system_user) ON depots TO auditor;
ALTER DEFAULT PRIVILEGES REVOKE SELECT ON SEQUENCES FROM reader

CREATE TABLE events (day int, id bigserial, stage stage, label text, code varchar(9), system_user text, json json,
  obsolete int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (MINVALUE) TO (1);
CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (1) TO (2)

CREATE TABLE usage (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE accounts (id int PRIMARY KEY, name text COLLATE byte_order) PARTITION BY HASH (id);
CREATE TABLE accounts_0 PARTITION OF accounts FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE accounts_1 PARTITION OF accounts FOR VALUES WITH (MODULUS 2, REMAINDER 1)

CREATE TABLE regions (name text PRIMARY KEY, id int GENERATED ALWAYS AS IDENTITY (INCREMENT -2))
  PARTITION BY LIST (name);
CREATE TABLE regions_north PARTITION OF regions FOR VALUES IN ('no', 'se');
CREATE TABLE regions_south PARTITION OF regions FOR VALUES IN ('it', 'es')

CREATE FUNCTION set_label() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN IF NEW.day < 0 THEN SELECT label INTO NEW.label FROM labels; END IF; RETURN NEW; END'

CREATE TRIGGER set_label BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION set_label()

CREATE TABLE labels (label text)

CREATE EXTENSION hstore; CREATE DOMAIN login AS citext CHECK (VALUE IS DISTINCT FROM 'root');
CREATE FUNCTION is_admin(name citext) RETURNS boolean IMMUTABLE RETURN CASE name WHEN 'admin' THEN true ELSE false END;
CREATE TABLE users (email citext, tags hstore); INSERT INTO users VALUES ('Ann'), ('ann');
CREATE VIEW user_pairs AS SELECT email FROM users JOIN users other USING (email);
CREATE POLICY hide_root ON users USING (email IS DISTINCT FROM 'root');
CREATE TRIGGER skip_update BEFORE UPDATE ON users FOR EACH ROW WHEN (OLD.tags IS DISTINCT FROM NEW.tags)
  EXECUTE FUNCTION suppress_redundant_updates_trigger()

CREATE FUNCTION find_user(int) RETURNS users LANGUAGE sql AS 'SELECT * FROM users ORDER BY email::text OFFSET $1'

CREATE FUNCTION find_user(text) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM users WHERE email = $1::citext'

INSERT INTO events (day, stage, label, code, json) SELECT n / 10, 'new', 'A', 'c1', '[]' FROM generate_series(5, 19) n;
INSERT INTO accounts SELECT n, 'é' FROM generate_series(1, 9) n;
INSERT INTO regions VALUES ('no'), ('it')

ALTER TABLE events DROP obsolete, ALTER system_user TYPE varchar(20), ADD CHECK (code IN ({CODES}));
CREATE INDEX ON events (system_user) WHERE stage = 'new'; COMMENT ON COLUMN events.json IS 'it''s json'

ALTER TYPE stage ADD VALUE 'late' BEFORE 'done'
""".split("\n\n")
if not TARGET_POSTGRES_BIN:
    # From release 17, PostgreSQL itself calls these routines without the search path.
    CREATE_OBJECTS.append("""
      CREATE FUNCTION get_index_key(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT {0}normalize_code($1)';
      CREATE FUNCTION count_hubs() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM {0}hubs';
      CREATE INDEX ON depots (get_index_key(name)); CREATE MATERIALIZED VIEW hub_count AS SELECT count_hubs()""")
    VERSION = subprocess.check_output([f"{os.environ['LOCKSTEP_POSTGRES_BIN']}/postgres", "--version"], text=True)
    CREATE_OBJECTS[-1] = CREATE_OBJECTS[-1].format("" if re.search(r"\) 1[56]", VERSION) else "public.")
ADD_IMMOVABLE_OBJECTS = [
    "ALTER TABLE accounts ADD pair position_pair, ADD email citext",
    "CREATE TABLE events_5 PARTITION OF events FOR VALUES FROM (5) TO (6) PARTITION BY HASH (id)",
    "CREATE TABLE events_5_0 PARTITION OF events_5 FOR VALUES WITH (MODULUS 2, REMAINDER 0)",
    "CREATE TABLE events_5_1 PARTITION OF events_5 FOR VALUES WITH (MODULUS 2, REMAINDER 1)",
    "INSERT INTO events (day, id) SELECT 5, -n FROM generate_series(1, 9) n",
    "UPDATE accounts SET pair = (id, 'a'), email = 'A'",
]
# The refresh of this view fails on a later row.
STALE_VIEW = [
    "CREATE TABLE divisors (value int); CREATE MATERIALIZED VIEW quotients AS SELECT 1 / value FROM divisors",
    "INSERT INTO divisors VALUES (0)",
]
# Stored rows violate four constraints after this, and "known_code" reads a table that is loaded later.
SET_LIMIT = "CREATE OR REPLACE FUNCTION get_limit() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN {}; END'"
STALE_CHECKS = [
    SET_LIMIT.format(100),
    "CREATE DOMAIN volume AS int CONSTRAINT low_volume CHECK (VALUE < get_limit())",
    "COMMENT ON CONSTRAINT low_volume ON DOMAIN volume IS 'a limit'",
    "ALTER DOMAIN volume ADD CONSTRAINT late_volume CHECK (VALUE < 2 * get_limit()) NOT VALID",
    "CREATE TABLE zones (code text); INSERT INTO zones VALUES ('a')",
    "CREATE FUNCTION is_zone(text) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT $1 IN (TABLE public.zones)'",
    "CREATE TABLE crates (code text CONSTRAINT known_code CHECK (is_zone(code)),"
    " size int CONSTRAINT low_size CHECK (size < get_limit()));"
    " CREATE TABLE boxes (CONSTRAINT known_code CHECK (is_zone(code))) INHERITS (crates);"
    " COMMENT ON CONSTRAINT known_code ON crates IS 'it''s known';"
    " INSERT INTO crates VALUES ('a', 50); INSERT INTO boxes VALUES ('a', 1)",
    "CREATE TABLE loads (id int PRIMARY KEY CHECK (id > 0), volume volume,"
    " weight int CONSTRAINT low_weight CHECK (weight < get_limit())) PARTITION BY RANGE (id);"
    " CREATE TABLE loads_1 PARTITION OF loads FOR VALUES FROM (1) TO (2);"
    " CREATE TABLE loads_2 PARTITION OF loads FOR VALUES FROM (2) TO (3)",
    "INSERT INTO loads VALUES (1, 1, 1), (2, 50, 50)",
    SET_LIMIT.format(10),
]
VALIDATE_CHECKS = [
    SET_LIMIT.format(100),
    "ALTER TABLE crates VALIDATE CONSTRAINT low_size",
    "ALTER TABLE loads VALIDATE CONSTRAINT low_weight",
]
EXPECTED_DIFFERENCES = (
    r"differ from the backup: MATERIALIZED VIEW DATA public quotients[^;]*by zero[^;]*;"
    r' table "loads": constraint low_weight is [^;]*NOT VALID[^;]*; table "loads": missing [^;]*weight[^;]*;'
    r' constraint "low_volume" of DOMAIN public.volume is NOT VALID[^;]*;'
    r' constraint "low_size" of TABLE public.crates is NOT VALID[^;]*$'
)
RELATIONS = "crates loads depots hubs docks salaries bonuses journal depot_names depot_count".split()
RELATIONS += ["user_pairs", "events", "accounts", "regions"]
QUERIES = [
    *(f"SELECT t::text FROM {relation} t" for relation in RELATIONS),
    "SELECT md5(lo_get(4711)), get_script(), pg_has_role('reader', 'auditor', 'USAGE')",
    "SELECT is_admin('Admin'), find_user('ANN'::text)",
    "SELECT partition_name FROM lockstep.partitions",
    "SELECT table_name, column_name, udt_name, is_nullable, column_default, collation_name"
    " FROM information_schema.columns WHERE table_schema = 'public'",
    "SELECT replace(indexdef, '\"', '') FROM pg_indexes WHERE tablename IN ('events', 'accounts', 'regions', 'depots')",
    "SELECT conname, contype FROM pg_constraint WHERE conrelid = 'events'::regclass AND contype <> 'n'",
    "SELECT tgname FROM pg_trigger WHERE tgrelid = 'events'::regclass",
]


def read_state(cluster):
    """Returns lines that describe the database, and the effect of changed table privileges on its routines."""
    with cluster.open_connection() as connection:
        lines = [f"{query[:40]}: {row}" for query in QUERIES for row in sorted(map(str, connection.execute(query)))]
    if not TARGET_POSTGRES_BIN:
        dump = subprocess.check_output(
            [f"{os.environ['LOCKSTEP_POSTGRES_BIN']}/pg_dump", "--schema-only", "--exclude-schema=lockstep*"]
            + [cluster.get_primary_url(0)],
            text=True,
        )
        lines += sorted(line for line in dump.splitlines() if not line.startswith(("--", "\\")))
    url = cluster.get_login_url("application")
    for statement in ("", "REVOKE SELECT ON salaries FROM application", "GRANT SELECT ON salaries TO application"):
        execute_statements(cluster, [statement])
        for function in ("sum_salaries", "sum_bonuses"):
            lines.append(f"{statement}: {cluster.log_statement(f'SELECT {function}()', url)}")
    return lines + [str(cluster.log_statement("SELECT nextval('tickets'), nextval('depots_id_seq')"))]


def write_backup(directory):
    with Cluster(shards=2) as source:
        execute_statements(source, CREATE_OBJECTS + STALE_VIEW)
        source.run_command("cluster", "add-shards", "--count", 1, check=True)
        source.run_command("move", "accounts_0", "--to", 2, check=True)
        execute_statements(source, ["INSERT INTO events (day) SELECT 1 FROM generate_series(1, 20)"])
        source.run_command("cluster", "remove-shards", 1, check=True)
        execute_statements(source, ADD_IMMOVABLE_OBJECTS + STALE_CHECKS)
        source.run_command("backup", directory, check=True)
        execute_statements(source, VALIDATE_CHECKS)
        return read_state(source)


def find_repeated_ids(cluster):
    statements = [
        "CREATE TABLE events_2 PARTITION OF events FOR VALUES FROM (2) TO (3)",
        "INSERT INTO events (day) SELECT n % 3 FROM generate_series(1, 9) n; INSERT INTO regions VALUES ('se'), ('es')",
    ]
    execute_statements(cluster, statements)
    return [
        f"{table} repeats the ids {ids}"
        for table in ("events", "regions")
        if (ids := cluster.log_statement(f"SELECT id FROM {table} GROUP BY id HAVING count(*) > 1"))
    ]


def run_trial():
    with create_backup_directory() as directory:
        program, common.LOCKSTEP = common.LOCKSTEP, SOURCE_LOCKSTEP or common.LOCKSTEP
        expected = write_backup(directory)
        common.LOCKSTEP = program
        with use_postgres(TARGET_POSTGRES_BIN), Cluster(shards=3) as target:
            errors = target.run_command("restore", directory).stderr
            log_message(errors)
            if not re.search(EXPECTED_DIFFERENCES, errors):
                return True, f"the restore must report only quotients and the violated constraints: {errors[-900:]}"
            query = "SELECT convalidated FROM pg_constraint WHERE conname = 'low_volume'"
            states = [target.log_statement(query, target.get_primary_url(shard_id)) for shard_id in range(3)]
            if states != [[(False,)]] * 3:
                return True, f"convalidated of low_volume is {states} on the three shards"
            execute_statements(target, VALIDATE_CHECKS)
            for shard_id in range(3):
                with target.open_connection(target.get_primary_url(shard_id)) as shard:
                    shard.execute("ALTER DOMAIN public.volume VALIDATE CONSTRAINT low_volume")
            problems = [line for line in difflib.unified_diff(expected, read_state(target), n=0) if line[0] != "@"]
            problems += find_repeated_ids(target)
            verification = target.run_command("verify")
            problems += [verification.stdout] * bool(verification.returncode)
    print(*problems, sep="\n")
    return bool(problems), f"{len(problems)} differences in {len(expected)} lines"


report_verdict(run_trial)
