# Row security on the copy of an adopted table

**Problem.** A member of `pg_read_all_data` needs no grant to read the shadow and the logs. If a direct client enabled row security during a
copy, they stayed readable until the agent's next poll, and for as long as the agent was down ([adoption-7](bugs/adoption-7-shadow-bypassed-row-security.md)).
The retired table had the same gap after the swap, and nothing polled it.

| Option | Against it |
|---|---|
| Poll, as before | The gap has no bound while no agent runs. |
| An event trigger | It needs a superuser. |
| A policy that reads the live table's flag | Tried earlier: `pg_dump` fails under any policy, so it costs as much as the chosen option. |
| The capture trigger enables row security | It protects only later writes, and takes an exclusive lock in a client's transaction. Not built. |
| Row security without a policy on every shadow, log and retired relation, from its creation | `pg_dump` by such a member fails during a copy. Chosen. |

The last option had been rejected twice for that `pg_dump`. It is the only one without a gap. Its cost is an error that has no effect, and two ways
around it: `BYPASSRLS`, which PostgreSQL's documentation suggests for that role, and `--exclude-schema`. The leak had no error at all.

The statement is not among the clone's `tableStatements`, because those are part of a partition's fingerprint, which a resumed change of 0.2.0 compares.
The poll remains for such a change. The swap has two more `ALTER TABLE` for each relation without row security; their time was not measured.
