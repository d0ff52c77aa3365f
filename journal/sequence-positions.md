# Advancing a sharded sequence

After a data-only dump was loaded, `setval` was refused and new rows got the ids 1, 2 and 3 again.

Granting `setval` and sending it to every shard would give all shards the same next value. The gateway instead evaluates
the arguments as an ordinary query, and each agent moves its sequence by a whole number of its own steps.

- The first version counted those steps from the start value. On adopted servers that were interleaved with `RESTART`,
  all start values are equal, so the servers would have generated the same ids. They count from `last_value`.
- It never moves backwards: servers can also use disjoint ranges, and a retry after a failure must be harmless.
- Reading and setting the position races with `nextval` and with a swap, so the agent takes the lock of `ALTER SEQUENCE`.
