# Shards failed over because of their change's own bulk writes

- **Found by** a change on 120 hosts.
- **Symptom:** two primaries with median writes of about 100 ms handed over to hosts that were then as slow.
- **Cause and fix:** see [slow-hosts.md](../slow-hosts.md#needless-handovers-at-full-size).
- **Test:** `SlowHostSimulation`.
