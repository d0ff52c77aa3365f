package dev.lockstep.gateway.execution;

import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.SessionOwner;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A result that is complete in memory. */
class BufferedResult implements Result {
  private final @Nullable Message rowDescription;
  private final Iterator<Message> rows;
  private final String commandTag;

  BufferedResult(@Nullable Message rowDescription, List<Message> rows, String commandTag) {
    this.rowDescription = rowDescription;
    this.rows = rows.iterator();
    this.commandTag = commandTag;
  }

  static Result ofTag(String commandTag) {
    return new BufferedResult(null, List.of(), commandTag);
  }

  /** Decodes the reply to a batched statement. */
  static Result decodeReply(List<Message> messages, SessionOwner owner, boolean committed) {
    Message rowDescription = null;
    List<Message> rows = new ArrayList<>();
    for (Message message : messages) {
      switch (message.type()) {
        case BackendType.ROW_DESCRIPTION -> rowDescription = message;
        case BackendType.DATA_ROW -> rows.add(message);
        case BackendType.NOTICE_RESPONSE -> owner.handleNotice(message);
        default -> {}
      }
    }
    return new BufferedResult(rowDescription, rows, messages.getLast().openPayload().readString()) {
      @Override
      public boolean isCommitted() {
        return committed;
      }
    };
  }

  @Override
  public @Nullable Message getRowDescription() {
    return rowDescription;
  }

  @Override
  public @Nullable String readRows(int rowLimit, Consumer<Message> consumer) {
    int rowCount = 0;
    while (rows.hasNext()) {
      consumer.accept(rows.next());
      if (++rowCount == rowLimit) {
        return null;
      }
    }
    // PostgreSQL counts only the rows of a SELECT's last fetch.
    return commandTag.startsWith("SELECT ") ? "SELECT " + rowCount : commandTag;
  }
}
