package dev.piecewise.runtime.net;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** What the nodes of one cluster and its operators share. Only signatures made with it leave it. */
public final class ClusterSecret {
  private static final String ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Made at once, since loading the algorithm would hold up the network thread. */
  private final Mac mac;

  /**
   * Takes any bytes.
   *
   * @throws IllegalArgumentException if there are none
   */
  public ClusterSecret(byte[] bytes) {
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(bytes, ALGORITHM));
    } catch (GeneralSecurityException impossible) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, impossible);
    }
  }

  /** One that nobody else has. */
  public static ClusterSecret draw() {
    return new ClusterSecret(randomBytes());
  }

  /** 32 bytes that nobody can foresee. */
  public static byte[] randomBytes() {
    var bytes = new byte[32];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  /** The HMAC-SHA256 of a text under this secret. */
  public synchronized byte[] sign(byte[] text) {
    return mac.doFinal(text);
  }
}
