# A change can wait for a node of 0.2.0

- **Found by** reading the code; no trial has shown it.
- **Cause:** `MovePreflight` permits added moves if every node that answers within 2 s supports them. A primary of 0.2.0 reports no move revision,
  and `ChangePlanner` opens no vote until every shard has reported that of the plan.
- **Open.** Requiring an answer of every node would disable the moves whenever one host is down. The wait ends with the node's upgrade.
- **Trial:** with a shard node or the coordinator at 0.2.0 and answering, the plan permitted no added move and the change committed.
