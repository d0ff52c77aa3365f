# Two replicas of a shard were placed on one host

- **Found by** a model tester of the operator's tools.
- **Symptom:** `cluster init --hosts db1,db2,db3 --shards 4` put two replicas of two shards on db1.
- **Cause:** the last ring had four or five nodes, any two of which share a shard, while hosts rotated regardless of rings.
  `add-shards` had its own copy of that rotation.
- **Fix:** `ClusterLayout` assigns the hosts for both commands. A ring's nodes get different hosts, and the remainder gets a ring of
  its own if the hosts are too few. Fewer than three hosts are refused, except for a cluster on a single host.
- **Tests:** `ClusterLayoutTest`, `testing/reproducers/operator/init_places_two_replicas_on_one_host.py`.
- **Cost:** up to two more nodes. Existing clusters keep their placement.
