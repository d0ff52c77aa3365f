# Windows and notifications

None of these choices was about speed, so they have no measurements.

## Who reads the clock

| Option | Result |
|---|---|
| Each shard and the coordinator read their own | They disagree at the edges, and the metadata's shard timeout cannot know that the change waits. |
| The lease holder sends pause and resume | It overwrites an operator's pause, and the window stays open while no coordinator runs. |
| **The metadata's ticks, which already carry a timestamp** | Chosen. No new command, one authority, and the timeout and the window change in the same log entry. |

## The capture logs during the day

The first version (63d72697) gave shards a closed window as a pause. A partition's log is replayed only once its indexes exist, so a partition
that was being copied would log every update until the evening: 16 hours at 10,000 updates/s are 576 million entries.

| Option | Result |
|---|---|
| Finish every started partition | A move starts all of its partitions at once, so it would ignore the window. |
| Discard a build whose log is large | The window is strict, but a busy partition that needs longer than the window never finishes. |
| **Continue the started builds while a log has 128 MiB** | Chosen. Quiet partitions stop at once, and only a busy one works beyond the window. |

## Notifications

A finished change leaves the coordinator's view, and a client can finish one while no coordinator runs. A queue in the holder's memory would
therefore lose the message that matters most. The timeline is already durable, so the metadata stores only the number of posted events.
That costs one log record per message.

A gateway offers no such setting, because any client with the `operator` password could then send requests from the coordinators' network.
