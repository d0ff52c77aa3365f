# Invalid rows

One accepted insert aborted a postponed change at 100%, and each retry named only one more row.
The options below were compared by reading the code; none was timed.

| Option for a rejected row | Assessment |
|---|---|
| Skip it, and store its key | Every copy and replay statement needs a row-by-row form, and a lost key would commit without the row. |
| Build the partition again | Discards a finished copy because of one log entry. |
| Suspend the partition, and resume from its checkpoint (chosen) | A failed transaction leaves what a crash leaves. There is no new checkpoint, and Prepare still empties every log. |

Resuming is not enough after a failed unique index, because the duplicates are in the shadow.
`CopyRewind` repeats the removal of stale rows. With a changed key that would also delete the valid
row of a pair, so that partition is copied again.

The scan inserts converted rows into a temporary table, so PostgreSQL decides what is valid. A
`GROUP BY` for duplicates would hold one snapshot per partition; temporary key tables need none.
It reads in key order, because a scan by `ctid` can see an updated row twice, or never.
