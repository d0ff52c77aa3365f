package dev.lockstep.metadata;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Asks a majority whether a term is current. It first asks only as many peers as the majority
 * requires, preferring those that confirmed last, and asks the others if these fail or are slow.
 * One call at a time.
 */
final class TermConfirmation {
  static final RpcMethod<String, Long> GET_TERM =
      new RpcMethod<>("GetRaftTerm", String.class, Long.class, Set.of(NodeRole.METADATA));

  private static final Duration TIMEOUT = Duration.ofMillis(600);
  private static final long HEDGE_DELAY_MILLIS = 20;

  private record Reply(String peerName, boolean confirmed) {}

  private final NodeContext context;
  private final List<String> peerNames;

  TermConfirmation(NodeContext context) {
    this.context = context;
    peerNames =
        new ArrayList<>(
            context.cluster().getNodes(NodeRole.METADATA).stream().map(NodeConfig::name).toList());
    peerNames.remove(context.node().name());
  }

  /**
   * Returns whether enough peers for a majority with this replica were in {@code term} during the
   * call.
   */
  boolean confirmTerm(long term) throws InterruptedException {
    int missingCount = (peerNames.size() + 1) / 2;
    Deque<String> unasked = new ArrayDeque<>(peerNames);
    BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    for (int index = 0; index < missingCount; index++) {
      askPeer(unasked.remove(), term, replies);
    }
    int outstandingCount = peerNames.size();
    while (missingCount > 0 && outstandingCount >= missingCount) {
      Reply reply =
          unasked.isEmpty()
              ? replies.take()
              : replies.poll(HEDGE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      if (reply != null) {
        outstandingCount--;
      }
      if (reply != null && reply.confirmed()) {
        missingCount--;
        peerNames.remove(reply.peerName());
        peerNames.addFirst(reply.peerName());
      } else {
        unasked.forEach(peerName -> askPeer(peerName, term, replies));
        unasked.clear();
      }
    }
    return missingCount == 0;
  }

  private void askPeer(String peerName, long term, Queue<Reply> replies) {
    var _ =
        context
            .rpcClient()
            .callAsync(peerName, GET_TERM, context.node().name(), TIMEOUT)
            .whenComplete(
                (peerTerm, failure) ->
                    replies.add(new Reply(peerName, failure == null && peerTerm == term)));
  }
}
