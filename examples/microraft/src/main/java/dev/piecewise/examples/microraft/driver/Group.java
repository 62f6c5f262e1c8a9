package dev.piecewise.examples.microraft.driver;

import static java.util.stream.Collectors.joining;

import dev.piecewise.checker.Violation;
import dev.piecewise.checker.drive.Driver;
import dev.piecewise.checker.drive.Host;
import dev.piecewise.checker.drive.Linearizable;
import dev.piecewise.checker.drive.Run;
import dev.piecewise.examples.microraft.Setup;
import io.microraft.model.message.RaftMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** One run of a Raft group: its disks, and what its clients have been told. */
public final class Group implements Driver {
  final Run run;
  final Setup setup;
  final Linearizable<Integer, Register.Operation> register;

  /** The nodes that learned of their own removal. No operator would start them again. */
  final Set<Integer> retired = new HashSet<>();

  /** The term in which each value was offered. No value is written twice. */
  private final Map<Integer, Integer> termsOfValues = new HashMap<>();

  private final Map<Long, Object> applied = new HashMap<>();
  private final Map<Integer, Store> stores = new HashMap<>();

  public Group(Run run, Setup setup) {
    this.run = run;
    this.setup = setup;
    register = new Linearizable<>(run, "a register", 0, Register::apply);
  }

  @Override
  public Node start(Host host) {
    ErrorLog.tell(this);
    if (retired.contains(host.node())) {
      return (_, _) -> {};
    }
    return new Member(this, host, stores.computeIfAbsent(host.node(), _ -> new Store()));
  }

  @Override
  public String describe(Object message) {
    return Messages.describe((RaftMessage) message);
  }

  Register.Write nextWrite(int term) {
    termsOfValues.put(termsOfValues.size() + 1, term);
    return new Register.Write(termsOfValues.size());
  }

  void noteRead(int value, int term) {
    if (termsOfValues.getOrDefault(value, term) < term) {
      run.mark("a read sees a write of an earlier leader");
    }
  }

  void noteCaught(Throwable thrown) {
    String what = "the library catches its own " + thrown.getClass().getSimpleName();
    run.note(() -> what);
    if (setup.has(Setup.Extra.STRICT)) {
      String where =
          Stream.of(thrown.getStackTrace())
              .limit(4)
              .map(frame -> "\n  at " + frame)
              .collect(joining());
      run.fail(Violation.Kind.EXCEPTION, what, thrown + where);
    }
  }

  /** Raft's own safety property, which shows a lost write long before a client could. */
  void noteApplied(long index, Object operation) {
    Object earlier = applied.putIfAbsent(index, operation);
    if (earlier != null && !earlier.equals(operation)) {
      run.fail(
          Violation.Kind.INVARIANT,
          "all nodes apply the same entry at each index",
          "Index %d was applied as \"%s\", and now as \"%s\"."
              .formatted(index, earlier, operation));
    }
  }
}
