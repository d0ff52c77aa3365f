package dev.lockstep.shard.batch;

import dev.lockstep.wire.link.RowHint;
import dev.lockstep.wire.link.Versions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The rows for which the writes of one batch return its start time; see {@link RowHint}. */
final class TimedRows {
  private record TableRows(int keyIndex, Set<Integer> rowHashes) {}

  private final Map<List<Versions.TableVersion>, TableRows> rowsByTable = new HashMap<>();

  /** Returns false if {@code request} may return the same time for a row as an earlier one. */
  boolean tryAddRow(BatchRequest request) {
    RowHint row = request.row();
    if (row.kind() != RowHint.Kind.RETURNS_STORED_TIME) {
      return true;
    }
    TableRows rows =
        rowsByTable.computeIfAbsent(
            request.getVersions().tables(), _ -> new TableRows(row.keyIndex(), new HashSet<>()));
    return rows.keyIndex() == row.keyIndex() && rows.rowHashes().add(row.rowHash());
  }
}
