# A restored cluster posted ABORTED for a change of its source

**Found by** a model tester, by reading.

**Cause.** A restore point had the `--notify` URL of every change. The restore aborts the undecided ones, so the new cluster posted that to the
source's receiver, with the `id` and `sequence` of the source's next events. The unencrypted repository also had the URL's secret.

**Fix.** The metadata of a restore point has no notification.

**Test.** `RestorePointRulesTest.aRestoredClusterPostsNoNotificationOfItsSource`.
