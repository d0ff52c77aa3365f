# Described parameter types failed after a copy, or without server 0

**Found by** a model tester of the fixes of drivers-1 and drivers-3, which had caused both. Statements got XX000 "cache lookup failed".

**Cause.** A copy replaces a table's row type, whose OID the statement kept (commit2-2). A translation expired while adopted
server 0 was down, and the OID was then sent untranslated (commit2-3).

**Fix.** A table's row type is inferred again, as before; PostgreSQL checks the field types of a binary row. A translation stays
in use until a newer one is known, and a Describe stores the type's name for translations without shard 0.

**Cost.** Two queries per user-defined parameter type and gateway.

**Tests.** `commit2/row_type_parameter_after_copy.py`, `commit2/enum_statements_need_shard_zero.py`.
