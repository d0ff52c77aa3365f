package dev.lockstep.client;

import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.Query;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a prepared transaction that has the outcome of a change or of a catalog request.
 *
 * @param decisionId the change id if {@code isChange}, and otherwise the request id
 */
public record DdlTransactionId(boolean isChange, String decisionId) {
  /** Includes the format version. */
  private static final String PREFIX = "lockstep:2:";

  private static final Pattern FORMAT = Pattern.compile(PREFIX + "(change|catalog):([\\w.-]+)");

  public static Optional<DdlTransactionId> parse(String text) {
    Matcher fields = FORMAT.matcher(text);
    return fields.matches()
        ? Optional.of(new DdlTransactionId(fields.group(1).equals("change"), fields.group(2)))
        : Optional.empty();
  }

  /**
   * Returns whether the DDL has committed, or empty while it has no outcome. DDL that has not been
   * submitted is aborted.
   *
   * @throws MetadataUnavailableException without a quorum
   */
  public Optional<Boolean> resolveOutcome(MetadataClient metadata, ChangeClient changes)
      throws InterruptedException {
    if (!isChange) {
      return Optional.of(decideRequest(metadata, false));
    }
    if (metadata.query(new Query.GetChange(decisionId)).findFirst().isEmpty()) {
      metadata.execute(new ChangeCommand.ResolveStatus(decisionId, System.currentTimeMillis()));
    }
    return switch (changes.getStatus(decisionId).state()) {
      case COMMITTED -> Optional.of(true);
      case ABORTED -> Optional.of(false);
      case RUNNING, UNKNOWN -> Optional.empty();
    };
  }

  /** Proposes the outcome of a catalog request, and returns whether the request has committed. */
  public boolean decideRequest(MetadataClient metadata, boolean commit) {
    return metadata.execute(new CatalogCommand.DecideRequest(decisionId, commit))
        instanceof CommandResult.Accepted;
  }

  @Override
  public String toString() {
    return PREFIX + (isChange ? "change:" : "catalog:") + decisionId;
  }
}
