"""A queue lies in a record, and its comparator reads a field that is declared after that record. A copy must keep the queue's order all the same."""
from probe import *

suite("""
  record Box(PriorityQueue<Integer> queue) {}
  static final class Jobs implements Machine<Object> {
    final Box box = new Box(new PriorityQueue<>((a, b) -> this.largestFirst ? b - a : a - b));
    boolean largestFirst = true;
    final int expected;
    Jobs(int expected) { this.expected = expected; }
    public void start(Context c) { box.queue().addAll(List.of(1, 2)); }
    public void receive(Object m, Context c) { Require.that(box.queue().poll() == expected, "it is the expected job"); }
  }
  public List<Check> checks() { return List.of(check("right", () -> new Jobs(2), 1), check("wrong", () -> new Jobs(1), 1)); }
""")
found = check("probe", "--all")[1] or cannot_tell("no report")
print({name: (each["result"], each["violation"]) for name, each in found.items()})
conclude(["the wrong machine passes"] * passed(found["wrong"]) + ["the right machine fails"] * (not passed(found["right"])), 2)
