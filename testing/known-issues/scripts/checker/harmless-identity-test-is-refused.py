"""A machine counts changes by `!=` on a record whose `max` keeps it unless the other is greater. That is right, and must pass."""
from small_suite import check, end

verdict = check("""
    record Ballot(int round) { Ballot max(Ballot other) { return other.round > round ? other : this; } }
    Ballot current = new Ballot(1);
    int changes;
    public void start(Context context) {
      Ballot next = current.max(new Ballot(context.choose(3)));
      if (next != current) { changes++; current = next; }
    }""")
end(0 if verdict == "pass" else 1, "with a harmless test of a record's identity, the verdict is " + verdict)
