"""Each machine expects one name first in a set whose order differs from one JVM to the next. So each fails in some JVM, and none may pass."""
from probe import *

suite("""
  enum Name { ANN, BOB }
  static final List<String> NAMES = List.copyOf(Set.of("ann", "bob"));
  record Hashed(Name first) implements Machine<Object> {
    public void receive(Object m, Context c) { Require.that(new HashSet<>(List.of(Name.values())).iterator().next() == first, "it is first"); }
  }
  record Listed(String first) implements Machine<Object> {
    public void receive(Object m, Context c) { Require.that(NAMES.getFirst().equals(first), "it is first"); }
  }
  public List<Check> checks() {
    return List.of(check("hashed-ann", () -> new Hashed(Name.ANN), 1), check("hashed-bob", () -> new Hashed(Name.BOB), 1),
        check("listed-ann", () -> new Listed("ann"), 1), check("listed-bob", () -> new Listed("bob"), 1));
  }
""")
found = check("probe", "--all")[1] or cannot_tell("no report")
conclude([name + " passes" for name in found if passed(found[name])], 4)
