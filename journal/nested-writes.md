# Mirroring a row that one statement writes twice

**Problem.** AFTER triggers fire at the end of their statement. If a function updates a row that its calling statement
has written, the function's trigger fires first, and the outer trigger then mirrored the older value.

**Rejected: copy the key's current row in every trigger.** In `UPDATE … SET id = id - 1`, the first trigger would copy a
row whose old copy still holds its unique values. An upsert would also hide two rows that a conversion gives one key.

**Decision.** A trigger skips a version that is no longer current. It looks only if the version has an `xmax`, so a plain
insert or update runs no additional query. A nested trigger may find no copy, because the outer insert is still pending.
Each transaction counts those misses against the skipped inserts. A skipped insert without a miss means that the nested
trigger modified another row, and the statement fails.

A nested insert of a key that the calling statement has freed: see [known-15](bugs/known-15-nested-insert-of-a-freed-key.md).
