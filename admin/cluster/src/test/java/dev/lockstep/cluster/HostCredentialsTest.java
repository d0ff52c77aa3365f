package dev.lockstep.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.ShardMethods;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.Passwords;
import dev.lockstep.rpc.RevocationList;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcMethod;
import dev.lockstep.rpc.SignedRevocations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostCredentialsTest {
  @TempDir Path directory;

  @Test
  void exportsOnlyTheSecretsOfTheHost() throws IOException {
    ClusterInitializer.initializeCluster(
        directory,
        new ClusterLayout(
            1,
            1,
            List.of("db1"),
            List.of("m1"),
            List.of("m1"),
            List.of("g1"),
            ClusterLayout.DEFAULT_BASE_PORT));
    try (ClusterConnection connection = ClusterConnection.open(directory)) {
      for (String host : List.of("db1", "m1", "g1")) {
        new HostExport(connection).exportHost(host, directory.resolve(host));
      }
      Passwords passwords = connection.credentials().getPasswords();
      assertThat(directory.resolve("g1/credentials").toFile().list())
          .containsExactlyInAnyOrder("ca.crt", "gateway-0.crt", "gateway-0.key", "passwords.json");
      assertThat(passwords.reader()).matches("[0-9a-f]{32}");
      assertThat(readPasswords("g1"))
          .contains(passwords.operator())
          .doesNotContain(passwords.postgresAgent());
      assertThat(readPasswords("db1"))
          .contains(passwords.postgresAgent())
          .doesNotContain(passwords.operator());
      assertThat(readPasswords("m1")).doesNotContainPattern("[0-9a-f]{32}");
    }
  }

  @Test
  void keepsOnlyTheNewestValidSignedRevocations() throws Exception {
    RevocationList first = createRevocations("first");
    String olderPem = first.getSignedRevocations().readPem();
    first.addSerialNumbers(Set.of("b2"));
    new CertificateAuthority(directory.resolve("first/credentials")).signRevocations(first);
    try (ClusterConnection connection = ClusterConnection.open(directory.resolve("first"))) {
      new HostExport(connection).exportHost(ClusterLayout.LOOPBACK, directory.resolve("host"));
    }
    var exported = new SignedRevocations(directory.resolve("host/credentials"));
    String foreignPem = createRevocations("second").getSignedRevocations().readPem();

    exported.storePem(olderPem);
    assertThatThrownBy(() -> exported.storePem(foreignPem)).hasMessageContaining("not valid");

    assertThat(exported.readPem())
        .isEqualTo(first.getSignedRevocations().readPem())
        .isNotEqualTo(olderPem);
    for (String invalidPem : List.of(foreignPem, olderPem.substring(0, olderPem.length() - 60))) {
      Files.writeString(directory.resolve("host/credentials/revoked-v1.pem"), invalidPem);
      assertThat(exported.readPem()).isEmpty();
    }
  }

  private RevocationList createRevocations(String clusterName) throws Exception {
    Path cluster = Files.createDirectory(directory.resolve(clusterName));
    ClusterInitializer.initializeCluster(cluster, ClusterLayout.ofLocalNodes(1, 1, 1, 1, 1));
    Path credentials = cluster.resolve(Credentials.DIRECTORY_NAME);
    RevocationList revocations = new RevocationList(credentials);
    new CertificateAuthority(credentials).reissueCertificate("gateway-0", "g1", revocations);
    return revocations;
  }

  @Test
  void onlyCoordinatorsAndOperatorsCanApplySteps() throws IOException {
    ClusterLayout layout = ClusterLayout.ofLocalNodes(1, 1, 1, 1, 1);
    try (PortReservation ports = new PortReservation(layout.getPortCount())) {
      ClusterInitializer.initializeCluster(directory, layout.withBasePort(ports.getBasePort()));
      try (NodeContext shard = NodeContext.open(directory, "shard-0", directory.resolve("data"))) {
        var method =
            new RpcMethod<>(
                "ApplyStep", String.class, String.class, ShardMethods.APPLY_STEP.callerRoles());
        shard.rpcServer().register(method, request -> request);
        assertThat(callAs("coordinator-0", method)).isEqualTo("step");
        assertThat(callAs(Credentials.CLIENT_IDENTITY, method)).isEqualTo("step");
        assertThatThrownBy(() -> callAs("gateway-0", method))
            .hasMessageContaining("CN=gateway-0 may not call ApplyStep");
      }
    }
  }

  @Test
  void rotatingTheOperatorReplacesADerivedReaderPassword() throws IOException {
    ClusterLayout layout = ClusterLayout.ofLocalNodes(1, 1, 1, 1, 1);
    try (PortReservation ports = new PortReservation(layout.getPortCount())) {
      ClusterInitializer.initializeCluster(directory, layout.withBasePort(ports.getBasePort()));
      try (ClusterConnection connection = ClusterConnection.open(directory)) {
        Passwords released = new Passwords(1, "operator", "application", "", "", "", "", null);
        connection.credentials().updatePasswords(_ -> released);

        new CredentialRotation(connection).rotatePassword(ClientLogin.OPERATOR);

        Passwords rotated = connection.credentials().getPasswords();
        assertThat(rotated.reader()).isNotEqualTo(released.getLoginPassword(ClientLogin.READER));
        assertThat(rotated.isReaderPasswordDerived()).isFalse();
      }
    }
  }

  private String callAs(String identity, RpcMethod<String, String> method) throws IOException {
    try (RpcClient client =
        new RpcClient(
            ClusterConfig.readFile(directory),
            new Credentials(ClusterConfig.resolveFile(directory), identity))) {
      return client.call("shard-0", method, "step", Duration.ofSeconds(30));
    }
  }

  private String readPasswords(String host) throws IOException {
    return Files.readString(directory.resolve(host + "/credentials/passwords.json"));
  }
}
