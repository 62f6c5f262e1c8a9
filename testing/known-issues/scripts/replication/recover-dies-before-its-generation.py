"""The witness and node 2 are lost. `recover --witness` and both survivors die just before the generation begins, and the survivors restart.
Two current logs survive, so the second run must give nothing up. Control: `resume` comes first, as `status` advises."""
import glob
from scenes import *
c = Nodes(3, 1)
need(insist(0, "SET", "k", "saved") == "OK", "the write"); time.sleep(2)
c.kill(2); restart(c, 1); time.sleep(3); shutil.rmtree(c.dir + "/witness")
flags = ("--lost", 2, "--witness", c.root + "/next")
first = c.begin("recover", *flags, "--accept-data-loss")
need(until(lambda: glob.glob(c.data(0) + "/witness-of-*"), 40, .001), "the first run's redirection")
first.kill(); restart(c, 0, 1)
need(not glob.glob(c.root + "/next/*.witness"), "an interruption before the generation")
time.sleep(4); explain(c)
if CONTROL: c.show(c.verb("resume"))
second = c.recover(*flags)
need(second.returncode == 0 and insist(0, "GET", "k") == "saved", "the second run, and the value")
finish(int("UNKNOWN" in second.out), "the second run %s UNKNOWN" % ("says" if "UNKNOWN" in second.out else "does not say"))
