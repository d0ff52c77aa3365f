package dev.lockstep.cli.bench;

import java.util.List;
import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

/** Expands {@code --reference} to the options of the reference run. Later options override them. */
final class ReferenceDefaults implements IParameterPreprocessor {
  static final String OPTIONS =
      "--partitions 2000 --rows 300000 --rate 60000 --connections 6000 --warmup 60 --cooldown 600"
          + " --kills 1 --kill-during-vote";

  @Override
  @SuppressWarnings("JdkObsolete") // The interface declares a Stack.
  public boolean preprocess(
      Stack<String> arguments, CommandSpec command, ArgSpec option, Map<String, Object> info) {
    command.parser().overwrittenOptionsAllowed(true);
    List.of(OPTIONS.split(" ", -1)).reversed().forEach(arguments::push);
    return false;
  }
}
