package dev.piecewise.store.frontend.command;

import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;
import java.util.function.Function;

/**
 * One row of the {@link CommandTable}.
 *
 * @param arity the number of words, name included; if negative, the least number
 */
record CommandDefinition(
    String name, int arity, Keys keys, Function<Arguments, ParsedRequest> parser) {
  /** Which words are keys, and what is done to them, as COMMAND tells it. */
  enum Keys {
    NONE("", 0, 0, 0),
    READS_ONE("readonly", 1, 1, 1),
    READS_ALL("readonly", 1, -1, 1),
    WRITES_ONE("write", 1, 1, 1),
    WRITES_TWO("write", 1, 2, 1),
    WRITES_ALL("write", 1, -1, 1),
    WRITES_PAIRS("write", 1, -1, 2),
    WRITES_OTHERS("write", 0, 0, 0);

    private final String flag;
    private final int first;
    private final int last;
    private final int step;

    Keys(String flag, int first, int last, int step) {
      this.flag = flag;
      this.first = first;
      this.last = last;
      this.step = step;
    }
  }

  boolean admits(int words) {
    return arity < 0 ? words >= -arity : words == arity;
  }

  /** The ten fields of Redis 7. The last four are for access lists and proxies, and stay empty. */
  RespReply describe() {
    RespReply none = new RespReply.Array(List.of());
    return RespReply.array(
        RespReply.bulk(name),
        new RespReply.Count(arity),
        keys == Keys.NONE ? none : RespReply.array(new RespReply.Status(keys.flag)),
        new RespReply.Count(keys.first),
        new RespReply.Count(keys.last),
        new RespReply.Count(keys.step),
        none,
        none,
        none,
        none);
  }
}
