package dev.lockstep.cluster;

import dev.lockstep.rpc.NodeRole;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command lines of Lockstep's Java processes. */
public final class JvmOptions {
  private static final String MAIN_CLASS = "dev.lockstep.cli.Main";

  private static final List<String> COMMON =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData");

  private JvmOptions() {}

  /** Returns the options of a node that shares its machine with many others. */
  static List<String> getNodeOptions(NodeRole role) {
    String processors =
        "-XX:ActiveProcessorCount=" + Math.min(4, Runtime.getRuntime().availableProcessors());
    return switch (role) {
      case SHARD ->
          List.of(
              "-XX:+UseSerialGC",
              "-Xms16m",
              "-Xmx384m",
              "-XX:TrimNativeHeapInterval=5000",
              "-Dio.grpc.netty.shaded.io.netty.eventLoopThreads=1",
              processors);
      case METADATA, COORDINATOR -> List.of("-XX:+UseSerialGC", "-Xms64m", "-Xmx512m", processors);
      case GATEWAY -> List.of("-Xms256m", "-Xmx768m", "-XX:MaxGCPauseMillis=5");
    };
  }

  /** Returns a builder that runs the command line on this JVM's runtime and class path. */
  public static ProcessBuilder createProcessBuilder(List<String> options, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(COMMON);
    command.addAll(options);
    command.add(MAIN_CLASS);
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("MALLOC_ARENA_MAX", "2");
    return builder;
  }
}
