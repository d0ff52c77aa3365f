package dev.lockstep.core.build;

import dev.lockstep.core.model.PartitionPhase;

/**
 * The durable progress of one partition's build. It commits with the rows that it describes.
 *
 * @param startBlock each source row that is neither copied nor logged lies at or after it
 * @param incarnation that of the source from which the rows were copied, or against which they were
 *     last verified; see {@link BuildObservation#incarnation}
 */
public record BuildCheckpoint(PartitionPhase phase, long startBlock, String incarnation) {
  public static final BuildCheckpoint INITIAL = new BuildCheckpoint(PartitionPhase.PENDING, 0, "");

  public BuildCheckpoint withPhase(PartitionPhase newPhase) {
    return new BuildCheckpoint(newPhase, startBlock, incarnation);
  }

  public BuildCheckpoint withStartBlock(long block) {
    return new BuildCheckpoint(phase, block, incarnation);
  }
}
