package dev.lockstep.shard.batch;

import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.InsertMerger;
import dev.lockstep.wire.link.LinkProtocol;
import dev.lockstep.wire.link.ReceiptKey;
import dev.lockstep.wire.link.RowHint;
import dev.lockstep.wire.link.SharedWriter;
import dev.lockstep.wire.link.StatementTemplate;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the requests of one write link into the batcher, on the calling thread. */
public final class WriteLinkHandler {
  private record Definition(
      StatementTemplate template, Map<String, String> settings, @Nullable InsertMerger merger) {}

  private WriteLinkHandler() {}

  /** Runs until the link fails or closes. */
  public static void serveRequests(
      RequestBatcher batcher, long linkId, MessageReader reader, SharedWriter writer)
      throws IOException {
    try {
      readRequests(batcher, linkId, reader, writer);
    } finally {
      writer.markClosed();
      batcher.startBatches();
    }
  }

  private static void readRequests(
      RequestBatcher batcher, long linkId, MessageReader reader, SharedWriter writer)
      throws IOException {
    Definition[] slots = new Definition[LinkProtocol.TEMPLATE_SLOT_COUNT];
    Map<String, String> settings = Map.of();
    long timestamp = 0;
    while (true) {
      Message message = reader.readMessage();
      PayloadReader payload = message.openPayload();
      if (message.type() == LinkProtocol.DEFINE_TEMPLATE) {
        int slotIndex = payload.readUnsignedShort();
        StatementTemplate template = StatementTemplate.decode(payload);
        Map<String, String> decoded = LinkProtocol.decodeSettings(payload);
        // Sharing one instance makes the batcher's comparisons trivial.
        settings = decoded.equals(settings) ? settings : decoded;
        slots[slotIndex] = new Definition(template, settings, batcher.findMerger(template));
      } else if (message.type() == LinkProtocol.RECEIPT_TIMESTAMP) {
        timestamp = payload.readLong();
      } else {
        long requestId = payload.readLong();
        Definition definition = slots[payload.readUnsignedShort()];
        RowHint row = RowHint.decode(payload.readInt());
        batcher.enqueueRequest(
            new BatchRequest(
                new ReceiptKey(timestamp, linkId, requestId),
                new BoundStatement(definition.template(), payload.readRemainder()),
                row,
                message.type() == LinkProtocol.DEFERRABLE_REQUEST,
                definition.merger(),
                definition.settings(),
                writer,
                System.nanoTime()));
      }
      // The next read can block without limit unless a whole message is buffered.
      if (!reader.hasBufferedMessage()) {
        batcher.startBatches();
      }
    }
  }
}
