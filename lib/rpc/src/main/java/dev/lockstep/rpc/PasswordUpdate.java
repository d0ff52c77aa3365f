package dev.lockstep.rpc;

import dev.lockstep.core.ClientLogin;
import java.util.Set;

/** Tells a gateway the new password of a client login. */
public record PasswordUpdate(ClientLogin login, String password) {
  /** Responds with whether the password changed. */
  public static final RpcMethod<PasswordUpdate, Boolean> METHOD =
      new RpcMethod<>("UpdatePassword", PasswordUpdate.class, Boolean.class, Set.of());

  @Override
  public String toString() {
    return "PasswordUpdate[" + login + "]";
  }
}
