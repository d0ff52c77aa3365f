#!/usr/bin/python3
"""A verified backup cannot be restored if a trigger calls an extension's function that the operator had to grant.

Expected: restore exits with 0. Actual: it exits with 2 at CREATE TRIGGER, before any sharded table is restored.
The function of a second trigger has lost its grant, and must not regain it.
--control omits the trigger.
"""

from backup_trial import IS_CONTROL, report_verdict, run_round_trip

STATEMENTS = [
    "CREATE EXTENSION lo",
    "CREATE TABLE images (id int, raster lo)",
    "INSERT INTO images VALUES (1, NULL)",
    "GRANT EXECUTE ON FUNCTION lo_manage() TO application",
    "CREATE EXTENSION tcn",
    "CREATE TABLE albums (id int PRIMARY KEY)",
    "GRANT EXECUTE ON FUNCTION triggered_change_notification() TO application",
    "CREATE TRIGGER notify AFTER INSERT ON albums FOR EACH ROW EXECUTE FUNCTION triggered_change_notification()",
    "REVOKE EXECUTE ON FUNCTION triggered_change_notification() FROM application",
]
TRIGGER = "CREATE TRIGGER unlink BEFORE UPDATE OR DELETE ON images FOR EACH ROW EXECUTE FUNCTION lo_manage(raster)"
QUERY = (
    "SELECT id, has_function_privilege('application', 'lo_manage()', 'EXECUTE'),"
    " has_function_privilege('application', 'triggered_change_notification()', 'EXECUTE') FROM images"
)

report_verdict(lambda: run_round_trip(STATEMENTS + ([] if IS_CONTROL else [TRIGGER]), QUERY))
