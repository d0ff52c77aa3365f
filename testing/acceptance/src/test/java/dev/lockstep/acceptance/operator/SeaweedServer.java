package dev.lockstep.acceptance.operator;

import dev.lockstep.cluster.PortReservation;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** An S3 server on the loopback address. It accepts the credentials in this module's pom.xml. */
final class SeaweedServer implements AutoCloseable {
  static final String BUCKET = "backups";

  private static final String[] PORT_OPTIONS = {"s3", "master", "volume", "filer"};

  private final PortReservation ports = new PortReservation(2 * PORT_OPTIONS.length);
  private final String endpoint = "http://127.0.0.1:" + ports.getBasePort();
  private final Process process;
  private final S3Client client;

  SeaweedServer(Path directory) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            Objects.requireNonNullElse(System.getenv("LOCKSTEP_WEED"), "weed"),
            "-logtostderr",
            "server",
            "-dir=" + Files.createDirectories(directory),
            "-ip=127.0.0.1",
            "-master.telemetry=false",
            "-master.peers=none",
            "-master.volumeSizeLimitMB=1000",
            "-volume.max=100",
            "-volume.minFreeSpace=0",
            "-s3",
            "-s3.port.iceberg=0",
            "-filer.localSocket=" + directory.resolve("filer.sock"),
            "-s3.localSocket=" + directory.resolve("s3.sock"));
    int port = ports.getBasePort();
    for (String name : PORT_OPTIONS) {
      builder.command().add("-%s.port=%d".formatted(name, port++));
      builder.command().add("-%s.port.grpc=%d".formatted(name, port++));
    }
    process =
        builder
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Path.of("target", "seaweedfs-" + port + ".log").toFile())
            .start();
    client =
        S3Client.builder()
            .defaultsMode(DefaultsMode.STANDARD)
            .region(Region.US_EAST_1)
            .endpointOverride(URI.create(endpoint))
            .forcePathStyle(true)
            .credentialsProvider(EnvironmentVariableCredentialsProvider.create())
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .socketTimeout(Duration.ofSeconds(20))
                    .proxyConfiguration(proxy -> proxy.useEnvironmentVariablesValues(false)))
            .build();
    try {
      OperatorFixture.POLLING.ignoreExceptions().until(this::writeProbe);
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  private boolean writeProbe() {
    if (client.listBuckets().buckets().isEmpty()) {
      client.createBucket(request -> request.bucket(BUCKET));
    }
    client.putObject(request -> request.bucket(BUCKET).key("probe"), RequestBody.fromString("1"));
    return true;
  }

  int getPort() {
    return ports.getBasePort();
  }

  String formatLocation(String prefix) {
    return "s3://%s/%s?endpoint=%s".formatted(BUCKET, prefix, endpoint);
  }

  S3Client getClient() {
    return client;
  }

  @Override
  public void close() throws IOException {
    client.close();
    process.destroyForcibly().onExit().join();
    ports.close();
  }
}
