# An agent that logged its start and nothing else

## Problem

After a power loss in [the audit](final-audit.md#open), shard-90 logged `started`, and its port refused
connections 0.3 s and 32 s later. Its peers logged their first role 0.7 s after their start. Nobody
recorded whether the process still existed. **The cause remains unknown.**

## Review of the start path

| Candidate | Finding |
|---|---|
| A stale `postmaster.pid` names the agent or one of its threads | Excluded. A signal requires the name `postgres` and the data directory as working directory. That cleanup also ends before `started`. |
| The node's own pid file, or a watcher of its parent | `node run` has neither. |
| An exception in the main thread, or no heap | Both print a message. The log is not buffered. |
| The port is closed by the agent | Only by the shutdown hook. |
| SIGHUP, SIGINT or SIGTERM | **Possible: the shutdown logged nothing.** It now logs the signal, also during the start. |
| The host's network failed and the agent ran | **Possible: the wait for the metadata was logged only at debug level.** It is now logged once per replica. |
| SIGKILL | Possible. No process can log it, but it is now the only one of these without a message. |

The review found another bug, with a different symptom. A `postmaster.pid` of NUL bytes, which a power loss
can leave, made every start of the agent fail with `Nul character not allowed`. It is now deleted like any
stale one.

## The two other hosts still wait

Could they have resumed from the positions in the metadata? No. Those are about 2 s old. Suppose that the
absent primary A and the standby B acknowledged a write after the last record, and B returns on a disk from
just before that write. B and C reach every recorded position, exactly as after a harmless power loss, and
their election loses the write. [That loss was reproduced](recent-rollbacks.md) before the wait existed.
Equal positions on B and C prove nothing either, since C may lag to the same point.

The remedy for an agent that exits is a service manager. `deploy/lockstep@.service` restarts it after 1 s.
