# One emptied disk lost acknowledged writes during a rewind (protocol-3, windows-6)

- **Found by** model testers of the replication protocol and of the windows between steps.
- **Symptom:** after one lost disk, `accept-data-loss` offered only a copy without 200 acknowledged rows.
- **Cause:** a replica counts as empty during a rewind. It began one although only it and the primary had some commits
  (protocol-3), and it acknowledged commits before the rewind was recorded as complete (windows-6).
- **Fix:** the primary orders a rewind only after a commit of its term has replicated, and otherwise a clone beside the old data.
  A rewound server connects under a name outside the commit quorum until it is consistent. A clone discards the old data early only
  after another standby has acknowledged a commit, and an interrupted replacement of the data by a complete clone is resumed.
- **Rejected:** ending the rewind when the standby accepts connections. An overflowed snapshot delays that until a transaction ends,
  which can be waiting for this standby. The control file shows consistency without a connection.
- **Tests:** `testing/reproducers/protocol/disk_loss_during_rewind.py`, `windows/rewound_standby_discards_acknowledged_writes.py`.
  The first now interrupts a clone as well as a rewind; the second counts the inserts that are acknowledged.
- **Cost:** if the other standby fails between an election and its first commit, the old primary is cloned, after 4 s, instead of
  rewound. Writes wait for that clone or standby.
