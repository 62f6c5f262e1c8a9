"""A node of 256 shards may open 1,024 files, a limit that it accepts with a warning about clients. One client stores small keys,
until there are 800 table files. The node must not stop for want of descriptors.

Arguments: [control]      (in the control it may open 4,096)
"""
import resource
from scenes import *
from private import in_memory
from machines import Machines

FILES = 4096 if CONTROL else 1024
in_memory()
resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES))
c = Machines((0,), flags=("--save-every", 2000), shards=256)
stops = lambda: open(c.data(0) + ".log").read().count("Too many open files")
tables = lambda: sum(name.endswith(".sst") for name in os.listdir(c.data(0) + "/table"))
replies, end = collections.Counter(), now() + 180
while now() < end and tables() < 800 and not stops():
    client = Client(0, 20)
    for _ in range(30): replies[client.call("MSET", *[w for _ in range(1000) for w in ("k%d" % random.getrandbits(40), "x" * 100)])[:8]] += 1
    time.sleep(2)
need(stops() or now() < end or replies["OK"] > 500, "enough writes")
finish(int(stops() > 0), "with %d table files, the node has %s. Writes: %s" % (tables(), "stopped for 'Too many open files'" if stops() else "not stopped", dict(replies)))
