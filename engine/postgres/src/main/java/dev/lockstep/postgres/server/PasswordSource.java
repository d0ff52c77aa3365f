package dev.lockstep.postgres.server;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** Supplies the password for each new connection. Its JSON form is the current password. */
@FunctionalInterface
public interface PasswordSource {
  @JsonValue
  String getPassword();

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static PasswordSource ofConstant(String password) {
    return new Constant(password);
  }

  /** A password that is never rotated. */
  record Constant(String password) implements PasswordSource {
    @Override
    public String getPassword() {
      return password;
    }

    @Override
    public String toString() {
      return "Constant[redacted]";
    }
  }
}
