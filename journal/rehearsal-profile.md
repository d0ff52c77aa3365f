# The rehearsal with parallel moves and isolated bulk work

**Questions.** One machine cannot show what 60,000 writes/s do beside a change. With sequential verification, reads from standbys, isolation and
the new write path: how long does today's partition take in each phase, do the busiest shard's standbys keep up while they serve the reads, and which
seconds still make a run invalid?
