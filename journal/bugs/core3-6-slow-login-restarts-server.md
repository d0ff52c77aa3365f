# A slow login restarted a healthy server

**Found by** a model tester of the core, by reading; a test confirmed it.

**Cause.** The fix of known-11 took a postmaster for hung if it did not run for 10 s while a connection waited. It is also idle
while the new backend waits, for example for a lock on a catalog.

**Fix.** The probe opens and closes a TCP connection with each sample, which a healthy postmaster accepts.

**Cost.** One short-lived process each second while a login waits.

**Test.** `ConnectionProbeTest.ignoresALoginThatWaitsBesideAnIdlePostmaster`.
