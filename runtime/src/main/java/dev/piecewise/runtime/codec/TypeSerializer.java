package dev.piecewise.runtime.codec;

/**
 * How the values of one declared type are laid out. Nested values are <em>groups</em>, which end
 * with a tag and so need no length in front: encoding takes one pass.
 */
interface TypeSerializer extends ValueCode {
  /** Holds the type's number where the declared type leaves it open. */
  int TYPE_FIELD = 1;

  int FIRST_FIELD = 2;

  /** Keeps hostile bytes from overflowing the stack. */
  int MAX_DEPTH = 64;

  /** The type as the schema spells it. */
  String spelling();

  default int wireType() {
    return Tags.START_GROUP;
  }

  default boolean isGroup() {
    return wireType() == Tags.START_GROUP;
  }

  /** What does the work, for generated code to call directly. */
  default ValueCode code() {
    return this;
  }
}
