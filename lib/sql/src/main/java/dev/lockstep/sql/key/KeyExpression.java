package dev.lockstep.sql.key;

import dev.lockstep.sql.TokenRange;
import org.jspecify.annotations.Nullable;

/** An expression that yields a partition key, parsed once and evaluated per execution. */
public final class KeyExpression {
  private final TokenRange tokens;
  private final @Nullable Constant constant;

  public KeyExpression(TokenRange tokens) {
    this.tokens = tokens;
    this.constant = ConstantParser.parseConstant(tokens);
  }

  public TokenRange getTokens() {
    return tokens;
  }

  /** Returns whether the value depends only on parameters and session settings. */
  public boolean isConstant() {
    return constant != null;
  }

  Constant getConstant() {
    return constant == null ? new Constant.Opaque() : constant;
  }
}
