package dev.lockstep.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.client.MetadataMethods;
import dev.lockstep.cluster.CertificateAuthority;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.Passwords;
import dev.lockstep.rpc.RevocationList;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.shard.replica.PeerLogins;
import dev.lockstep.testkit.TestCluster;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.apache.ratis.proto.RaftProtos.GroupListRequestProto;
import org.apache.ratis.proto.grpc.AdminProtocolServiceGrpc;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.GrpcSslContexts;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The authority of certificates and passwords on a running cluster. */
@Timeout(180)
class CredentialsTest {
  @RegisterExtension static final GatewayFixture GATEWAY = new GatewayFixture();
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Command RESOLVE_STATUS = new ChangeCommand.ResolveStatus("unknown", 0);

  private static Path getClusterFile() {
    return ClusterConfig.resolveFile(GATEWAY.getCluster().getConnection().directory());
  }

  private static RpcClient openClient(String identity) throws IOException {
    return new RpcClient(
        ClusterConfig.readFile(getClusterFile()), new Credentials(getClusterFile(), identity));
  }

  private static CommandResult resolveStatus(RpcClient client) {
    return client.call("metadata-0", MetadataMethods.EXECUTE, RESOLVE_STATUS, TIMEOUT);
  }

  @Test
  void acceptsAMetadataCommandOnlyFromTheRolesThatSendIt() throws IOException {
    try (RpcClient gateway = openClient("gateway-0");
        RpcClient coordinator = openClient("coordinator-0")) {
      assertThat(resolveStatus(gateway)).isInstanceOf(CommandResult.ChangeResult.class);
      assertThatThrownBy(() -> resolveStatus(coordinator))
          .hasMessageContaining("CN=coordinator-0 may not call ResolveStatus");
    }
  }

  private static void assertExitCode(int expected, String... arguments) throws Exception {
    var output = GATEWAY.getCluster().runCli(arguments);
    assertThat(output.exitCode()).as(output.toString()).isEqualTo(expected);
  }

  @Test
  void rejectsARotatedCertificateOnOpenAndNewConnections() throws Exception {
    var cluster = GATEWAY.getCluster();
    assertThat(cluster.runCli("cluster", "rotate-certificate", "gateway-1").stderr())
        .contains("gateway-1 is running");
    try (RpcClient connected = openClient("gateway-1");
        RpcClient unconnected = openClient("gateway-1")) {
      resolveStatus(connected);
      cluster.getNode("gateway-1").kill();
      assertExitCode(0, "cluster", "rotate-certificate", "gateway-1");
      assertThatThrownBy(() -> resolveStatus(connected))
          .hasMessageContaining("CN=gateway-1 is revoked");
      // The handshake fails, so the call does not reach the caller check.
      assertThatThrownBy(() -> resolveStatus(unconnected))
          .isInstanceOf(RpcException.class)
          .hasMessageNotContaining("CN=gateway-1");

      cluster.getNode("gateway-0").kill();
      cluster.startNodes("gateway-0", "gateway-1");
      assertThatThrownBy(() -> connected.call("gateway-0", NodeHealth.METHOD, "", TIMEOUT))
          .isInstanceOf(RpcException.class);
    }
    try (RpcClient reissued = openClient("gateway-1");
        var connection = GATEWAY.openConnection(1)) {
      assertThat(reissued.call("gateway-0", NodeHealth.METHOD, "", TIMEOUT)).isNotNull();
      assertThat(GatewayFixture.queryText(connection, "SELECT count(*) > 0 FROM pg_class"))
          .isEqualTo("t");
    }
    assertExitCode(0, "cluster", "rotate-certificate");
  }

  @Test
  void rotatesTheOperatorCertificateAndEachPassword() throws Exception {
    try (TestCluster cluster = new TestCluster(ClusterLayout.ofLocalNodes(3, 3, 1, 1, 1));
        var session = cluster.connectToGateway()) {
      ClusterConnection original = cluster.getConnection();
      for (ClientLogin login : ClientLogin.values()) {
        SqlEndpoint previous = original.getGatewayEndpoints(login).getFirst();
        previous.openConnection().close();
        assertThat(cluster.runCli("cluster", "rotate-password", login.getName()).exitCode())
            .isZero();
        GatewayFixture.assertSqlState("28P01", previous::openConnection);
        assertStoredPasswordsAreValid(original.directory());
      }
      assertThat(GatewayFixture.queryText(session, "SELECT 1")).isEqualTo("1");

      cluster.getNode("gateway-0").kill();
      assertThat(cluster.runCli("cluster", "rotate-password", "reader").exitCode()).isOne();
      cluster.startNodes("gateway-0");
      assertThat(cluster.runCli("cluster", "rotate-certificate", "client").exitCode()).isZero();
      assertThatThrownBy(() -> resolveStatus(original.rpcClient()))
          .isInstanceOf(RpcException.class);
      assertThat(cluster.runCli("cluster", "rotate-password", "reader", "--resend").exitCode())
          .isZero();
      assertStoredPasswordsAreValid(original.directory());
      assertPostgresPasswordsRotate(cluster);
    }
  }

