# core4-2: a hung disk under the lease holder's log stopped every failover

- **Found by** a model tester of the core, with `fsfreeze`.
- **Symptom:** no election started for as long as the disk hung, and the holder kept its lease.
- **Cause:** logging was synchronous. The failover thread blocked on its first line, while the thread that renews the lease logs nothing.
- **Fix:** every node writes its log on one thread. A caller waits for it for up to 500 ms, so that a killed node has normally lost no line.
  After that, 10,000 writes are queued and further ones discarded.
- **Test:** `NonBlockingOutputStreamTest`. With the fix and the holder's log frozen, a write to a killed primary's shard succeeded after 5 s;
  that trial is not in CI.
- **Cost:** lines are lost if the log hangs for long, or if the node exits meanwhile.
