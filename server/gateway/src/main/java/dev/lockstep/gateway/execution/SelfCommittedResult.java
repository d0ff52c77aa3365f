package dev.lockstep.gateway.execution;

import dev.lockstep.gateway.session.ClientErrors;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.ShardSession;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The result of a statement that runs outside a transaction block, and so commits by itself. */
record SelfCommittedResult(Result result) implements Result {
  static Result startStatement(ShardSession session, BoundStatement statement) {
    try {
      return new SelfCommittedResult(new ShardResult(session, statement, 0, () -> {}));
    } catch (LinkException failure) {
      throw ClientErrors.translateCommitFailure(failure);
    }
  }

  @Override
  public @Nullable Message getRowDescription() {
    return result.getRowDescription();
  }

  @Override
  public @Nullable String readRows(int rowLimit, Consumer<Message> consumer) {
    try {
      return result.readRows(rowLimit, consumer);
    } catch (LinkException failure) {
      throw ClientErrors.createUnknownOutcome(failure);
    }
  }

  @Override
  public boolean isCommitted() {
    return true;
  }
}
