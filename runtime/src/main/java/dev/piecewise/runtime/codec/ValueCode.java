package dev.piecewise.runtime.codec;

/** Writes and reads the values of one type. */
interface ValueCode {
  /** Writes a value that is not null, without the tags around it. */
  void write(WireOutput out, Object value);

  /** Reads what follows a field's tag. A group also reads the tag that ends it. */
  Object read(WireInput in);
}
