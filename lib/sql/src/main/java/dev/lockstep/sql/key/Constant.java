package dev.lockstep.sql.key;

import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.KeyValue;

/**
 * An expression whose value depends only on parameters and session settings, so that the gateway
 * and every shard compute the same value.
 */
sealed interface Constant {
  /** A value of a key type. */
  record Typed(KeyType type, long value) implements Constant {}

  /** A value of type text or uuid. */
  record TypedString(KeyType type, KeyValue value) implements Constant {}

  /** A string constant, whose type is determined by its context. */
  record Untyped(String text) implements Constant {}

  /** SQL NULL. */
  record Null() implements Constant {}

  /** {@code $number}. */
  record Placeholder(int number) implements Constant {}

  /** A cast to a key type without a precision. */
  record Cast(Constant operand, KeyType type) implements Constant {}

  /** A binary {@code + - * / %} operation. */
  record Arithmetic(char operator, Constant left, Constant right) implements Constant {}

  /** A constant that only PostgreSQL evaluates. */
  record Opaque() implements Constant {}
}
