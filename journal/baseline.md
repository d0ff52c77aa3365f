# The baseline

`94a0c09`, tagged `baseline`, is the first commit that commits a schema change under load. Its demo committed a
throttled copy over 2,000 partitions on 120 shards with three copies each, through two coordinator
kills, with no violation. On a 32-core machine at a load average of 150 to 200 that took 535 s: 162 s
to start, 90 s to load, 50 s for the change and about 200 s to check and clean up.

`lockstep bench` exists at that commit and prints the change time and the write p99 last, so later
commits are timed against it with the same command.

The first end-to-end run reported 21 violations. All were a bug in the checker: it fetched only rows
whose revision had changed, and took a row that clients had merely read for a missing one.
