"""A machine takes a static lock, and gives it back in the same step. That is harmless, and should pass."""
from small_suite import check, end

verdict = check("""
    static final java.util.concurrent.locks.Lock LOCK = new java.util.concurrent.locks.ReentrantLock();
    int starts;
    public void start(Context context) {
      LOCK.lock();
      try { starts += context.choose(3); } finally { LOCK.unlock(); }
    }""")
end(0 if verdict == "pass" else 1, "with a static lock, the verdict is " + verdict)
