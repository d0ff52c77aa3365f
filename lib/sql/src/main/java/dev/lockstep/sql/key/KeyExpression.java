package dev.lockstep.sql.key;

import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.tree.Node;
import org.jspecify.annotations.Nullable;

/** An expression that yields a partition key, parsed once and evaluated per execution. */
public final class KeyExpression {
  private final TokenRange tokens;
  private final @Nullable Constant constant;

  public KeyExpression(Node expression) {
    this.tokens = expression.getTokens();
    this.constant = ConstantParser.parseConstant(expression);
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
