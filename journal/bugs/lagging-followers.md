# A query that never asked the leader

**Symptom.** In one run of `FailuresAtScaleTest`, a submission failed with "no metadata quorum answered within 3000 ms (metadata-3 did not answer)", although no replica was down. 360 PostgreSQL servers shared the replicas' disk.

**Measurement.** The failure did not recur in two runs, beside which a second client sent ten queries a second and timed an `fsync`. Its slow queries took 624, 1,204, 1,237, 1,921 and 1,931 ms, mostly while an `fsync` took 400 to 900 ms.
Those are close to multiples of the 600 ms for which a follower waits to apply the read index. The leader did not change, and the test's JVM paused for 0.8 s at most.

**Probable cause.** On slow disks all followers lag behind the leader's commit index together. A query of 3 s gave each attempt at least 700 ms, so it could end before it had asked the fifth replica. A coordinator's query of 2 s asked three.

**Wrong guess:** that reads need the disk. With the file system of all five replicas frozen for up to 4 s, no query took over 400 ms, because nothing committed and so no follower lagged.

**Fix.** A query's first rotation now fits into two thirds of its timeout. Its earlier attempts stay open, so a slow answer still counts. Forwarding from a lagging follower to the leader would save more time,
but adds a path to the accounting of serving leases.

The test also submitted with a node's timeout of 3 s, whereas `lockstep alter` has 10 s. It now uses the command's client.
