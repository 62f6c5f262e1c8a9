package dev.piecewise.store.contracts.ops;

/** Why an {@link Op} was false. */
public enum OpFailure {
  /** A condition or a floor did not hold. */
  CONDITION,
  NOT_AN_INTEGER,
  OVERFLOW,
  TOO_LONG,
  NOT_A_FLOAT,
  FLOAT_OVERFLOW,
  /** It takes a stream for a string, or a string for a stream. */
  WRONG_TYPE,
  /** It might raise what a hold gives back, or its own transaction has voided that hold. */
  IS_A_HOLD
}
