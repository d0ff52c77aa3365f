package dev.lockstep.postgres.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetTest {
  private static final String URL =
      "postgresql://agent@db1/freight?application_user=app&disk_capacity=";

  @Test
  void parsesTheDiskCapacity() {
    assertThat(ExternalServer.parseUrl(URL + "500gb").diskCapacityBytes()).isEqualTo(500L << 30);
    assertThatThrownBy(() -> ExternalServer.parseUrl(URL + "500"))
        .hasMessageContaining("disk_capacity");
  }

  @Test
  void readsAStoredFileWithoutADiskCapacity(@TempDir Path directory) throws IOException {
    Files.writeString(
        directory.resolve("external-servers.json"),
        """
        {"formatVersion": 1,
         "servers": [{"candidates": [], "applicationUser": "app", "applicationPassword": ""}]}
        """);

    assertThat(Fleet.readStored(directory).servers().getFirst().diskCapacityBytes()).isZero();
  }

  @Test
  void verifiesEveryServerExceptOnLoopback() {
    String url = "postgresql://agent@localhost,db1/freight?application_user=app";
    assertThat(ExternalServer.parseUrl(url).candidates())
        .map(login -> login.tlsProperties().get("sslmode"))
        .containsExactly("prefer", "verify-full");
    assertThat(ExternalServer.parseUrl(url).formatUrl(false)).contains("sslmode=verify-full");
    assertThat(ExternalServer.parseUrl(url + "&sslmode=disable").formatUrl(false))
        .contains("sslmode=disable");
  }
}
