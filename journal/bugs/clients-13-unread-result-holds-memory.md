# Clients that did not read failed other clients' large statements

**Found by** a model tester of clients. Two stalled queries with parameters of 24 MB gave every statement over 64 KiB 53300.

**Cause.** The agent kept a request, and its reservation, until it had relayed the whole response.

**Fix.** It drops both at the first row (`ReservedRequest`).

**Cost.** None.

**Test.** `clients/unread_result_holds_request_memory.py`.
