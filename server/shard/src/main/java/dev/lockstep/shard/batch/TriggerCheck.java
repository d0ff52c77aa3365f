package dev.lockstep.shard.batch;

import dev.lockstep.shard.routine.UserCode;
import dev.lockstep.shard.routine.UserCodeCache;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.StatementTemplate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps only those writes in one batch whose triggers cannot observe it. Clients can replace a
 * trigger's function at any time, so the verdict is confirmed before the commit. Not thread-safe.
 */
final class TriggerCheck {
  private static final Message UNBATCHABLE_TRIGGER =
      new LinkException(
              LinkException.Kind.UNBATCHABLE_TRIGGER,
              "a trigger could observe a shared transaction")
          .toMessage();

  private final UserCodeCache cache;
  private @Nullable UserCode assumedCode;

  TriggerCheck(UserCodeCache cache) {
    this.cache = cache;
  }

  /** Answers and removes the other {@code writes}. Their tables must be held in the gate. */
  void returnUnbatchableWrites(List<BatchRequest> writes) throws InterruptedException {
    Map<StatementTemplate, Optional<Message>> refusals = new HashMap<>();
    for (int index = writes.size() - 1; index >= 0; index--) {
      StatementTemplate template = writes.get(index).statement().template();
      Optional<Message> refusal = refusals.get(template);
      if (refusal == null) {
        refusal = findRefusal(template, refusals.isEmpty());
        refusals.put(template, refusal);
      }
      if (refusal.isPresent()) {
        writes.remove(index).appendReply(List.of(refusal.get()));
      }
    }
  }

  private Optional<Message> findRefusal(StatementTemplate template, boolean mayWait)
      throws InterruptedException {
    UserCode code =
        mayWait ? cache.awaitCode(template.versions()) : cache.findCode(template.versions());
    if (code == null) {
      return Optional.of(Batch.REQUIRES_SESSION);
    }
    assumedCode = assumedCode == null ? code : assumedCode;
    return code.permitsSharedTransaction(template)
        ? Optional.empty()
        : Optional.of(UNBATCHABLE_TRIGGER);
  }

  /** Returns false if the executed writes can have run other functions than the checked ones. */
  boolean confirmVerdicts() {
    return assumedCode == null || cache.isCurrent(assumedCode);
  }
}
