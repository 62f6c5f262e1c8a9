package dev.piecewise.store.contracts.ops;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The hash for whatever clients must not be able to make collide. */
public final class Sha256 {
  /** Only ever cloned, which is far cheaper than finding a provider. */
  private static final MessageDigest PRISTINE = find();

  private Sha256() {}

  /** The digest of the first bytes of an array. */
  public static byte[] of(byte[] text, int length) {
    MessageDigest digest = newDigest();
    digest.update(text, 0, length);
    return digest.digest();
  }

  public static MessageDigest newDigest() {
    try {
      return (MessageDigest) PRISTINE.clone();
    } catch (CloneNotSupportedException impossible) {
      throw new AssertionError("the JDK's digests can be cloned", impossible);
    }
  }

  private static MessageDigest find() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError("every JDK has SHA-256", impossible);
    }
  }
}
