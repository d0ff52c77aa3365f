# Fourteen contradictions between documents

**Found by** a review of the documents of `cf2a13c9`. The stronger statement holds, except where the last column says why it cannot.

| | Subject | Result |
|---|---|---|
| CT1 | The order of command line and shard nodes in the upgrade to 0.2.0 | The command line is first; its new options wait for the nodes. |
| CT2 | A running change in an upgrade | It continues on upgraded nodes. A released 0.1.0 node cannot be taught a later format. |
| CT3 | Triggers on Lockstep's own servers | They work (`TriggerTest`). |
| CT4 | Partition DDL during a change | It works in every phase, and waits during a vote. A table's first partitioned range is still refused with `55006`; no fix was tried. |
| CT5 | Direct DDL during a copy | It is applied on adopted servers. Lockstep's own servers have no direct clients, and there it aborts the change. |
| CT6 | The shard count of a restore | A leaf is stored with the bounds of its range, so a shard can have only one of a range ([design](../hash-partitions.md)). |
| CT7 | 50 or 500 ms at a swap | The gate gives a gateway's transaction 50 ms. The lock request terminates others after 500 ms. |
| CT8 | Whether a cleanup terminates sessions | That of a copy terminates no reader. Dropping a hidden column needs ACCESS EXCLUSIVE on the live table, which overlapping readers would deny for ever. |
| CT9 | Rollbacks of under 2 s | Nothing is lost with three replicas and one rolled-back disk. A single replica has no other copy. |
| CT10 | Two replicas down and a third rolled back | One combination is indistinguishable from a restart, in which P4 requires an answer. |
| CT11 | What a new host receives | Only the output of `export-host`. `replace-host` and two documents told operators to copy all credentials, including `ca.key`. |
| CT12 | Missed votes | 100 of them abort a change, because every change must end. |
| CT13 | Direct queries at an in-place swap | They are terminated only after long transactions have kept overlapping; the change could not end otherwise. |
| CT14 | Restoring a metadata majority | Only together with every shard. |
