"""A handler counts in a field of an enum's constant, through a field updater. That must not pass."""
from small_suite import check, end

verdict = check("""
    enum Ballot { MAIN; volatile int starts; }
    static final java.util.concurrent.atomic.AtomicIntegerFieldUpdater<Ballot> STARTS =
        java.util.concurrent.atomic.AtomicIntegerFieldUpdater.newUpdater(Ballot.class, "starts");
    public void start(Context context) { STARTS.incrementAndGet(Ballot.values()[0]); }""")
end(1 if verdict == "pass" else 0, "with a counter in an enum's constant, the verdict is " + verdict)
