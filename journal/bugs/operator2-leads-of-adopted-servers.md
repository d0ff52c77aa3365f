# Three smaller bugs of adopted servers

**Found by** a model tester of the operator's tools, as leads.

| Symptom | Cause | Fix and cost | Test |
|---|---|---|---|
| A replaced agent kept copying, and ignored `pause` and `cancel` (operator2-11). | The metadata refuses its certificate, and a copy needs no quorum. | An agent detaches if another one polls the database and the metadata does not answer. One query every 500 ms. | `operator2/replaced_agent_stays_attached.py` |
| A refused `adopt` stored its logins. | It compared the definition after it had written the file. | It compares first. A stopped local cluster starts in two steps. | `operator2/release_ignores_schema.py` |
| A copy could wait for a writer in another database of the instance. | `Watermark` matched a lock by the relation's OID alone. | It also matches the database. | `WatermarkTest` |

**Regression.** `adopt` first read the catalog without starting the agents, which the metadata of a new cluster waits for. So `adopt` after
`cluster init` timed out. `adoption/partition_job_during_adopt.py` found it. A cluster that has never run now skips that read.