  private static void assertPostgresPasswordsRotate(TestCluster cluster) throws Exception {
    ClusterConnection original = cluster.getConnection();
    assertThat(cluster.runCli("cluster", "rotate-password", "postgres").exitCode()).isZero();
    assertStoredPasswordsAreValid(original.directory());
    try (ClusterConnection rotated = ClusterConnection.open(original.directory());
        var operator = rotated.getOperatorEndpoints().getFirst().openConnection()) {
      GatewayFixture.assertSqlState(
          "28P01",
          () ->
              rotated
                  .getPrimaryEndpoint(0)
                  .openConnection(
                      Map.of("password", original.credentials().getPasswords().postgresAgent())));
      // This opens the first connection of a pool.
      Jdbc.execute(operator, "DO 'BEGIN COMMIT; END'");
      Jdbc.execute(operator, GatewayFixture.getTableDdl("items"));
    }

    assertThat(cluster.runCli("cluster", "kill", "shard-0", "shard-1", "shard-2").exitCode())
        .isZero();
    assertThat(cluster.runCli("cluster", "rotate-password", "postgres").stderr())
        .contains("[shard-0, shard-1, shard-2] are down");
    // Every disk is now older than the passwords, as after a crash during a rotation.
    Passwords newer = new Passwords(1, "", "", "admin", "replication", "agent", "client", null);
    original.credentials().updatePasswords(stored -> stored.withPostgresPasswords(newer));
    assertThat(cluster.runCli("cluster", "start", "shard-0", "shard-1", "shard-2").exitCode())
        .isZero();
    assertThat(cluster.runCli("cluster", "wait").exitCode()).isZero();
    assertThat(cluster.runCli("verify").exitCode()).isZero();
    assertStoredPasswordsAreValid(original.directory());
  }

  private static void assertStoredPasswordsAreValid(Path directory) throws Exception {
    try (ClusterConnection cluster = ClusterConnection.open(directory)) {
      for (ClientLogin login : ClientLogin.values()) {
        try (var connection = cluster.getGatewayEndpoints(login).getFirst().openConnection()) {
          assertThat(GatewayFixture.queryText(connection, "SELECT current_user"))
              .isEqualTo(login.getName());
        }
      }
    }
  }

  @Test
  void remoteAgentLoginRequiresACertificate() throws Exception {
    SqlEndpoint agent = GATEWAY.getCluster().getConnection().getPrimaryEndpoint(0);
    agent.openConnection(Map.of("localSocketAddress", "127.0.0.2")).close();
    new PeerLogins(new Credentials(getClusterFile(), "shard-1"))
        .getAgentLogin(agent.host(), agent.port())
        .openConnection(Map.of("localSocketAddress", "127.0.0.2"))
        .close();
    GatewayFixture.assertSqlState(
        "28000",
        () ->
            agent
                .openConnection(
                    Map.of("localSocketAddress", "127.0.0.2", "sslcert", "", "sslkey", ""))
                .close());
  }

  @Test
  void endsThePostgresSessionsOfARevokedCertificate(@TempDir Path directory) throws Exception {
    Credentials spare = issueSpareCertificate("shard-1", directory);
    try (Connection revoked = connectToPrimary(spare);
        Connection valid = connectToPrimary(new Credentials(getClusterFile(), "shard-1"))) {
      assertThat(revoked.isValid(0)).isTrue();
      revokeCertificate(spare);

      await().atMost(TIMEOUT).until(() -> !revoked.isValid(0));
      assertThat(valid.isValid(0)).isTrue();
    }
  }

