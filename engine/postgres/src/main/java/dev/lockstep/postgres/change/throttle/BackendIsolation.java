package dev.lockstep.postgres.change.throttle;

import java.util.Optional;

/** Makes the bulk backends of one server yield to its clients. Implementations are thread-safe. */
public interface BackendIsolation {
  /** The agent of a server also isolates the backends whose application_name has this prefix. */
  String APPLICATION_NAME_PREFIX = "lockstep-bulk";

  /** The argument that identifies the process which removes a cgroup after its agent has died. */
  String WATCHDOG_NAME = "lockstep-cgroup-watchdog";

  /** The isolation of a server whose processes are out of the agent's reach. */
  BackendIsolation UNAVAILABLE =
      new BackendIsolation() {
        @Override
        public void addBackend(int pid) {}

        @Override
        public boolean isDiskCongested() {
          return false;
        }

        @Override
        public Optional<String> findProblem() {
          return Optional.of("the server is adopted");
        }
      };

  /** Declares that backend {@code pid} does only bulk work until it exits. */
  void addBackend(int pid);

  /** Returns whether a copy must wait, because flushes are slow. That ends within 200 ms. */
  boolean isDiskCongested();

  /** Returns why bulk backends are only paced, and not isolated. */
  Optional<String> findProblem();
}
