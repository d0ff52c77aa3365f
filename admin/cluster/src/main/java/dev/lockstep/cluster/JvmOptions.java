package dev.lockstep.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lockstep.common.NodeRole;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The command lines of Lockstep's Java processes. */
public final class JvmOptions {
  private static final String MAIN_CLASS = "dev.lockstep.cli.Main";

  private static final String OPTIONS_RESOURCE = "/jvm-options.txt";

  private JvmOptions() {}

  /**
   * Returns the options of a node that shares its machine with many others, followed by those in
   * LOCKSTEP_JAVA_OPTIONS.
   */
  static List<String> getNodeOptions(NodeRole role) {
    List<String> options =
        new ArrayList<>(
            switch (role) {
              case SHARD -> readOptions("shard", "small-shard", "local-shard");
              case METADATA, COORDINATOR -> readOptions("local-control");
              case GATEWAY -> readOptions("gateway");
            });
    int processorCount =
        Math.min(role == NodeRole.GATEWAY ? 6 : 4, Runtime.getRuntime().availableProcessors());
    options.add("-XX:ActiveProcessorCount=" + processorCount);
    options.add("-Dlockstep.hostProcessorCount=" + Runtime.getRuntime().availableProcessors());
    options.addAll(getEnvironmentOptions());
    return options;
  }

  /** Returns the options in LOCKSTEP_JAVA_OPTIONS. */
  public static List<String> getEnvironmentOptions() {
    return splitWords(System.getenv().getOrDefault("LOCKSTEP_JAVA_OPTIONS", ""));
  }

  private static List<String> readOptions(String... profiles) {
    try (InputStream input =
        requireNonNull(JvmOptions.class.getResourceAsStream(OPTIONS_RESOURCE))) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .map(JvmOptions::splitWords)
          .filter(words -> !words.isEmpty() && List.of(profiles).contains(words.getFirst()))
          .flatMap(words -> words.stream().skip(1))
          .toList();
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot read resource " + OPTIONS_RESOURCE, failure);
    }
  }

  private static List<String> splitWords(String text) {
    return Stream.of(text.split("\\s+")).filter(word -> !word.isEmpty()).toList();
  }

  /** Returns a builder that runs the command line on this JVM's runtime and class path. */
  public static ProcessBuilder createProcessBuilder(List<String> options, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(readOptions("all", "node", "local"));
    command.addAll(options);
    command.add(MAIN_CLASS);
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("MALLOC_ARENA_MAX", "2");
    return builder;
  }
}
