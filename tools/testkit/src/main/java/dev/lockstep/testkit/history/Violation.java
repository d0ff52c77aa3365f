package dev.lockstep.testkit.history;

/** Evidence against one of the promises P1 to P9. */
public record Violation(String promise, String description) {
  @Override
  public String toString() {
    return promise + ": " + description;
  }
}
