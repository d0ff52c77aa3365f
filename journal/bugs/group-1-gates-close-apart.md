# The tables of a group closed their gates at different times

- **Found by** reading the code.
- **Symptom:** one table's sources could close their gates after 300 ms, and another's only after 1 s. The first table's writers wait for the last
  handoff vote, and its sources close the vote after 700 ms. In seven groups on a lightly loaded cluster, no vote was repeated for this cause.
- **Cause:** each member of a group had its own `HandoffBarrier` and its own leading source.
- **Fix:** a source is a pair of a member and a shard. The first source of the first member with moves leads all of them.
- **Limit:** the plans do not say which table is the busiest, so the leader may be a quiet source. The others then finish their running round first.
- **Test:** `HandoffBarrierTest`. `MultiTableChangeTest` moves partitions of two tables under load.
