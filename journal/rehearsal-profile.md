# The rehearsal with parallel moves and isolated bulk work

**Questions.** One machine cannot show what 60,000 writes/s do beside a change. With sequential verification, reads from standbys, isolation and
the new write path: how long does today's partition take in each phase, do the busiest shard's standbys keep up while they serve the reads, and which
seconds still make a run invalid?

**Full size.** The rehearsal gives its small hosts ten times the writes of the real ones. So only 120 hosts can show whether isolation speeds up a
quiet shard, and whether change B now commits.
