package dev.piecewise.store.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.Secret;
import java.security.MessageDigest;
import java.util.HexFormat;

/** The password of {@code AUTH operator}. It does not help anyone to pass for a peer. */
public final class OperatorToken {
  private final String text;

  public OperatorToken(Secret secret) {
    text = HexFormat.of().formatHex(secret.sign("operator".getBytes(US_ASCII)));
  }

  public String text() {
    return text;
  }

  /** Takes the same time wherever the two differ. */
  boolean matches(Bytes offered) {
    return MessageDigest.isEqual(text.getBytes(US_ASCII), offered.unwrap());
  }
}
