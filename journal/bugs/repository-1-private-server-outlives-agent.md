# A restore's private server outlived its agent

- **Found by** a model tester of the repository.
- **Symptom:** after SIGTERM during `restore --partition`, the private PostgreSQL kept running until the agent's next start. A node that
  was killed while it staged a cluster's restore kept the partial copy, up to a shard's size, until the next restore.
- **Cause:** the agent's shutdown did not include `RepositoryService`, and its start deleted only exports.
- **Fix:** the shutdown cancels the restores, stops their servers and deletes their files. The shutdown and the start also delete a staging that has no completion marker.
- **Limit:** after SIGKILL of the agent alone, the private server runs until the next start, like the replicas' servers. A complete staging stays if its command
  dies before it replaces the metadata; the next restore deletes it.
- **Test:** `testing/reproducers/operator2/stopped_agent_leaves_private_server.py`.
