package dev.lockstep.cli.option;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --cluster} option, as a mixin. */
public final class ClusterOption {
  @Option(
      names = "--cluster",
      paramLabel = "PATH",
      defaultValue = "${env:LOCKSTEP_CLUSTER}",
      description = "The cluster file or its directory; LOCKSTEP_CLUSTER by default.")
  private @Nullable Path path;

  public boolean isPresent() {
    return path != null;
  }

  public Path getPath() {
    if (path == null) {
      throw new IllegalArgumentException("pass --cluster PATH or set LOCKSTEP_CLUSTER");
    }
    return path.toAbsolutePath();
  }

  /** Returns the cluster's directory, which need not exist. */
  public Path getDirectory() {
    return getPath().endsWith(ClusterConfig.FILE_NAME) ? getPath().resolveSibling("") : getPath();
  }

  public ClusterConnection openConnection() throws IOException {
    return ClusterConnection.open(getPath());
  }
}
