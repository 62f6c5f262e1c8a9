"""A queue lies in a record, and its comparator reads a field that is declared after that record. A copy must keep the queue's order all the same.

A copy must also fill a sorted set before it puts it in a linked set, or gives it to a record's constructor."""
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
  static TreeSet<Integer> sorted(int only) { var set = new TreeSet<Integer>(Comparator.reverseOrder()); set.add(only); return set; }
  static final class Mixed implements Machine<Object> {
    final Set<Object> all = new LinkedHashSet<>(List.of("plain", sorted(1), sorted(2)));
    public void receive(Object m, Context c) { Require.that(all.size() == 2, "it has two elements"); }
  }
  record View(TreeSet<Integer> all) { View { all.first(); } }
  static final class Shared implements Machine<Object> {
    final TreeSet<Integer> all = sorted(1);
    final View view = new View(all);
    public void receive(Object m, Context c) {}
  }
  public List<Check> checks() {
    return List.of(check("right", () -> new Jobs(2), 1), check("wrong", () -> new Jobs(1), 1), check("mixed", Mixed::new, 1), check("shared", Shared::new, 1));
  }
""")
found = check("probe.right", "probe.wrong", "probe.mixed", "--all")[1] or cannot_tell("no report")
print({name: (each["result"], each["violation"]) for name, each in found.items()})
conclude(["the wrong machine passes"] * passed(found["wrong"]) + ["the right machine fails"] * (not passed(found["right"]))
         + ["a linked set loses an element"] * passed(found["mixed"])
         + ["a record gets an empty set"] * (not passed(check("probe.shared")[1].get("shared"))), 4)
