"""An MSET spans two shards. Once their votes are forgotten, `recover` takes one back to before it.
The MSET must be listed, or be whole."""
from scenes import *

c = Nodes(5, 2, "--no-balance", "--repair-after", 3600, "--save-every", 1)
move(c, 0, 0, 1, 2); move(c, 1, 3, 4, 2)
need(c.wait(60), "the moves")
c.kill(2)
need(insist(0, "MSET", "a", 1, "b", 1) == "OK", "the MSET")
for _ in range(45): insist(0, "SET", "{b}later", 1); time.sleep(1)
c.kill(3, 4)
need(c.start(2).returncode == 0 and (p := c.recover("--lost", "3,4")).returncode == 0, "recover")
a, b, listed = insist(0, "GET", "a"), insist(0, "GET", "b"), "UNCERTAIN" in p.out
finish(int(a != b and not listed), "listed: %s; a is %r, and b is %r" % (listed, a, b))
