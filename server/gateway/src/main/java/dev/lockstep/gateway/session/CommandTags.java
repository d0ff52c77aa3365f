package dev.lockstep.gateway.session;

/** Reads the tags of CommandComplete messages. */
public final class CommandTags {
  private CommandTags() {}

  public static String clearRowCount(String commandTag) {
    int index = commandTag.lastIndexOf(' ');
    return index < 0 ? commandTag : commandTag.substring(0, index) + " 0";
  }

  /** Returns the count that ends a tag such as {@code INSERT 0 5}. */
  public static long parseRowCount(String commandTag) {
    return Long.parseLong(commandTag.substring(commandTag.lastIndexOf(' ') + 1));
  }
}
