"""A shard's table remembers a split whose child's table was never saved, and recover is killed while it makes that split again. Some run must name the child's loss.

Arguments: [control]      (the control does not kill recover)
"""
from faults import *
nodes = [0, 1, 2]
c = Nodes(3, 1, "--no-balance", "--save-every", 100)
c.kill(*nodes)
for node in nodes: sh("cp -a %s/log %s/log-%d" % (c.data(node), c.root, node))
c.spawn(*nodes); need(c.answer(*nodes) and c.wait(), "the restart")
lower, upper = tag_in(0, 8191), tag_in(8192, 16383)
need(insist(0, "SET", upper, 1) == "OK" and change(0, "SPLIT", 0)["result"] == "done", "the split")
for i in range(330): insist(0, "SET", lower, i)  # The parent saves its table.
time.sleep(3); c.kill(*nodes)
for node in nodes: sh("rm -r {0}/log; cp -a {1}/log-{2} {0}/log".format(c.data(node), c.root, node))
c.spawn(*nodes); need(c.answer(*nodes), "the last start"); time.sleep(4)
said = ""
if mode("bug") != "control":
    first = c.begin("recover", "--accept-data-loss")
    need(until(lambda: len(ask(0, "CHART")["shards"]) > 1, 60, .01), "the second split")
    first.kill(); said = first.communicate()[0]
said += c.recover().out
need(insist(0, "GET", upper) is None, "the loss of the child's key")
finish(int("had lost slots" not in said), "the child's keys are gone, and recover", "said so" if "had lost slots" in said else "did not say so")
