package dev.lockstep.cluster;

import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.Json;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.RevocationList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Writes the cluster file and only those secrets that the nodes of one host use. */
public record HostExport(ClusterConnection connection) {
  /** Creates {@code outputDirectory}, which must not exist. */
  public void exportHost(String host, Path outputDirectory) throws IOException {
    List<NodeConfig> nodes =
        connection.config().nodes().stream().filter(node -> node.host().equals(host)).toList();
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException("the cluster has no node on host " + host);
    } else if (Files.exists(outputDirectory)) {
      throw new IllegalArgumentException(outputDirectory + " already exists");
    }
    Path source = connection.credentials().getDirectory();
    Path target = Files.createDirectories(outputDirectory.resolve(Credentials.DIRECTORY_NAME));
    Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rwx------"));
    Files.copy(
        ClusterConfig.resolveFile(connection.directory()),
        outputDirectory.resolve(ClusterConfig.FILE_NAME));
    List<String> fileNames = new ArrayList<>(List.of("ca.crt"));
    nodes.forEach(node -> fileNames.addAll(List.of(node.name() + ".crt", node.name() + ".key")));
    for (String fileName : fileNames) {
      Files.copy(source.resolve(fileName), target.resolve(fileName));
    }
    new RevocationList(target)
        .applyRequest(connection.credentials().getRevocations().buildRequest());
    Set<NodeRole> roles = nodes.stream().map(NodeConfig::role).collect(Collectors.toSet());
    Path passwordFile =
        Files.write(
            target.resolve("passwords.json"),
            Json.toBytes(connection.credentials().getPasswords().restrictToRoles(roles)));
    Files.setPosixFilePermissions(passwordFile, PosixFilePermissions.fromString("rw-------"));
    if (connection.config().externalShards() && roles.contains(NodeRole.SHARD)) {
      Fleet.readStored(source).writeStored(target);
    }
  }
}
