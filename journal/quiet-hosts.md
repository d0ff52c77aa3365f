# What a quiet host waits for

**Question.** [At full size](scheduled-profile.md) the quiet shards are the tail of both changes, and their 2-core hosts are idle for a quarter of the time. What do their builds wait for?
One machine cannot answer that: its nodes share a disk, and replicate without a network. One triple of 2-core hosts, with the gateway on a fourth, is the smallest cluster that can.
