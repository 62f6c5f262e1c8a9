"""Each machine expects one name first in a set whose order differs from one JVM to the next. So each fails in some JVM, and none may pass."""
from probe import *

suite("""
  enum Name { ANN, BOB }
  static final class Hashed implements Machine<Object> {
    final Name first;
    Set<Name> all;
    Hashed(Name first) { this.first = first; }
    public void receive(Object m, Context c) { all = new HashSet<>(List.of(Name.values())); Require.that(all.iterator().next() == first, "it is first"); }
  }
  record Listed(String first) implements Machine<Object> {
    public void receive(Object m, Context c) { Require.that(((List<?>) m).getFirst().equals(first), "it is first"); }
  }
  public List<Check> checks() {
    List<String> names = List.copyOf(Set.of("ann", "bob"));
    return List.of(check("hashed-ann", () -> new Hashed(Name.ANN), 1), check("hashed-bob", () -> new Hashed(Name.BOB), 1),
        check("listed-ann", () -> new Listed("ann"), names), check("listed-bob", () -> new Listed("bob"), names));
  }
""")
found = check("probe", "--all")[1] or cannot_tell("no report")
conclude([name + " passes" for name in found if passed(found[name])], 4)
