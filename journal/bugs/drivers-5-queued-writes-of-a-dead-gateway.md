# A dead gateway's queued writes overwrote later ones

**Found by** a model tester of drivers. Seconds after a gateway's death, an unrelated INSERT started its UPDATEs, which overwrote
hundreds of acknowledged values.

**Cause.** The agent started batches only when its read buffer was empty. If the link stalled or closed inside a message, the
earlier writes stayed queued until the next write of any gateway.

**Fix.** Batches start unless a complete message is buffered. A batch discards the writes of a closed link before it executes.

**Cost.** A busy link can start a batch once per read of its buffer.

**Tests.** `WriteLinkTest`, `drivers/queued_write_commits_after_later_write.py`.
