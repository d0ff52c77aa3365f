# The full test run took 73 minutes

With 216 reproducers, `bin/test` took 73 minutes on 32 cores, and two tests failed only on the saturated machine
([rewind-1](bugs/rewind-1-clone-instead-of-a-rewind.md), [clients-6b](bugs/clients-6b-copy-cancels-gateway-statement.md)). Each led to a fix in the product.

An idle default cluster uses 1.5 to 1.9 cores, mostly for metadata queries. That cost follows elapsed time, so on a saturated machine each test
ran 1.7 times longer and also used more processor time. Fewer concurrent test classes therefore finish sooner.

| Option | Measured | Verdict |
|---|---|---|
| 10 instead of 13 concurrent test classes, and reproducers only on idle processors | The Java groups took 29 instead of 40 minutes, with fewer reproducers beside them; one run each, together with the archive | Chosen |
| A class archive with linked classes | 52 instead of 69 CPU-seconds until a cluster of 7 nodes serves; no gain afterwards | Chosen |
| Linters beside the tests, on a copy of the sources | The tests start after 2 instead of 4 minutes | Chosen |
| Huge pages; higher compilation thresholds | No gain beyond the archive | Rejected |
| Less polling | Not tried | It would change the timing that the fault tests check |
| One cluster for several reproducers | Not tried | Scripts assume the placement of an empty cluster, and could pass without reaching their bug |
