"""A cluster is founded again with other witnesses, and the first are kept. All nodes stop, and the holder's whole machine goes back to the
first founding. It must not serve that founding's data."""
from scenes import *
from machines import Machines
c = Machines((0,), coordinators=(1, 2))
need(insist(0, "SET", "k", "first") == "OK", "the first write")
c.kill(0, 1, 2); c.kill_witness(0, 1, 2); os.rename(c.dir, c.root + "/first"); os.mkdir(c.dir)
witnesses = c.description.index("--witnesses") + 1
c.description[witnesses] = c.run_witnesses(3, 4, 5)
need(c.found(0), "the second founding"); c.run(0, 1, 2)
need(insist(0, "SET", "k", "second") == "OK", "the second write")
c.kill(0, 1, 2); c.kill_witness(3, 4, 5); shutil.rmtree(c.dir); os.rename(c.root + "/first", c.dir)
c.description[witnesses] = c.run_witnesses(0, 1, 2)
c.spawn(0); read = insist(0, "GET", "k", limit=25)
finish(int(read == "first"), "after OK for 'second' the key holds %r" % (read,))
