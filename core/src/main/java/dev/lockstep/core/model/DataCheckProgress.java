package dev.lockstep.core.model;

import java.util.List;

/**
 * What a data check has found so far.
 *
 * @param finished whether it has read every row, or found {@link InvalidRow#MAX_LISTED_COUNT}
 */
public record DataCheckProgress(boolean finished, long checkedRows, List<InvalidRow> invalidRows) {}
