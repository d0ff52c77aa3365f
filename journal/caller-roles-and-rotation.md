# Caller roles and credential rotation

**Callers.** The first version, "Check callers' roles and export each host's own secrets", kept a table of method
names and allowed every unlisted method to every node. The roles are now a constructor argument of `RpcMethod`, and
those of a metadata command come from an exhaustive `switch`, so an omission is a compile error. That caught
`SetRejectedPartitions` in the first rebase.

Three first guesses were too strict, which reading the senders showed. `Finish` is not only a coordinator's: any
reader of a status sends it, including a shard that resolves a prepared transaction. That shard also calls
`GetProgress`. The dashboard calls `ProbeReplicas` with the gateway's certificate.

**Revocation.** Only one design was built. A list in the Raft log would reach nodes that were down, but `replace-host`
must work without a quorum. One file per host would need a lock among its nodes. So each serial number is an empty
file, and the list only grows. A handshake check alone misses open connections and resumed TLS sessions, so each RPC
checks too, and shards close revoked data links. Writes do no additional work.

A running node's certificate is not rotated: it would still answer probes on open connections while its own calls
failed, which could prevent a failover.

**Passwords.** An update carries one login, so a stale operator copy cannot revert another. The reader's password was
a hash of the operator's; the first rotation stores it, so rotating `operator` does not change it.
