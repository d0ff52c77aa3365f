# sql-5: an overload that only shard 0 had

**Found by** a model tester of SQL.

**Symptom.** `UPDATE orders SET total = get_price(quantity)` stored 50, 5 and 5: the other shards lacked `get_price(int)`, and called
`get_price(numeric)`.

**Cause.** A routine that names an unpartitioned table, or that a `DO` block creates, stays on shard 0. The design assumed that the other
shards then report 42883.

**Fix.** `SharedObjectDdl` refuses a statement after which a routine of shard 0 alone accepts the same name and argument count as a
routine that all shards have, a built-in one included. That covers both orders of creation, and renames. `verify` names existing pairs.

**Rejected.** A stub on the other shards: its signature can name a table's row type, and later DDL would have to maintain it.

**Tests.** `sql/overload_on_one_shard.py`, `sql/nested_ddl_forms.py`.

**Cost.** Such an overload needs another name, or PL/pgSQL. Four catalog queries for each statement on a shared object.

## Found in this fix by a model tester of routines

| Id | Symptom and cause | Result |
|---|---|---|
| routines2-2 | `age(users)` was refused, also in a restore, although no other shard has a value of that row type. | Such routines are exempt. `sql/nested_ddl_forms.py`; a backup of `cf2a13c9` was restored once. |
| routines2-3 | A cast whose function is on shard 0 only: the other shards used the I/O conversion. | The same check covers casts. `routines2/cast_on_one_shard.py`. |
| routines2-8 | A cluster of one shard has nothing to compare with, and `add-shards` did not check. | It [rehearses the copy first](moves-4-routines2-8-operator3-3-copied-routines.md). A refusal in the copy itself would leave the shard JOINING, which refuses the DDL that corrects it. |
