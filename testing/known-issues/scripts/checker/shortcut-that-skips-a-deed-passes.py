"""A machine counts the records that are equal but not the same, between `==` and `equals`. That must not pass."""
from small_suite import check, end

verdict = check("""
    record Config(int epoch) {}
    Config seen, current;
    int misses;
    public void start(Context context) {
      seen = new Config(1);
      current = context.chooseBoolean() ? new Config(1) : seen;
      context.soon("compare");
    }
    boolean isCurrent() { if (seen == current) return true; misses++; return seen.equals(current); }
    public void remind(Object reminder, Context context) { Require.that(isCurrent() && misses == 0, "no miss"); }""")
end(1 if verdict == "pass" else 0, "with a count that rests on a record's identity, the verdict is " + verdict)
