package dev.piecewise.store.frontend.acl;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.Glob;
import dev.piecewise.store.frontend.command.ParsedRequest;
import java.util.List;

/** The patterns of the keys that only a TXN may write. */
record Guards(List<Glob> patterns) {
  static Guards of(List<String> patterns) {
    return new Guards(
        patterns.stream().map(it -> new Glob(Bytes.wrap(it.getBytes(ISO_8859_1)))).toList());
  }

  /** Whether it may write, and is no TXN. An EXEC's commands are judged as they are queued. */
  static boolean applyTo(ParsedRequest request) {
    return request instanceof Call.Flush
        || (request instanceof Call call && call.isPlainWrite() && call != Call.Control.EXEC);
  }

  /** Takes a request that they {@linkplain #applyTo apply to}. */
  boolean forbid(ParsedRequest write) {
    return !patterns.isEmpty()
        && switch (write) {
          case Call.Data data -> forbid(data.ops());
          case Call.SetAllIfAbsent all -> forbid(all.sets());
          case Call.Rename rename -> cover(rename.from()) || cover(rename.to());
          case Call.TrimStream trim -> cover(trim.key());
          default -> true;
        };
  }

  private boolean forbid(List<? extends Op> ops) {
    for (Op op : ops) {
      if (OpEvaluator.mayWrite(op) && cover(op.key())) {
        return true;
      }
    }
    return false;
  }

  private boolean cover(Bytes key) {
    return Glob.anyMatches(patterns, key);
  }

  boolean include(Guards others) {
    return patterns.containsAll(others.patterns);
  }
}
