package dev.lockstep.core.metadata;

/**
 * An entry of the metadata log. Every command is safe to retry after a lost reply. Timestamps are
 * the sender's wall clock and are used for display, and for the window of a change.
 */
public sealed interface Command
    permits CatalogCommand,
        ChangeCommand,
        CoordinatorCommand,
        HandoffCommand,
        LeaseCommand,
        MembershipCommand,
        NotificationCommand,
        PlacementCommand,
        PolicyCommand,
        RepositoryCommand,
        TimerCommand {}
