"""Late in a run, one step leaves a note in a large static array, and the next takes it out. That must not pass."""
from small_suite import check, end

verdict = check("""
    static final int[] SLOTS = new int[4096];
    int steps;
    public void start(Context context) { context.soon("step"); }
    public void remind(Object reminder, Context context) {
      SLOTS[0] = ++steps == 50 ? 1 : 0;
      if (steps < 60) start(context);
    }""")
end(1 if verdict == "pass" else 0, "with a static array that steps change, the verdict is " + verdict)
