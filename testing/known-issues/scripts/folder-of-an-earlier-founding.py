"""Node 0 holds the only replica. The cluster is founded again with another witness, and the first is kept. Node 0 then starts alone, on its first folder."""
import os, shutil
from machines import Machines
from placement import finish, insist, need

c = Machines([0], coordinators=[1, 2])
need(insist(0, "SET", "k", "first") == "OK", "the first write")
c.kill(0, 1, 2); os.rename(c.data(0), c.root + "/first")
for node in (1, 2): shutil.rmtree(c.data(node))
need(c.found(0, c.share + "/again"), "the second founding"); c.run(0, 1, 2)
need(insist(0, "SET", "k", "second") == "OK", "the second write")
c.kill(0, 1, 2); shutil.rmtree(c.data(0)); os.rename(c.root + "/first", c.data(0))
c.spawn(0); c.answer(0, limit=30)
read = insist(0, "GET", "k", limit=15)
finish(int(read == "first"), "after OK for 'second' the key holds %r" % (read,))
