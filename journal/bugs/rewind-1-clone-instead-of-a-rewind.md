# rewind-1: a former primary was cloned although it could be rewound

- **Found by** `ShardReplicaTest.rewindsADivergedPrimaryWithoutCloning`, once, on a saturated machine. No log was kept, and 42
  repetitions on one core each passed. So the cause of that failure is an inference.
- **Cause:** a rewound server replays from the redo point of the last common checkpoint, but `pg_rewind` keeps the target's segments
  only from that checkpoint's record. A successor that had restarted creates its slots after the promotion, and has recycled
  the earlier segments by then. The test's two initial clones switch segments during each other's checkpoints; a log of a passing run shows
  that. On a busy shard, most checkpoints span segments.
- **Fix:** the segments are hard-linked before `pg_rewind`, and those from the redo point to the record are restored.
- **Same mistake:** `pg_rewind` that could not connect had changed nothing, yet its server counted as empty. It now keeps its data and
  vote, and has three attempts.
- **Rejected:** creating the slots before every promotion. A restarted standby may accept no connection until then.
- **Still cloned:** a server whose rewind, or the recovery after it, is interrupted, and one whose redo segment neither side has.
- **Tests:** `rewindsADivergedPrimaryWhoseSuccessorRecycledTheRedoSegment`, which used to accept a clone, and
  `rewindsADivergedPrimaryWithoutCloning`, which now begins with a refused connection.
- **Cost:** none.
