package dev.lockstep.core.model;

/** How shards build the new schema. AUTO occurs only in a request, never in a plan. */
public enum Strategy {
  AUTO,
  COPY,
  IN_PLACE
}
