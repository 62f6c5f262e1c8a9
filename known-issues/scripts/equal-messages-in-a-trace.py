"""Two equal messages are in flight at once, and only one holds a list that throws when it is asked for null. The trace must deliver that one."""
from probe import *

suite("""
  static final class Asks implements Machine<Object> {
    boolean asked, isMember;
    public void receive(Object m, Context c) { isMember = !asked && ((List<?>) m).contains(null); asked = true; }
  }
  public List<Check> checks() { return List.of(check("both", Asks::new, java.util.stream.Stream.of(1).toList(), List.of(1)).search(DEEP)); }
""")
found = check("probe", "--all")[1] or cannot_tell("no report")
trace = found["both"].get("trace") or cannot_tell("no trace")
conclude(["the trace does not replay"] * (not recurs(trace)), 1)
