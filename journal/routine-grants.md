# Routines and their callers' privileges

## Problem

[Isolation](routine-isolation.md) makes every routine SECURITY DEFINER. So `application` bypassed row security through an
ordinary function, and `reader` ran any SQL as the owner through `crosstab`.

| Option | Against it |
|---|---|
| No default `EXECUTE` | Every harmless function, also in a default or a check, would need a grant. |
| A twin of each login without the internal namespaces | It has another name, so a policy on `current_user` silently returns no rows. Every ACL must be mirrored. |
| Keep static bodies SECURITY INVOKER, with a fixed search path | Isolation would again depend on reading text, and a miss is a wrong answer. Names resolve differently. |
| Default `EXECUTE` only while the caller could run the body | Refuses a function on a table with row security instead of filtering. Any word that equals a restricted name counts. Chosen, and the only one built. |

Reading text suffices here because the operator writes the bodies. A client supplies SQL only through dynamic SQL or compiled
code, and both always need a grant.

A one-way revocation would depend on the order of a migration: `REVOKE ALL` and then `GRANT SELECT` on a table would lose its
functions. So an event trigger recomputes the default grants after each DDL statement. An explicit `GRANT` equals the default in the
ACL, so it is recognized in the statement's text, by name; overloads share the result. Triggers fire without an `EXECUTE` check,
so the DDL that would make one exceed `application` is refused.

## Cost

PostgreSQL 15 on a shared machine, one cluster each, not alternated. Queries and writes do no work for it.

| | Before | First version | Without nested loops |
|---|---|---|---|
| 300 tables and 300 functions in one `DO` block | 1.8 s | 19.2 s | 10.1 s |
| A later `CREATE TABLE` through a gateway | 49 to 56 ms | 111 to 116 ms | 67 to 82 ms |

## The migration from the shared role

It granted fixed privileges, which undid each `REVOKE`. It now copies the ACL entries of the old roles. Those owned the tables, so
without `FORCE` no policy applied to them: rewriting `current_user` alone would still have hidden rows. Policy DDL takes
ACCESS EXCLUSIVE, which a prepared transaction blocks until the primary serves, so it is a separate step that is retried.
