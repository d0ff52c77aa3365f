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
a hash of the operator's, which a former operator could still compute. It is now generated, and rotating `operator`
replaces a derived one.

**PostgreSQL passwords.** A role has one password, and it travels in the WAL, so a disk can be older or newer than its node's file.

| Option | Against it |
|---|---|
| Certificates only | PostgreSQL would need a signed revocation list, and the data path would use TLS on loopback. |
| Rotation by rolling restart | A restarted standby could not stream from a primary with the old password. |
| Keep the previous password too | Fails for a disk that is two rotations old. |
| Each primary assigns its node's passwords before it waits for standbys; after 28P01 the supervisor logs in with the node's certificate | A node that missed the update cannot replicate, so all must be up. Chosen, and the only one built. |

`pg_hba.conf` uses its first matching line, so the certificate login has its own source address, 127.0.0.254.

**Raft port.** Ratis serves client and administration calls beside replication. Its trust manager now accepts only the subjects of
the metadata replicas, which covers every service without an interceptor.
