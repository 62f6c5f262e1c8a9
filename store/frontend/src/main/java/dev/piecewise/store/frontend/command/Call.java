package dev.piecewise.store.frontend.command;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.EntryId;
import dev.piecewise.store.contracts.ops.EntryRange;
import dev.piecewise.store.contracts.ops.KeyType;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;
import java.util.Optional;

/** One command from a client, reduced to what decides its order and its effect. */
public sealed interface Call extends ParsedRequest {
  /** Whether it is a TXN or a read, which need not wait for all earlier calls. */
  default boolean mayOverlap() {
    return this instanceof Concurrent || (this instanceof Data data && data.isRead());
  }

  /** Whether it may write, and would do so again if it were sent again. */
  default boolean isPlainWrite() {
    return this instanceof Data data
        ? data.mayWrite()
        : this == Control.EXEC
            || this instanceof SetAllIfAbsent
            || this instanceof Rename
            || this instanceof TrimStream;
  }

  /**
   * GET, SET and their like: operations that run together.
   *
   * @param keepsOrder whether it is none of the protocol's reads, even if it writes nothing
   */
  record Data(List<Op> ops, ReplyShape shape, boolean keepsOrder) implements Call {
    public Data(List<Op> ops, ReplyShape shape) {
      this(ops, shape, false);
    }

    static Data inOrder(List<Op> ops, ReplyShape shape) {
      return new Data(ops, shape, true);
    }

    /** Whether it is a read, which outside MULTI may overlap with TXN calls and other reads. */
    public boolean isRead() {
      return !keepsOrder && !mayWrite();
    }

    public boolean mayWrite() {
      for (Op op : ops) {
        if (OpEvaluator.mayWrite(op)) {
          return true;
        }
      }
      return false;
    }
  }

  /** MSETNX, where what happens to a key depends on other keys. */
  record SetAllIfAbsent(List<Op.Set> sets) implements Call {}

  /** RENAME, or RENAMENX. */
  record Rename(Bytes from, Bytes to, boolean ifAbsent) implements Call {}

  /** XRANGE and XREVRANGE. */
  record ReadStream(Bytes key, EntryRange range) implements Call {}

  /** XTRIM: deletes the entries below an id. */
  record TrimStream(Bytes key, EntryId minId) implements Call {}

  /** TXN and TXN.STATUS, which need not wait for each other, nor for earlier reads. */
  record Concurrent(Command command) implements Call {}

  /** SCAN and DBSIZE. A scan shows only the keys that match, and have the type. */
  record Keyspace(Command command, Glob match, Optional<KeyType> type) implements Call {
    public Keyspace(Command command, Glob match) {
      this(command, match, Optional.empty());
    }
  }

  /** KEYS: the scan that begins so, to its end. */
  record AllKeys(Command.Scan first, Glob match) implements Call {}

  /** FLUSHALL and FLUSHDB. */
  record Flush() implements Call {}

  record Watch(List<Bytes> keys) implements Call {}

  /**
   * A WATCH that does not reach the store. The next EXEC must not run without it.
   *
   * @param keys its keys, if it may succeed when it is sent again; otherwise none
   */
  record RefusedWatch(RespReply.Problem problem, List<Bytes> keys) implements Call {}

  enum Control implements Call {
    MULTI,
    EXEC,
    DISCARD,
    UNWATCH
  }

  /** A command that needs no store, such as PING. */
  record Local(RespReply reply) implements Call {}

  /** A command with a bad argument. Redis finds that out when it runs, so MULTI queues it. */
  record Failing(RespReply.Problem problem) implements Call {}

  /** A command that is unknown, too large, or has too few or too many arguments. */
  record Refused(RespReply.Problem problem) implements Call {}
}
