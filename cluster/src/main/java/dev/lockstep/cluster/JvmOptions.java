package dev.lockstep.cluster;

import dev.lockstep.rpc.NodeRole;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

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

  /**
   * Returns the options of a node that shares its machine with many others, followed by those in
   * LOCKSTEP_JAVA_OPTIONS. The optimizing compiler runs only where there is client traffic: see
   * journal/jvm-footprint.md.
   */
  static List<String> getNodeOptions(NodeRole role) {
    String small =
        "-XX:+UseSerialGC -XX:CICompilerCount=2 -XX:ActiveProcessorCount="
            + Math.min(4, Runtime.getRuntime().availableProcessors());
    String options =
        switch (role) {
          case SHARD ->
              small
                  + " -Xms128m -Xmn24m -Xmx384m -XX:MetaspaceSize=96m"
                  + " -XX:TrimNativeHeapInterval=5000 -Djdk.pollerMode=1 -Djdk.readPollers=1"
                  + " -Dio.grpc.netty.shaded.io.netty.eventLoopThreads=1"
                  + " -Dio.grpc.netty.shaded.io.netty.allocator.numDirectArenas=1"
                  + " -Dio.grpc.netty.shaded.io.netty.allocator.numHeapArenas=1"
                  + " -Dio.grpc.netty.shaded.io.netty.allocator.maxOrder=6"
                  + " -XX:Tier4InvocationThreshold=50000 -XX:Tier4MinInvocationThreshold=10000"
                  + " -XX:Tier4CompileThreshold=150000 -XX:Tier4BackEdgeThreshold=400000";
          case METADATA, COORDINATOR -> small + " -Xms64m -Xmx512m -XX:TieredStopAtLevel=1";
          case GATEWAY ->
              "-Xms256m -Xmx768m -XX:MaxGCPauseMillis=5 -Djdk.pollerMode=1 -Djdk.readPollers=1"
                  + " -XX:ActiveProcessorCount="
                  + Math.min(6, Runtime.getRuntime().availableProcessors());
        };
    return Stream.of(
            (options + " " + System.getenv().getOrDefault("LOCKSTEP_JAVA_OPTIONS", ""))
                .split("\\s+"))
        .toList();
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
