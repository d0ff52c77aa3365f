package dev.lockstep.core.policy;

import java.util.List;

/**
 * A range that a policy creates.
 *
 * @param leafNames one for each leaf bound of the policy
 */
public record NewRange(String name, long lowerBound, long upperBound, List<String> leafNames) {}
