# An added move can abort a change that needs no move

- **Trial:** on three hosts, `CREATE INDEX` ran in place on a table with one value of 40 MB, and `ReassignPartitions` moved that partition.
  The change aborted with "a row of over 32 MiB cannot move to another shard; shorten it, or use --relocate never". The table stayed intact.
- **Cause:** a target's permanent failure is a no vote, and the metadata refuses a move back to the owner. By the code, a replay that cannot catch up has the
  same effect, and its reason does not name the option.
- **Open.** A fix cancels the move and restarts the owner's build, which has released the partition durably.
