# What a failed gateway leaves behind

Two things outlived a gateway that crashed or paused, and each was first reproduced by a test. A
decision record stayed for ever, because only its gateway deleted it. And a paused gateway's open
transactions kept their row locks: another client's UPDATE was still waiting after 40 s.

## Collecting decision records

A commit record is needed while any shard has the transaction prepared. An abort record is needed while
the deciding transaction could still insert a commit record; its key is what makes that insert fail.

| Option | Outcome |
|---|---|
| Delete by age | Rejected: a shard can be down, or a gateway paused, for any time |
| Store the participants, and let each acknowledge | Rejected: a new format, a write per participant, and no answer for abort records |
| Observe that nobody can need the record | Chosen: no format change, and it also removes the records of the first release |

These were compared by reasoning. The deciding shard reads the keys of its records, and then, in order:

1. It waits until every local transaction that is open has ended, by virtual transaction id.
2. It asks every shard for its prepared transactions. A shard answers only after a later write of its
   own has replicated.
3. It deletes the records that no shard listed.

Why no later question gets a different answer:

- **Aborted stays aborted.** The gateway generates the token after the deciding transaction has written,
  so that transaction began before any prepare and before the abort record. After step 1 it has ended,
  and no other transaction has the token. A PREPARE that arrives late makes its shard ask again, which
  writes a new abort record.
- **Committed is never asked again with effect.** The commit record follows all prepares, so no prepare
  is late. A shard that does not list the transaction has committed it. The replicated write proves that
  this commit survives a failover, and that the shard was not a deposed primary which never saw the
  prepare. A question that was already in flight gets "aborted", for a transaction that no longer exists.

Writing down the first argument found a bug. `COMMIT_WITH_DECISION` inserted its record before it checked
that a transaction was open, so on a link without one the record autocommitted, and the other shards
committed their half. No gateway sent that sequence; the agent now refuses it.

A long transaction on the deciding shard, or any shard without a primary, delays collection. Each shard
is asked until it has answered once, so one dead shard does not cause 120 × 120 calls every round.

## Detecting a paused gateway

TCP keepalives were already on, but the kernel of a stopped process answers them.

| Option | Outcome |
|---|---|
| `idle_in_transaction_session_timeout` | Rejected: it ends a healthy client's idle transaction |
| The agent probes the gateway's control port | Rejected: a new direction through firewalls, where a blocked port would end healthy transactions |
| A heartbeat on each session link | Rejected: the agent does not read that link while a statement runs |
| One more connection per shard that lists the links in use, once a second | Chosen |

- The agent counts silence in its own maintenance rounds, not by the clock. An agent that was itself
  paused would otherwise expire every session before it had read the heartbeats in its socket buffer.
- Expiry closes the PostgreSQL connection and frees its pool permit, but keeps the link for three more
  minutes. With the link closed, the COMMIT of a gateway that resumes would be 40003 instead of 40001.
- A gateway of link version 1 sends no heartbeats, so its sessions do not expire. The first release's
  gateway, run against new agents, committed a transaction that had been idle for 13 s.
