# crash-retry: a change repeats a statement that crashes the server (partly open)

- **Symptom:** A node with 32 processors and a cgroup of 768 MiB ran 32 sorts, and the kernel killed a backend. Each new primary resumed the
  change and was killed in turn.
- **Cause:** The worker count followed only the processors, and a lost connection is always retried.
- **Fix:** A node has one worker per 384 MiB. When a primary ends, its agent looks in the server's log for a backend of a change that died of
  a signal, and tells the shard's other nodes. After three such crashes no bulk task is admitted, and the change fails.
  `ChangeResourceFaultTest` sends those signals. The run in the small cgroup was not repeated.
- **Open:** The log of an adopted server is out of reach, and a source does not know the backends that read for a move.
  An agent that is killed with its server loses its count.
