"""A node that was busy restarts, and gets SIGTERM during its warm-up, when its replicas already run. It exits with 143, and leaves what a crash leaves.

On SIGTERM a node must exit with 0. With `control`, the signal comes once the node lets clients in.
"""
from scenes import *

c = Nodes(3, 4)
client = Client(2)
for batch in range(30): client.many([["GET", "k%d.%d" % (batch, i)] for i in range(500)])
need(until(lambda: os.path.exists(c.data(2) + "/was-busy"), 10), "a node that has been busy")
c.kill(2); node = c.node(2, "--config", c.dir + "/cluster.json", "--id", 2)
need(c.answer(2) if CONTROL else until(lambda: os.path.exists(c.data(2) + "/rehearsal"), 60, .02), "the start"); time.sleep(2)
node.terminate(); code = node.wait(60)
finish(int(code != 0), "the node exited with %d; its file `running` is %s" % (code, "still there" if os.path.exists(c.data(2) + "/running") else "gone"))
