package dev.lockstep.core.model;

/** A committed change in the DDL history of a table. */
public record SchemaRevision(long schemaVersion, String changeId, ChangePlan plan) {}
