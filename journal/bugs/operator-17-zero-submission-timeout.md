# operator-17: `--submission-timeout 0s` was refused

**Found by** a model tester of the operator's tools.

**Symptom.** The command that an upgrade step prescribes exited with 2: "must be positive".

**Cause.** The option shared the converter of durations for which zero is invalid.

**Fix.** Its converter accepts zero.

**Test.** `operator/submission_timeout_zero_is_refused.py`.

**Cost.** None.
