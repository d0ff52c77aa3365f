package dev.lockstep.core.metadata;

import dev.lockstep.core.TypeName;

/** The operator's commands for the backup repository. */
public sealed interface RepositoryCommand extends Command {
  /** Starts archiving to {@code location}, and ends it for any earlier one. */
  @TypeName("SetRepository")
  record SetRepository(String location) implements RepositoryCommand {}
}
