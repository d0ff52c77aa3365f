# Another table's swap aborted a change

**Symptom.** In the repeated [operations check](../promise-check-0.3-operations.md), a change ended ABORTED with "cannot disable or drop the triggers of a change that moves partitions". One second earlier, a retained change with moves had
committed on another table. Nothing was lost.

**Cause.** After each `ALTER TABLE`, an event trigger looks for a disabled trigger of a move whose tuple has `age(xmin) <= 0`, meaning "written by this transaction". That is also true of a transaction with a later id that has
committed. A retention's swap disables its change's triggers, so every `ALTER TABLE` in an older transaction failed. The audit's logs were not kept; `MoveTriggerGuardTest` shows the same error with two sessions.

**Fix.** The writer must also be in progress, which for a visible tuple means this transaction or one of its subtransactions. A primary replaces the earlier function when it starts.
