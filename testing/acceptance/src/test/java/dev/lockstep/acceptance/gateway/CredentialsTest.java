package dev.lockstep.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.MetadataMethods;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.RpcClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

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
}
