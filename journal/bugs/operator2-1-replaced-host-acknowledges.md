# A replaced host acknowledged commits

- **Found by** a model tester of the operator's tools.
- **Symptom:** a frozen host resumed after `replace-host`, took its successor's slot and acknowledged commits. One emptied disk then lost them.
- **Cause:** a standby's name consisted of its index and the term, which a replacement leaves unchanged.
- **Fix:** the name changes when the primary learns a new address of the node. The primary then drops the old slot, and hands out the
  new name only by RPC, which the revoked certificate cannot use.
- **Rejected:** a new term for each affected shard, which stops it for at least 5 s while the third node is down.
- **Test:** `testing/reproducers/operator2/replaced_host_acknowledges_commits.py`.
- **Cost:** none. A running replaced PostgreSQL keeps trying to connect.
