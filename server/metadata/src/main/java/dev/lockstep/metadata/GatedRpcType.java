package dev.lockstep.metadata;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.jspecify.annotations.Nullable;

/**
 * The gRPC transport of Ratis with a {@link VoteGate} on both directions, and a {@link
 * FollowerGuard} on incoming requests. Ratis instantiates this class by name. It depends on
 * internals of Ratis 3.3.1, so an upgrade must pass the disk loss tests.
 */
public final class GatedRpcType implements RpcType {
  static final String GATE_PARAMETER = "lockstep.vote-gate";
  static final String FOLLOWERS_PARAMETER = "lockstep.followers";

  @Override
  public String name() {
    return GatedRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new GatedFactory(parameters);
  }

  private static final class GatedFactory extends GrpcFactory {
    private final VoteGate gate;
    private final FollowerRegistry followers;
    private volatile @Nullable GrpcServicesImpl services;

    GatedFactory(Parameters parameters) {
      super(parameters);
      gate = parameters.getNonNull(GATE_PARAMETER, VoteGate.class);
      followers = parameters.getNonNull(FOLLOWERS_PARAMETER, FollowerRegistry.class);
    }

    @Override
    public GrpcServices newRaftServerRpc(RaftServer server) {
      FollowerGuard guard = new FollowerGuard(server);
      RaftServer guardedServer =
          applyGate(
              RaftServer.class,
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "appendEntriesAsync" ->
                        guard.appendEntries((AppendEntriesRequestProto) arguments[0]);
                    case "installSnapshot" ->
                        guard.installSnapshot((InstallSnapshotRequestProto) arguments[0]);
                    case "requestVote" -> guard.requestVote((RequestVoteRequestProto) arguments[0]);
                    default -> method.invoke(server, arguments);
                  });
      services = (GrpcServicesImpl) super.newRaftServerRpc(guardedServer);
      return applyGate(
          GrpcServices.class, (_, method, arguments) -> method.invoke(services, arguments));
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division division, LeaderState state, FollowerInfo follower) {
      return followers.registerAppender(
          new GrpcLogAppender(division, state, follower) {
            @Override
            public GrpcServicesImpl getServerRpc() {
              return requireNonNull(services);
            }

            // Ratis never resends below a follower's match index, which a lost disk invalidates.
            @Override
            protected long getNextIndexForInconsistency(
                long requestFirstIndex, long replyNextIndex) {
              return Math.min(
                  replyNextIndex,
                  super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex));
            }
          });
    }

    private <T> T applyGate(Class<T> type, InvocationHandler target) {
      return type.cast(
          Proxy.newProxyInstance(
              type.getClassLoader(),
              new Class<?>[] {type},
              (proxy, method, arguments) -> {
                if (arguments != null
                    && arguments[0] != null
                    && !gate.permitsMessage(arguments[0])) {
                  throw new IOException(
                      method.getName() + " is refused until this replica has verified its disk");
                }
                try {
                  return target.invoke(proxy, method, arguments);
                } catch (InvocationTargetException failure) {
                  throw failure.getTargetException();
                }
              }));
    }
  }
}
