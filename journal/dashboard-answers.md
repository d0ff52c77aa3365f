# The dashboard's two questions

An on-call engineer asks whether a change hurts the application, and why its slowest shard is slow. The page had the p99 of one second, without
COMMIT, and a percentage per shard. In [one full-size run](scheduled-profile.md#change-a-with-a-slow-target-commit-5d23728c), `status` showed 91.4% and
an ETA of 10 to 36 s for four minutes.

## Where the latency history lives

| Option | Verdict |
|---|---|
| In the coordinator | Not built. A takeover loses it, and shards do not see the gateway's or the network's share. |
| In the metadata | Not built. Hours of histograms do not belong in the Raft log. |
| In the browser | Not built. A page that is opened late has nothing, and neither has `status`. |
| In each gateway, with an appended file | Chosen. A reader sends the intervals, and sums the gateways' histograms. |

The throttle already counted COMMIT on the shards. It does not count a transaction's statements or `PREPARE TRANSACTION`.

## The remaining time

The 91.4% had two causes. A move estimated its rows once, and reported at most that many as copied, so its progress stopped while the copy chased the
growth. And the mean rate of ten minutes kept the ETA short. Now the estimate follows the source's size, the chase takes `remaining / (copy rate - growth rate)`,
and the ETA is at least the time since the last progress.

Growth is measured per partition. The shrinking of a shard's remaining work would have been simpler, but every added move would look like growth for ten minutes.

## One run at 120 shards

2,000 partitions of 1,000 rows, one replica, 400 writes/s, `--relocate always`, a limit of 400 rows/s, on a shared 32-core machine with a load average of 200 to 420.
Chromium opened the page 100 s after the submission. It had the baseline and the whole chart, also after two takeovers. Today's partition was
"not converging" at 88 to 126 rows/s against a growth of 270 to 279. After `throttle 0` the page predicted 7 s, and the vote opened within about 15 s of that command.

| Resource | Median, ms | Maximum, ms | JSON, kB | Compressed, kB |
|---|--:|--:|--:|--:|
| The change | 238 | 3,470 | 337 | 26 |
| Its effect on writes | 105 | 2,538 | 36 | 4 |

**What it got wrong.** The page said "within budget", with a p99 of 391 ms, while the load generator measured 5,407 ms. The generator's own send delay had a p99 of
5,243 ms: up to 53 of its 64 connections were blocked, and a gateway cannot see a client's queue. The verdict now also names blocked writes. The baseline of 233 ms included the
load's warm-up, so the budget was generous; the chart shows that.

The same run had no metadata quorum for about 70 s during Begin, with all processors busy. The cause was not investigated.
