package dev.lockstep.postgres.change;

import static org.junit.jupiter.api.Assertions.fail;

import java.sql.SQLException;
import java.util.function.Predicate;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/**
 * Wraps the one check of a test that an open bug violates. The expected failure aborts the test.
 * Any other failure, and a check that passes, fails it. {@code bug} is {@code "<id>: <effect>"}.
 */
public final class OpenBug {
  private OpenBug() {}

  /** Expects {@code check} to throw an instance of {@code failureType}. */
  public static void expectFailure(
      String bug, Class<? extends Throwable> failureType, Executable check) {
    runCheck(bug, failureType::isInstance, check);
  }

  /** Expects {@code check} to throw an SQLException with {@code sqlState}. */
  public static void expectFailure(String bug, String sqlState, Executable check) {
    runCheck(
        bug,
        failure -> failure instanceof SQLException error && sqlState.equals(error.getSQLState()),
        check);
  }

  private static void runCheck(String bug, Predicate<Throwable> isExpected, Executable check) {
    try {
      check.execute();
    } catch (Throwable failure) {
      if (isExpected.test(failure)) {
        throw new TestAbortedException(bug, failure);
      }
      throw new AssertionError("the check failed, but not with the open bug " + bug, failure);
    }
    fail("the check passed, so remove expectFailure for " + bug);
  }
}
