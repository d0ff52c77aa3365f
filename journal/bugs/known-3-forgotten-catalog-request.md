# A version row was rolled back although its partitions existed

**Found by** a model tester of the known bugs. The gateway and shard 0 died in a migration's COMMIT, and over 4,096 catalog requests
preceded the shard's return.

**Cause.** The metadata had evicted the request's id, so the shard's question recorded an abort.

**Fix.** A request that decides prepared writes has an id that ends with `.permanent`, and such ids are never evicted. An
acknowledgement by the shards would need a new log command, and so a new metadata format.

**Cost.** About 50 bytes of metadata for each transaction that has both writes and table or partition DDL. Until all metadata
replicas are upgraded, an older one still evicts these ids.

**Tests.** `CatalogHandlerTest`, `known/version_row_after_many_requests.py`. The script passed once. It must send 4,100 requests in 190 s, so `bin/test` omits it.
