package dev.lockstep.core.metadata;

import dev.lockstep.core.model.TimelineEvent;
import java.util.List;

/** The recent takeovers and failovers, oldest first. */
public record ClusterTimeline(List<TimelineEvent> events) {}
