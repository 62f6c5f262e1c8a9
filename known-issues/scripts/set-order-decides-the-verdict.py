"""Each machine expects one name first in a set whose order differs from one JVM to the next. So each fails in some JVM, and none may pass."""
from probe import *

suite("""
  record Names(Set<String> all) {}
  static final Names NAMES = new Names(Set.of("ann", "bob"));
  record Made(String first) implements Machine<Object> {
    public void receive(Object m, Context c) { Require.that(Set.of("ann", "bob").iterator().next().equals(first), "it is first"); }
  }
  record Nested(String first) implements Machine<Object> {
    public void receive(Object m, Context c) { Require.that(NAMES.all().iterator().next().equals(first), "it is first"); }
  }
  public List<Check> checks() {
    return List.of(check("made-ann", () -> new Made("ann"), 1), check("made-bob", () -> new Made("bob"), 1),
        check("nested-ann", () -> new Nested("ann"), 1), check("nested-bob", () -> new Nested("bob"), 1));
  }
""")
found = check("probe", "--all")[1] or cannot_tell("no report")
conclude([name + " passes" for name in found if passed(found[name])], 4)
