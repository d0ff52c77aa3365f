package dev.lockstep.wire.link;

import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PayloadWriter;
import java.util.BitSet;
import java.util.List;

/**
 * Sets a session's {@link SnapshotBarrier} on its shard unless it is set, and asks for its state.
 *
 * @param priority the gateway's time in microseconds. It only orders waits, so that none is cyclic.
 * @param shardIds all shards of the barrier
 * @param newPeerIds the shards that the session's existing snapshot is now combined with
 * @param deferredIds the transactions that the barrier is known to defer on any shard
 * @param timeoutMillis how long the reply waits for another state than DRAINING
 */
public record BarrierRequest(
    long priority,
    BitSet shardIds,
    BitSet newPeerIds,
    List<String> deferredIds,
    int timeoutMillis) {
  public static BarrierRequest decode(PayloadReader payload) {
    return new BarrierRequest(
        payload.readLong(),
        LinkProtocol.decodeShardIds(payload),
        LinkProtocol.decodeShardIds(payload),
        payload.readList(PayloadReader::readString),
        payload.readInt());
  }

  void encode(PayloadWriter payload) {
    payload
        .writeLong(priority)
        .writeValue(shardIds.toByteArray())
        .writeValue(newPeerIds.toByteArray())
        .writeShort(deferredIds.size());
    deferredIds.forEach(payload::writeString);
    payload.writeInt(timeoutMillis);
  }
}
