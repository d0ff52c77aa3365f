# failover5-2: the agent does not follow a failover to a standby that lacks the adoption

- **Found by** a review of the documents; a reproducer confirms it. Open.
- **Symptom:** an asynchronous standby lags from before `adopt` until after a committed change, and is promoted. Its agent refuses it, or that
  table, instead of repeating the change.
- **Cause:** the record of the applied changes is missing. Such a server looks like a current one that was copied without the schema `lockstep`,
  on which a repeated `USING amount * 100` corrupts the rows (operator2-2, operator3-1).
- **Considered, not built:** comparing the table with its adopted definition. A conversion can leave the definition unchanged.
- **Way around:** give all servers the same definition, then `release` and `adopt`.
- **Test:** `adoption/failover_drops_reattached_partition.py --lost-adoption`, expected to fail.
