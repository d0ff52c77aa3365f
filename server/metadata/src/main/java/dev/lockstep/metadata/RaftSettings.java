package dev.lockstep.metadata;

import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.NodeContext;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis configuration of a replica. Log writes are synced, which is the default. */
final class RaftSettings {
  /** The largest encoded command. */
  static final int MAX_COMMAND_BYTES = 16 << 20;

  /** About 20 minutes of lease renewals. */
  private static final long SNAPSHOT_INTERVAL_ENTRIES = 4_096;

  private RaftSettings() {}

  /** The group id is the cluster id, so a replica never loads another cluster's log. */
  static RaftGroup createGroup(ClusterConfig cluster) {
    return RaftGroup.valueOf(
        RaftGroupId.valueOf(UUID.fromString(cluster.clusterId())),
        cluster.getNodes(NodeRole.METADATA).stream()
            .map(
                node ->
                    RaftPeer.newBuilder()
                        .setId(node.name())
                        .setAddress(node.host() + ":" + node.getRaftPort())
                        .build())
            .toList());
  }

  static Parameters createParameters(
      NodeContext context, VoteGate gate, FollowerRegistry followers) {
    Credentials credentials = context.credentials();
    // Ratis serves its client and administration calls on this port too, without a caller check.
    List<String> replicaNames =
        context.cluster().getNodes(NodeRole.METADATA).stream().map(NodeConfig::name).toList();
    Parameters parameters = new Parameters();
    parameters.put(GatedRpcType.GATE_PARAMETER, gate, VoteGate.class);
    parameters.put(GatedRpcType.FOLLOWERS_PARAMETER, followers, FollowerRegistry.class);
    GrpcConfigKeys.TLS.setConf(
        parameters,
        GrpcTlsConfig.newBuilder()
            .setKeyManager(credentials.getKeyManagers()[0])
            .setTrustManager(credentials.createTrustManager(replicaNames))
            .setMutualTls(true)
            .build());
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters,
        (builder, _) -> builder.intercept(new RevocationInterceptor(credentials.getRevocations())));
    return parameters;
  }

  static Path getStorageDirectory(NodeContext context) {
    return context.dataDirectory().resolve("raft");
  }

  static RaftProperties createProperties(NodeContext context) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new GatedRpcType());
    GrpcConfigKeys.Server.setHost(properties, context.node().listenAddress());
    GrpcConfigKeys.Server.setPort(properties, context.node().getRaftPort());
    RaftServerConfigKeys.setStorageDir(properties, List.of(getStorageDirectory(context).toFile()));
    configureElections(properties);
    configureLog(properties);
    return properties;
  }

  private static void configureElections(RaftProperties properties) {
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(400));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(800));
    // By default a leader that lost its majority does not campaign for 10 s, although it may have
    // the only log that can win.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, toDuration(1_000));
    // By default a pause of 60 s closes the server while the process keeps running.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3_650, TimeUnit.DAYS));
    // The default backs off to 5 s, which delays the return of a restarted replica.
    RaftServerConfigKeys.Log.Appender.setRetryPolicy(properties, "1ms,10, 200ms,2000000000");
  }

  static void configureLog(RaftProperties properties) {
    // Otherwise a heartbeat can match a queued entry, and commit the stale entry that it replaces.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(
        properties, SizeInBytes.valueOf(MAX_COMMAND_BYTES + 1_024L));
    RaftServerConfigKeys.Log.setWriteBufferSize(
        properties, SizeInBytes.valueOf(MAX_COMMAND_BYTES + 2_048L));
    // Otherwise each commit appends a second entry that records the commit index.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    // Otherwise a dead replica prevents the others from purging their logs.
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("2MB"));
    RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("2MB"));
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, SNAPSHOT_INTERVAL_ENTRIES);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
  }

  private static TimeDuration toDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
