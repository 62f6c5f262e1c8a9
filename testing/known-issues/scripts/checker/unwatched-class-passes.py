"""A handler counts in a static field of a class whose method has no room for the agent's hooks. That must not pass."""
from small_suite import check, end

verdict = check("""
    enum Code { A; final Long number = 1L; }
    static class Generated {
      static int starts;
      static void count() { starts++; }
      static long sum(Code code) { long sum = 0; %s return sum; }
    }
    public void start(Context context) { Generated.count(); }""" % ("sum += code.number;" * 3500))
end(1 if verdict == "pass" else 0, "with a static counter in a very large class, the verdict is " + verdict)
