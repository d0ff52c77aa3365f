package dev.lockstep.cluster;

import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.DurableFiles;
import dev.lockstep.common.Json;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.Passwords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the cluster file and the credentials of a new cluster. */
public final class ClusterInitializer {
  private static final SecureRandom RANDOM = new SecureRandom();

  private ClusterInitializer() {}

  /** Initializes {@code directory}, which must not hold a cluster file. */
  public static void initializeCluster(Path directory, ClusterLayout layout) throws IOException {
    initializeCluster(directory, layout, null);
  }

  /** Initializes a cluster whose agents attach to {@code fleet}, unless that is null. */
  public static void initializeCluster(Path directory, ClusterLayout layout, @Nullable Fleet fleet)
      throws IOException {
    Path clusterFile = directory.resolve(ClusterConfig.FILE_NAME);
    if (Files.exists(clusterFile)) {
      throw new IllegalArgumentException(clusterFile + " already exists");
    }
    ClusterConfig config = layout.createConfig(fleet != null);
    ZoneRules.checkNewCluster(config);
    Path credentials = Files.createDirectories(directory.resolve(Credentials.DIRECTORY_NAME));
    Files.setPosixFilePermissions(credentials, PosixFilePermissions.fromString("rwx------"));
    try {
      CertificateAuthority authority = new CertificateAuthority(credentials);
      authority.createRoot();
      authority.issueCertificate(Credentials.CLIENT_IDENTITY, Credentials.CLIENT_IDENTITY);
      for (NodeConfig node : config.nodes()) {
        authority.issueCertificate(node.name(), node.host());
      }
    } catch (GeneralSecurityException failure) {
      throw new IOException("cannot generate the certificates in " + credentials, failure);
    }
    Path passwordFile =
        Files.write(credentials.resolve("passwords.json"), Json.toBytes(generatePasswords()));
    Files.setPosixFilePermissions(passwordFile, PosixFilePermissions.fromString("rw-------"));
    if (fleet != null) {
      fleet.writeStored(credentials);
    }
    syncDirectory(credentials);
    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(clusterFile.toFile(), config);
    DurableFiles.syncPath(clusterFile);
    DurableFiles.syncPath(directory);
  }

  static Passwords generatePasswords() {
    return new Passwords(
        Passwords.FORMAT_VERSION,
        generatePassword(),
        generatePassword(),
        generatePassword(),
        generatePassword(),
        generatePassword(),
        generatePassword(),
        generatePassword());
  }

  static String generatePassword() {
    byte[] entropy = new byte[16];
    RANDOM.nextBytes(entropy);
    return HexFormat.of().formatHex(entropy);
  }

  /** Makes everything in {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        DurableFiles.syncPath(path);
      }
    }
  }
}
