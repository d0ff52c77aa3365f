package dev.lockstep.client;

import dev.lockstep.common.NodeRole;
import dev.lockstep.rpc.RpcMethod;
import java.util.Set;

/** The methods with which a backup pauses the client commits of a primary. Never repeat a call. */
public final class BackupMethods {
  /** Answers true once no commit is running, and false if the pause has timed out before that. */
  public static final RpcMethod<PauseRequest, Boolean> PAUSE_COMMITS =
      new RpcMethod<>("PauseCommits", PauseRequest.class, Boolean.class, Set.of(NodeRole.METADATA));

  /** Answers whether the pause lasted until this call, and all earlier commits have replicated. */
  public static final RpcMethod<ResumeRequest, Boolean> RESUME_COMMITS =
      new RpcMethod<>(
          "ResumeCommits", ResumeRequest.class, Boolean.class, Set.of(NodeRole.METADATA));

  private BackupMethods() {}

  /** The pause ends by itself after {@code timeoutMillis}. */
  public record PauseRequest(int shardId, String pauseId, long timeoutMillis) {}

  public record ResumeRequest(int shardId, String pauseId) {}
}
