package dev.lockstep.shard.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.PayloadWriter;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.LinkProtocol;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.net.Socket;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A write link carries one write, and then stalls or closes inside the next message. */
@Timeout(120)
class WriteLinkTest {
  @RegisterExtension static final DataPathFixture SHARD = new DataPathFixture();
  private static final String UPDATE = "UPDATE items SET value = 1 WHERE id = 1";
  private static final String QUERY_VALUE = "SELECT value FROM live.items WHERE id = 1";

  private final PipedOutputStream gateway = new PipedOutputStream();

  @Test
  void runsTheWritesThatPrecedeAnIncompleteMessage() throws Exception {
    Future<Boolean> link = startLink();
    SHARD.awaitValue(QUERY_VALUE, 1);
    closeLink(link);
  }

  @Test
  void discardsTheWaitingWritesOfAClosedLink() throws Exception {
    SHARD.handingOff = true;
    SHARD.getSwapGate().closeGate();
    try {
      closeLink(startLink());
      await().until(SHARD.handoffChecks::tryAcquire);
    } finally {
      SHARD.getSwapGate().reopenGate();
      SHARD.handingOff = false;
    }
    // This write has the same row hash, so it follows the batch of the closed link.
    assertThat(SHARD.executeWrite(Access.WRITE, "UPDATE items SET value = value + 2 WHERE id = 1"))
        .isEqualTo("UPDATE 1");
    assertThat(SHARD.queryDirectly(QUERY_VALUE)).isEqualTo(2);
  }

  private Future<Boolean> startLink() throws IOException {
    MessageReader reader = new MessageReader(new PipedInputStream(gateway));
    PayloadWriter messages = new PayloadWriter(256);
    messages.beginMessage(LinkProtocol.DEFINE_TEMPLATE).writeShort(0);
    messages.writeString(UPDATE).writeShort(0);
    // Catalog version 1 and table 1 at schema version 1, then no settings.
    messages.writeLong(1).writeShort(1).writeLong(1).writeLong(1);
    messages.writeString(Access.WRITE.name()).writeBoolean(true).writeShort(0).endMessage();
    messages.beginMessage(LinkProtocol.WRITE).writeLong(1).writeShort(0).writeInt(0);
    messages.writeBytes(SHARD.bindStatement(Access.WRITE, UPDATE).bindings()).endMessage();
    messages.writeByte(LinkProtocol.WRITE).writeInt(100).drainTo(gateway);
    return DataPathFixture.startTask(
        () -> {
          try (Socket socket = new Socket()) {
            SHARD
                .getService()
                .serveLink(
                    new DataService.LinkHeader(LinkProtocol.OPEN_WRITES, 1),
                    socket,
                    reader,
                    OutputStream.nullOutputStream());
            return true;
          }
        });
  }

  private void closeLink(Future<Boolean> link) throws IOException {
    gateway.close();
    assertThatThrownBy(link::get).hasCauseInstanceOf(EOFException.class);
  }
}
