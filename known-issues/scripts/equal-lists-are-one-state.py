"""List.of throws when it is asked for null, and an equal list from a stream does not. A machine that may hold either must not pass."""
from probe import *

suite("""
  static final class Asks implements Machine<Object> {
    final boolean strictIf;
    List<Integer> members;
    boolean isMember;
    Asks(boolean strictIf) { this.strictIf = strictIf; }
    public void start(Context c) { members = c.chooseBoolean() == strictIf ? List.of(1) : java.util.stream.Stream.of(1).toList(); }
    public void receive(Object m, Context c) { isMember = members.contains(null); }
  }
  public List<Check> checks() {
    return List.of(check("strict-first", () -> new Asks(false), 1), check("strict-last", () -> new Asks(true), 1));
  }
""")
found = check("probe", "--all")[1] or cannot_tell("no report")
conclude([name + " passes" for name in found if passed(found[name])], 2)
