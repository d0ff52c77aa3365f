# clients-4, clients-8: a statement within the limits ended agents or the gateway

**Found by** a model tester of clients.

**Symptom.** One SELECT of 4 MiB with 2 million numbers ended a shard's agent, and its successor when the gateway repeated the read. A key
list of that size, 1,600 statements `SELECT $65535`, or 30 portals on unnamed statements ended the gateway.

**Cause.** Memory was charged by the length of the text. A token and its tree node occupy 107 to 187 bytes (measured on five statements), and
can be one character long. Parameter types were not charged, and a statement's memory was released while portals still used it.

**Fix.** The agents search for table names without retaining tokens, and parse under a reservation by token count (`ParserMemory`). The
gateway charges tokens and parameter types, and releases a statement with its last portal.

**Not done.** The gateway still repeats a read on a successor. It cannot tell a node that the read ended from any other failure, and
failovers depend on the repetition.

**Tests.** `clients/large_query_terminates_all_agents.py`, `clients/statements_exceed_gateway_memory_budget.py`.

**Cost.** A statement over 16 KiB is tokenized once more. One of over 1.6 million tokens gets 53200 with the default heap, and one of over
1,048,576 gets 54000 if an agent must parse it.
