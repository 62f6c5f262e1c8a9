package dev.piecewise.store.frontend.command;

import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;
import java.util.Optional;

/** How large a key and a transaction may be. */
public final class RequestLimits {
  public static final int KEY_BYTES = 1 << 10;
  public static final int TRANSACTION_KEYS = 1_000;
  public static final int TRANSACTION_BYTES = 8 << 20;

  /** A key may be named many times, so the number of keys does not bound the work. */
  public static final int TRANSACTION_OPS = 16_384;

  /** The weight of a reply to KEYS. */
  public static final int LISTED_KEY_BYTES = 8 << 20;

  private RequestLimits() {}

  public static long bytesOf(List<? extends Op> ops) {
    long bytes = 0;
    for (Op op : ops) {
      bytes += op.bytes();
    }
    return bytes;
  }

  /** The limit that a transaction of this size breaks, if any. */
  public static Optional<RespReply.Problem> brokenBy(long keys, long ops, long bytes) {
    if (keys > TRANSACTION_KEYS) {
      return Optional.of(RespReply.error("transaction has more than 1000 keys"));
    }
    if (ops > TRANSACTION_OPS) {
      return Optional.of(RespReply.error("transaction has more than 16384 operations"));
    }
    if (bytes > TRANSACTION_BYTES) {
      return Optional.of(RespReply.error("transaction is larger than 8 MiB"));
    }
    return Optional.empty();
  }

  /** Returns the operations of one command if they fit in a transaction, or refuses it. */
  static <T extends Op> List<T> within(List<T> ops) {
    return within(ops, ops.size());
  }

  /** The same, for operations of which the client has sent only so many. */
  static <T extends Op> List<T> within(List<T> ops, int sent) {
    boolean many = ops.size() > TRANSACTION_KEYS;
    long keys = many ? ops.stream().map(Op::key).distinct().count() : ops.size();
    Optional<RespReply.Problem> broken = brokenBy(keys, sent, bytesOf(ops));
    if (broken.isPresent()) {
      throw InvalidCommand.refusing(broken.get());
    }
    return List.copyOf(ops);
  }
}
