# Where a gateway's CPU time goes

**Question.** A gateway takes 65 µs per write against a target of 35, and the busiest host 66% of the release's CPU time against 60%. Is there a large part to remove?
**Neither figure has improved.** All measurements here are from one shared machine with a load average of 80 to 110, so only shares and CPU times count.

## The gateway

One profile (async-profiler, 12,133 samples) of a gateway with 1,000 TLS clients at 10,000 writes/s. It took 87 µs per write, and the cluster was 0.4 s behind.

| Part | Share of the samples |
|---|--:|
| Writing to sockets, mostly one `write` per reply, including the loopback delivery | 19% |
| Reading from sockets; 5 points of it are acknowledgements, probably because the replies were late | 12% |
| TLS, without the sockets | 11% |
| Bind and Execute: parsing 4%, routing 3%, the write link 6% | 21% |
| The selector | 6% |
| Freezing and thawing virtual threads | 5% |

System calls are 36%, or 31 µs, and no function has 4% by itself. Without any of Bind and Execute, a write would still take 69 of the 87 µs.
So 35 µs needs fewer system calls per client request, for example through io_uring, and not a faster routing path.

## The busiest host

The guess was that the 15% of writes that update a row pay for a generic plan on the partitioned parent. On PostgreSQL 15 with 17 partitions,
a transaction of 18 such updates took 706, 586 and 533 µs of CPU time, and 533, 533 and 446 µs on the partition itself. That is 6 µs per update,
or 0.05 cores at 60,000 writes/s. It would bypass the parent's privileges, policies and statement triggers, so it was not built.

## Built, but not measured

Both trade latency for CPU time, which a saturated machine cannot show: it batches wake-ups by itself. They are in the history, and reverted.

| Commit | Expected |
|---|---|
| "Poll the sockets of a busy gateway at intervals" | *Estimate:* 5 µs less per write at 10,000/s, and 0.2 ms more for each message through that gateway |
| "Start deferrable batches every 4 ms" | [Earlier](write-path-saturation.md), 3.0 and 3.2 cores instead of 3.2 to 3.5, with a p99 of 23 and 75 ms |
