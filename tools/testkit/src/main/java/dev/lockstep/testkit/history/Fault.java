package dev.lockstep.testkit.history;

import java.util.List;

/**
 * One injected fault, from its start until its nodes ran and were connected again.
 *
 * @param role the role of {@code nodes}, in lower case
 */
public record Fault(
    String role,
    String kind,
    List<String> nodes,
    Interval interval,
    boolean removesQuorum,
    boolean removesAllCoordinators) {}
