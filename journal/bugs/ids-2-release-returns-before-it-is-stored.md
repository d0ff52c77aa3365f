# ids-2: `release` returned before any server had stored it

- **Found by** a model tester of the operator's tools.
- **Symptom:** `metadata recover` after an immediate loss of the metadata made the table adopted again.
- **Cause:** the command waited for the agents only after the last table.
- **Fix:** it makes each serving agent store the new catalog. It does not wait for the others, because `release` is the way out for an agent that
  refuses to attach. If none serves, only the metadata has the release.
- **Test:** `AdoptedCatalogTest`.
- **Cost:** up to 10 s while an agent does not answer.
