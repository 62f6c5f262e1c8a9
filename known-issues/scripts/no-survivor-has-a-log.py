"""All three nodes lose their logs, and keep their tables. `status` advises `recover`, which should restart the shard from a table."""
from placement import *
c = Nodes(3, 1, "--save-every", 1)
need(all(insist(0, "SET", "k%d" % key, 1) == "OK" for key in range(100)), "the writes")
c.verb("down")
for node in range(3): shutil.rmtree(c.data(node) + "/log")
c.spawn(0, 1, 2); need(c.answer(0, 1, 2), "the start")
code = c.recover(timeout="30s").returncode
reply = insist(0, "GET", "k0", limit=5)
finish(int(reply != "1"), "recover exited with", code, "and k0 is", repr(reply))
