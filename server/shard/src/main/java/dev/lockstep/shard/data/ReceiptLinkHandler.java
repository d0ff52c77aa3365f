package dev.lockstep.shard.data;

import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.LinkProtocol;
import dev.lockstep.wire.link.Receipt;
import dev.lockstep.wire.link.ReceiptKey;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/** Tells a gateway the outcomes of the requests whose replies it has lost. */
final class ReceiptLinkHandler {
  private ReceiptLinkHandler() {}

  /** Answers the only request of a receipt link. */
  static void serveRequest(ShardResources resources, MessageReader reader, MessageWriter writer)
      throws IOException {
    List<ReceiptKey> keys = reader.readMessage().openPayload().readList(ReceiptKey::decode);
    try {
      List<Receipt> receipts = resources.getReceipts().resolveRequests(keys);
      // An earlier primary, on which a commit is not visible yet, must no longer serve reads.
      resources.getAdmission().checkServing();
      if (keys.stream().anyMatch(key -> !key.isBatched())) {
        resources.getCommits().recordLateDecision();
      }
      for (Receipt receipt : receipts) {
        receipt.encode(writer.beginMessage(LinkProtocol.RECEIPT));
        writer.endMessage();
        writer.flushIfFull();
      }
    } catch (SQLException | LinkException failure) {
      writer.writeMessage(
          new LinkException(
                  LinkException.Kind.ABORTED,
                  "shard %d cannot read its receipts: %s"
                      .formatted(resources.getShardId(), failure.getMessage()))
              .toMessage());
    }
    writer.flush();
  }
}
