package dev.lockstep.audit;

/** The conditions that the promises of docs/guarantees.md imply for a {@link History}. */
enum Check {
  COMMITTED_SCHEMA("P1", "each visible schema is that of a committed change"),
  CURRENT_SCHEMA("P1", "no schema is older than the last reported commit"),
  VISIBLE_COLUMNS("P1", "a wildcard returns exactly the committed columns"),
  FINAL_SCHEMA("P1", "each partition ends with the last committed column and index"),
  SINGLE_SCHEMA("P2", "an operation sees one schema of each table"),
  MONOTONIC_SCHEMA("P2", "a connection never returns to an older schema"),
  STABLE_DECISION("P3", "no later reply contradicts a reported decision"),
  STORED_DECISION("P3", "each shard stores exactly the commits"),
  STATUS_AVAILABLE("P4", "no reply is UNKNOWN after 60 s with a metadata majority"),
  VOTE_ENDS("P4", "a voting or decided change is final within 60 s of quorum"),
  ACKNOWLEDGED_WRITE("P5", "each acknowledged write is present"),
  FAILED_WRITE("P5", "a failed or rolled-back write has no effect"),
  ATOMIC_WRITE("P5", "a write of unknown outcome is on all of its rows or none"),
  NO_EXTRA_WRITE("P5", "no row or write is duplicated, or lacks a request"),
  STORED_ROW_COUNT("P5", "the shards store as many rows as a gateway returns"),
  FENCED_EPOCH("P6", "no applied step has an epoch below an earlier or the stored one"),
  EXCLUSIVE_CHANGE("P7", "no two changes of a table run concurrently"),
  REFUSED_CHANGE("P7", "a refused change never runs"),
  RECORDED_CHANGE("P8", "each change on a shard is in the metadata"),
  NO_LEFTOVERS("P8", "no object, marker or prepared transaction remains"),
  SINGLE_OWNER("P8", "each partition exists on its owner only"),
  FRESH_READ("P9", "a read sees each write acknowledged before its start"),
  COMMITTED_READ("P9", "a returned row is a prefix of its final value"),
  ATOMIC_READ("P9", "a read sees a transaction on all of its rows or none"),
  COMPLETE_SCAN("P9", "a scan counts each preloaded row once"),
  GENERATED_ID("P9", "generated ids are unique and never change"),
  TRANSIENT_ERROR("P9", "each error is a documented transient one"),
  BOUNDED_WAIT("P9", "each operation ends within 99 s"),
  ABORT_CAUSE("P9", "each abort has a documented cause"),
  REFUSAL_CAUSE("P9", "each refusal has a documented cause"),
  COMPLETION("P9", "administration, recovery, a last change and verify succeed");

  final String promise;
  final String description;

  Check(String promise, String description) {
    this.promise = promise;
    this.description = description;
  }
}
