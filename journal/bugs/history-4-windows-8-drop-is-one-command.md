# DROP TABLE of several relations is not atomic

**Found by** a model tester of history and of windows.

**Symptom.** `DROP TABLE a, b` got 55006 after it had dropped `a` (history-4). The DROP of a partition that was being moved got
42P01 (windows-8).

**Cause.** The gateway sent one command for each name, and repeated a command with a partition id that the commit of the move had
replaced.

**Fix.** One `DropRelations` command validates every target before it drops any. After UNKNOWN_RELATION the gateway resolves the
names again.

**Test.** `history/refused_drop_deletes_earlier_tables.py`, `windows/drop_during_handoff_gets_undefined_table.py`,
`CatalogHandlerTest`.

**Cost.** A new log command.
