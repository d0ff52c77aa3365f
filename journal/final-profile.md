# Where the time goes in release 0.3

**Questions.** Since [the last profile](steal-aware-profile.md), sources close their gates in order, a new primary admits handshakes at a bounded rate, and slow primaries have their own forecast. None of that has run at full size.
What are the times and latencies of both changes in consecutive runs, beside a control on the same hosts? And what do a slow disk, a starved primary and the loss of a zone cost at 60,000 writes/s?
Only 120 shard machines show the tail, the handoff of many sources and a third of the shards failing over together.
