#!/usr/bin/python3
"""`release staging.events` releases public.events; gateways then return one server's rows without an error.

Before that, a refused `adopt` must leave the stored logins unchanged.
--control: the other table's name differs too.
"""

from trial_support import IS_CONTROL, AdoptedServers, report_verdict


def run_trial():
    with AdoptedServers() as cluster:
        for shard_id in range(2):
            cluster.create_table_on_server(shard_id, "events", shard_id)
        cluster.start_lockstep()
        cluster.run_command("adopt", cluster.shard_file, "public.events", check=True)
        stored_logins = cluster.read_json("credentials/external-servers.json")
        other_file = cluster.work_directory / "other.txt"
        other_file.write_text(cluster.shard_file.read_text().replace("20GB", "30GB"))
        for shard_id in range(2):
            cluster.execute_on_server(shard_id, "ALTER TABLE events ADD note text")
        adoption = cluster.run_command("adopt", other_file, "events")
        if "another definition" not in adoption.stderr:
            raise RuntimeError(f"adopt exits with {adoption.returncode}: {adoption.stdout} {adoption.stderr}")
        if cluster.read_json("credentials/external-servers.json") != stored_logins:
            return True, "a refused adopt has rewritten external-servers.json"
        name = "staging.invoices" if IS_CONTROL else "staging.events"
        release = cluster.run_command("release", name)
        rows = cluster.log_statement("SELECT count(*) FROM public.events")
        return (
            release.returncode == 0 or rows != [(200,)],
            f"release {name} exits with {release.returncode}; public.events has {rows} of 200 rows",
        )


report_verdict(run_trial)
