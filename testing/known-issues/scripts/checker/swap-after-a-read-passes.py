"""A method reads an AtomicReference, and then swaps it expecting a record that may only be equal. That must not pass."""
from small_suite import check, end

verdict = check("""
    record Config(int epoch) {}
    final java.util.concurrent.atomic.AtomicReference<Config> current = new java.util.concurrent.atomic.AtomicReference<>();
    Config seen;
    public void start(Context context) {
      seen = new Config(1);
      current.set(context.chooseBoolean() ? new Config(1) : seen);
      context.soon("swap");
    }
    public void remind(Object reminder, Context context) {
      Require.that(current.get() != null && current.compareAndSet(seen, new Config(2)), "the swap works");
    }""")
end(1 if verdict == "pass" else 0, "with a swap that rests on a record's identity, the verdict is " + verdict)
