/**
 * The record of a run under faults, and the checker that compares it with promises P1 to P9. This
 * package uses no other Lockstep code, so that a defect cannot be on both sides of a comparison.
 */
package dev.lockstep.testkit.history;
