# `bench` lost its result if a shard node was down at the end

- **Found by:** A run in which a killed node was not restarted.
- **Symptom:** The command failed after the change, without its latencies or the check of the clients' record.
- **Cause:** It read every shard host's disk counter, and a refused connection ended the run.
- **Fix:** The disk bytes are those of the hosts that answered both readings. The unread standbys still make the run invalid.
- **Test:** `ResourceUsageTest`.
