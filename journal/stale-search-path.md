# A backend can keep the retired namespace on its search path

## Problem

`noInsertReachesOnlyARetiredTable` (64 writers, 100 swaps) failed on PostgreSQL 18: one insert reached the
retired table, whose trigger refused it with 40001. No write was lost, but a read on that connection would
have returned the retired rows.

## Attempts

1. The first guess was that the test was wrong, because its writers bypass the agent's gate. With an
   advisory lock as the gate it failed again, in one run of one. So a statement that never touches the
   table, here the lock call, is enough to damage the connection.
2. With ten times the statement rate, 80 swaps produced no failure. That fits a backend which recomputes
   its path after a long idle period: if the rename's invalidation arrives during the computation, the
   result is marked valid all the same. This mechanism is inferred; it was not confirmed in a debugger.
3. A second catalog update after the swap would only narrow the window, so it was not built.

## Decision

After every swap, the agent assigns `search_path` again on each connection, once its next statement has
passed the gate. It first takes a new lock, because an open transaction would otherwise process the
invalidation during that very recomputation; a model's independent review found that gap in the first
version. The cost is one round trip per connection and swap.

The test now has two forms. Gated writers do what the agent does, and may see no error, as before. Ungated
writers, which no managed table has, may see only 40001. Both compare the row count with the commits. The review
judged this weaker than the old test: the ungated form tolerates 40001, and the gated form repeats the
agent's statements instead of running the agent. The same race through a real agent has no test.
