# Where the time goes with placement by steal time

**Questions.** [The last profile](scheduled-profile.md) ended with a target that had lost its processors, and with quiet shards whose hosts were idle for a quarter of the time. Does the plan now avoid such
a target? Do the quiet shards finish within twice the limit, and within the table's latency budget? Only 120 machines under 60,000 writes/s show the tail and the budget together.
