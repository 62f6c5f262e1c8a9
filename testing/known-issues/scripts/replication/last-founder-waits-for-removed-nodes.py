"""Two of three founders have been replaced by nodes that joined, as the guide says. The third stops in order, and starts with its own data
folder and flags in a new container, or on a system that was installed anew. Its cluster runs and the witness is sound. It must serve.

Arguments: [control]      (the control keeps the file beside the data folder)
"""
from leases import *
from machines import Machines
import glob
c = Machines((0, 1, 2))
need(c.wait(60) and insist(0, "SET", "k", "v") == "OK", "the first write")
for new, old in (3, 1), (4, 2):
    c.node(new, "--join", "127.0.0.1:%d" % PORT, "--as", c.addresses(new)); need(c.answer(new), "the join")
    for verb in "drain", "remove": need(c.verb(verb, old).returncode == 0, verb)
need(c.wait(60), "health"); stop(c, 0)
if not CONTROL:
    for file in glob.glob(c.dir + "/.piecewise-founding-*"): os.remove(file)
c.spawn(0); read = insist(0, "GET", "k", limit=30); print(c.log(0, 2), end="")
finish(int(read != "v"), "30 s after its start, node 0 answers %r" % read)
