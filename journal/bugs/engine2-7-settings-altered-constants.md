# engine2-7: extra_float_digits and array_nulls altered a change's constants

- **Found by:** A model tester of the engine.
- **Symptom:** With `extra_float_digits = 0`, a new default and an existing CHECK were rounded. With `array_nulls = off`, a NULL
  element became the string "NULL".
- **Cause:** A change prints definitions and parses them again, in sessions that have the client's settings.
- **Fix:** Under either setting, the planning and each shard's preflight print every definition of the table and its dependents, and
  refuse the change if a constant would not survive. A default is evaluated under the client's precision and printed exactly.
- **Test:** `ComputedValueTest.settingThatWouldAlterAConstantIsRefused` and `floatsAreConvertedWithTheOutputPrecisionOfTheSession`;
  the case engine2-7.
- **Rejected:** Exact settings for the whole change, which alter conversions to text. Switching them around each statement: about as
  many statements print definitions as convert rows, often in one transaction.
- **Cost:** That refusal. A shard that is down during the preflight is not checked for definitions that only it has.
