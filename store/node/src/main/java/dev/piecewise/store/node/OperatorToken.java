package dev.piecewise.store.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.runtime.net.Endpoints;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Optional;

/**
 * The password of {@code AUTH operator}. It does not help anyone to pass for a peer. It never
 * changes, so it is sent only to a node that has proved itself on the same connection.
 */
public final class OperatorToken {
  private final ClusterSecret clusterSecret;
  private final String text;

  public OperatorToken(ClusterSecret clusterSecret) {
    this.clusterSecret = clusterSecret;
    text = HexFormat.of().formatHex(clusterSecret.sign("operator".getBytes(US_ASCII)));
  }

  public String text() {
    return text;
  }

  /** Random digits and their signature, so that a node signs nothing for a stranger. */
  public String newChallenge(Endpoints connection) {
    return challengeOf(HexFormat.of().formatHex(ClusterSecret.randomBytes()), connection);
  }

  /** What a node answers to a challenge. */
  public String proofFor(String challenge, Endpoints connection) {
    return sign("proof " + challenge, connection);
  }

  Optional<String> prove(Bytes offered, Endpoints connection) {
    String challenge = challengeOf(offered.utf8().split("-", 2)[0], connection);
    return MessageDigest.isEqual(challenge.getBytes(UTF_8), offered.unwrap())
        ? Optional.of(proofFor(challenge, connection))
        : Optional.empty();
  }

  private String challengeOf(String digits, Endpoints connection) {
    return digits + "-" + sign("challenge " + digits, connection);
  }

  private String sign(String words, Endpoints connection) {
    Bytes signed = Bytes.of(words + " ").concat(Bytes.wrap(connection.toBytes()));
    return HexFormat.of().formatHex(clusterSecret.sign(signed.unwrap()));
  }

  /** Takes the same time wherever the two differ. */
  boolean matches(Bytes offered) {
    return MessageDigest.isEqual(text.getBytes(US_ASCII), offered.unwrap());
  }
}
