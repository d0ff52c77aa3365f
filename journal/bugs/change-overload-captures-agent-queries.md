# change-overload: an overload of a built-in function fails a change (open)

- **Found by:** A model developer, while testing a restore.
- **Symptom:** On Lockstep's own servers, after `CREATE FUNCTION unnest(float8[])` in `public`, a change aborts with 42725. An overload that matches
  better is called instead: with four definitions of `concat(text)` and `concat(text, text)`, changes were right, failed with 42601, or aborted
  because the copy's definition differed. None committed a wrong result; other names were not tried.
- **Cause:** The sessions of a change have the client's `search_path`. `ClientSearchPath` confines it only for adopted tables.
- **Not attempted:** Confining it everywhere alters the deparsed text that running changes have stored, and the name resolution of their mirrors.
  Qualifying `unnest` would repair one name of many.
- **Way around:** Rename the overload.
- **Test:** `InPlaceChangeTest.changeIgnoresAnOverloadOfUnnest` is expected to fail.
