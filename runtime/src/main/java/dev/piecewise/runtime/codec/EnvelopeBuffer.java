package dev.piecewise.runtime.codec;

/** Envelopes in a row, each encoded in place after its length. Not thread-safe. */
public final class EnvelopeBuffer {
  private static final int FIRST_BYTES = 4 << 10;
  private static final int RETAINED_BYTES = 64 << 10;

  private final TypeSerializer anyValue;
  private WireOutput out = new WireOutput(FIRST_BYTES);

  EnvelopeBuffer(TypeSerializer anyValue) {
    this.anyValue = anyValue;
  }

  /**
   * Returns how many bytes it has added.
   *
   * @throws IllegalArgumentException as {@link Encoder#encode} does, having added nothing
   */
  public int add(Envelope envelope) {
    int start = out.reserve(Integer.BYTES);
    int valueAt = out.beginValue();
    try {
      anyValue.write(out, envelope);
    } catch (RuntimeException e) {
      out.truncate(start);
      throw e;
    }
    WireOutput.INT.set(out.array(), start, Integer.reverseBytes(out.length() - valueAt));
    return out.length() - start;
  }

  public void addAll(EnvelopeBuffer other) {
    int at = out.reserve(other.length());
    System.arraycopy(other.array(), 0, out.array(), at, other.length());
  }

  /** Holds the envelopes up to {@link #length}, until the next change. */
  public byte[] array() {
    return out.array();
  }

  public int length() {
    return out.length();
  }

  public void clear() {
    if (out.array().length > RETAINED_BYTES) {
      out = new WireOutput(FIRST_BYTES);
    }
    out.clear();
  }
}
