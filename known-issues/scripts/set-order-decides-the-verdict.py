"""Each machine expects one name first in the text of a record, which prints its set in an order that differs from one JVM to the next. So each fails in some JVM, and none may pass."""
from probe import *

suite("""
  record Names(Set<String> all) {}
  record Printer(String first) implements Machine<Object> {
    public void receive(Object m, Context c) { Require.that(("" + new Names(Set.of("ann", "bob"))).contains("[" + first), "it is first"); }
  }
  public List<Check> checks() {
    return List.of(check("printed-ann", () -> new Printer("ann"), 1), check("printed-bob", () -> new Printer("bob"), 1));
  }
""")
ran, found = check("probe", "--all")
if not found and "can see the order of" not in ran.out + ran.err:
    cannot_tell("no report")
conclude([name + " passes" for name in found if passed(found[name])], 2)
