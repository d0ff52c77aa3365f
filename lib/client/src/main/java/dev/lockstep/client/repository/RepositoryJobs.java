package dev.lockstep.client.repository;

import dev.lockstep.client.repository.RepositoryMethods.BackupRequest;
import dev.lockstep.client.repository.RepositoryMethods.JobState;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs the long jobs of shard nodes by polling, so that a lost node is noticed. Thread-safe. */
public record RepositoryJobs(RpcClient rpc) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  /** Takes a base backup on the first replica that succeeds, standbys first; returns its node. */
  public String takeBackup(ShardPlacement placement, String location, String jobId)
      throws IOException {
    List<String> candidates = new ArrayList<>(placement.listStandbys());
    if (placement.primary() != null) {
      candidates.add(placement.primary());
    }
    List<String> failures = new ArrayList<>();
    for (String nodeName : candidates) {
      try {
        runJob(
            nodeName,
            RepositoryMethods.TAKE_BACKUP,
            new BackupRequest(placement.shardId(), location, jobId));
        return nodeName;
      } catch (IOException failure) {
        failures.add(failure.getMessage());
      }
    }
    throw new IOException(
        "no replica of shard %d took a base backup: %s"
            .formatted(placement.shardId(), String.join("; ", failures)));
  }

  /** Repeats {@code request} until its job has finished. The node delays each answer. */
  public <Q> void runJob(String nodeName, RpcMethod<Q, JobState> method, Q request)
      throws IOException {
    JobState state;
    do {
      try {
        state = rpc.call(nodeName, method, request, CALL_TIMEOUT);
      } catch (RpcException failure) {
        throw new IOException(failure.getMessage(), failure);
      }
    } while (!state.finished());
    if (state.failure() != null) {
      throw new IOException(nodeName + ": " + state.failure());
    }
  }
}
