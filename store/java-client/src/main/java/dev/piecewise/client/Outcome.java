package dev.piecewise.client;

import java.util.List;
import java.util.Optional;

/** What became of a {@link Transaction}. Only {@link Committed} is a success. */
public sealed interface Outcome {
  /**
   * It is durable, and every later read sees it.
   *
   * @param receipt what each {@link Transaction#get} read; empty for an absent key
   */
  record Committed(List<Optional<String>> receipt) implements Outcome {
    /** One value of the receipt as a number. An absent key is 0, as it is to an add. */
    public long number(int index) {
      return receipt.get(index).map(Long::parseLong).orElse(0L);
    }
  }

  /**
   * Nothing was written, and nothing will be under this id.
   *
   * @param index that of the first operation that was false, from 0. It is -1, with an empty {@code
   *     op}, if it would tell of a key that the user may not read
   */
  record Declined(int index, List<String> op) implements Outcome {}

  /** Its time ran out. No copy of it has committed, and none can. */
  record Expired() implements Outcome {}

  /**
   * It may have committed, or may yet. Commit the <b>same</b> transaction again to find out.
   *
   * @param reason the last error. One that begins with {@code NOPERM}, {@code NOAUTH} or {@code
   *     WRONGPASS} lasts until the user has the right that it lacks
   */
  record Unknown(String reason) implements Outcome {}

  /**
   * It takes no more effect, but nobody can tell what effect it had. Either an operator's {@code
   * recover} gave up some or all of it, or it has expired and may be so old that the cluster has
   * forgotten its outcome. Have someone check its keys.
   */
  record Uncertain() implements Outcome {}

  /**
   * For a transaction that is expected to commit.
   *
   * @throws PiecewiseException if it was declined or has expired
   * @throws UnknownOutcomeException if it is unknown or uncertain
   */
  default Committed orThrow() {
    if (this instanceof Committed committed) {
      return committed;
    }
    String message = "the transaction's outcome is " + this;
    throw this instanceof Declined || this instanceof Expired
        ? new PiecewiseException(message, null)
        : new UnknownOutcomeException(message);
  }
}
