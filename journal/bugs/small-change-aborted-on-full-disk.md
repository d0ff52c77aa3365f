# A change of under 1 MiB was aborted on a disk that other files had filled

- **Found by** `lockstep chaos`.
- **Symptom:** `53100` at once, with "the copies and logs of the change occupy 0 MiB".
- **Cause:** the change aborted if its files exceeded the free space, and any file exceeds none.
- **Fix:** they must also exceed one WAL segment. The chaos checker accepts only this abort and the refusal of a change that does not fit.
- **Test:** `CaptureHazardTest.smallCopySurvivesADiskThatOtherFilesFill`.
