"""B2275. A till skips a number, and conformance says so. Its model holds an `AtomicInteger`, so `replay` refuses the excerpt.

`control` leaves that out, and the excerpt must replay with exit code 1.
"""
import sys
from live_till import Till, end

till = Till("" if "control" in sys.argv else "final java.util.concurrent.atomic.AtomicInteger sales = new java.util.concurrent.atomic.AtomicInteger();")
till.life(20, wrong=5)
if till.conform()[0] != "FAIL": end(2, "conformance did not find the mistake")
done = till.verb("replay", "excerpts/till.excerpt")
print("$ piecewise replay\n" + done.stdout[-300:] + done.stderr[:500])
end(int(done.returncode != 1), "the replay exits with %d" % done.returncode)