  @Test
  void postgresRefusesARevokedCertificate(@TempDir Path directory) throws Exception {
    Credentials spare = issueSpareCertificate("shard-1", directory);
    revokeCertificate(spare);

    // The agent ends such sessions after a revocation, which can interrupt a single login.
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              for (int attempt = 0; attempt < 10; attempt++) {
                assertThatThrownBy(() -> connectToPrimary(spare).close())
                    .isInstanceOf(SQLException.class);
              }
            });
    connectToPrimary(new Credentials(getClusterFile(), "shard-1")).close();
  }

  @Test
  void raftPortRefusesARevokedCertificateOnAnOpenConnection(@TempDir Path directory)
      throws Exception {
    Credentials spare = issueSpareCertificate("metadata-0", directory);
    var node = ClusterConfig.readFile(getClusterFile()).getNode("metadata-0");
    SslContext tls =
        GrpcSslContexts.forClient()
            .keyManager(spare.getKeyManagers()[0])
            .trustManager(spare.getTrustManagers()[0])
            .build();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(node.host(), node.getRaftPort()).sslContext(tls).build();
    try {
      var admin = AdminProtocolServiceGrpc.newBlockingStub(channel);
      var request = GroupListRequestProto.newBuilder();
      request.getRpcRequestBuilder().setRequestorId(ClientId.randomId().toByteString());
      request.getRpcRequestBuilder().setReplyId(RaftPeerId.valueOf(node.name()).toByteString());
      request
          .getRpcRequestBuilder()
          .getRaftGroupIdBuilder()
          .setId(RaftGroupId.randomId().toByteString());
      assertThat(admin.groupList(request.build()).getGroupIdCount()).isOne();
      revokeCertificate(spare);

      assertThatThrownBy(() -> admin.groupList(request.build())).hasMessageContaining("is revoked");
    } finally {
      channel.shutdownNow();
    }
  }

  /** Issues a second certificate for {@code identity}, which no node uses. */
  private static Credentials issueSpareCertificate(String identity, Path directory)
      throws Exception {
    Path copy = Files.createDirectory(directory.resolve(Credentials.DIRECTORY_NAME));
    for (String name : List.of("ca.crt", "ca.key", "passwords.json")) {
      Files.copy(
          getClusterFile().resolveSibling(Credentials.DIRECTORY_NAME).resolve(name),
          copy.resolve(name));
    }
    new CertificateAuthority(copy).issueCertificate(identity, "127.0.0.1");
    return new Credentials(directory.resolve("cluster.json"), identity);
  }

  private static void revokeCertificate(Credentials spare) throws Exception {
    var certificate = Credentials.readCertificate(spare.getCertificateFile());
    // Only the request informs the nodes, because spare has its own directory.
    spare.getRevocations().addSerialNumbers(Set.of(RevocationList.getSerialNumber(certificate)));
    new CertificateAuthority(spare.getDirectory()).signRevocations(spare.getRevocations());
    var request = spare.getRevocations().buildRequest();
    ClusterConnection cluster = GATEWAY.getCluster().getConnection();
    for (NodeRole role : List.of(NodeRole.METADATA, NodeRole.SHARD)) {
      for (NodeConfig node : cluster.config().getNodes(role)) {
        cluster.rpcClient().call(node.name(), RevocationList.REVOKE, request, TIMEOUT);
      }
    }
  }

  private static Connection connectToPrimary(Credentials credentials) throws SQLException {
    SqlEndpoint agent = GATEWAY.getCluster().getConnection().getPrimaryEndpoint(0);
    return new PeerLogins(credentials)
        .getAgentLogin(agent.host(), agent.port())
        .openConnection(Map.of("localSocketAddress", "127.0.0.2"));
  }

  @Test
  void raftPortAcceptsOnlyMetadataCertificates() throws IOException {
    assertThatCode(() -> readFromRaftPort("metadata-0")).doesNotThrowAnyException();
    for (String identity : List.of("gateway-0", "shard-0", "coordinator-0", "client")) {
      assertThatThrownBy(() -> readFromRaftPort(identity))
          .isInstanceOfAny(SSLException.class, SocketException.class, EOFException.class);
    }
  }

  /** Reads the first byte of the HTTP/2 settings, which follow an accepted handshake. */
  private static void readFromRaftPort(String identity) throws IOException {
    var node = ClusterConfig.readFile(getClusterFile()).getNode("metadata-0");
    var factory = new Credentials(getClusterFile(), identity).getSslContext().getSocketFactory();
    try (SSLSocket socket = (SSLSocket) factory.createSocket(node.host(), node.getRaftPort())) {
      var parameters = socket.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {"h2"});
      socket.setSSLParameters(parameters);
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.getInputStream().skipNBytes(1);
    }
  }
}
