package dev.piecewise.runtime.codec;

/** Some bytes are not the encoding of any registered value. */
public final class MalformedValue extends RuntimeException {
  MalformedValue(String reason) {
    super(reason);
  }

  MalformedValue(String reason, Throwable cause) {
    super(reason, cause);
  }
}
