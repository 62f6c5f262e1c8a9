"""A shard is moved to nodes 3, 4 and 5. All but node 3 go back to a cold copy from before, with the witness, and confirm a write. Node 3 then
returns with its later folder. The shard must go on serving that write."""
from scenes import *
c = Nodes(6, 1, "--no-balance")
ALL, LATE = range(6), [int(node) for node in sys.argv[1:] if node.isdigit()] or [3]
OTHERS, witness = [node for node in ALL if node not in LATE], c.witness_data()
move(c, 0, 0, 1, 2)
need(insist(0, "SET", "k", "monday") == "OK", "the first write")
c.kill(*ALL); c.kill_witness(0); shutil.copytree(witness, c.root + "/witness")
for node in ALL: clone(c.data(node), c.data(node) + ".snapshot")
c.start_witness(); restart(c, *ALL); need(c.wait(60), "the restart"); move(c, 0, 3, 4, 5)
need(insist(0, "SET", "k", "tuesday") == "OK", "the second write")
c.kill(*ALL); c.kill_witness(0); go_back(c, *(ALL if CONTROL else OTHERS)); shutil.rmtree(witness); os.rename(c.root + "/witness", witness)
c.start_witness(); restart(c, *OTHERS)
need(insist(0, "SET", "k", "wednesday", limit=60) == "OK", "the write after the restore")
restart(c, *LATE); time.sleep(10)
read = insist(0, "GET", "k", limit=15); explain(c)
finish(int(read != "wednesday"), "after OK for 'wednesday' a read gets %r" % (read,))
