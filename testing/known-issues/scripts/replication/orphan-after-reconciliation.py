"""A late part reaches a shard that `recover` has just emptied, after the attempt's other shard has forgotten it. Its keys stay locked.

The checker found this, and the script replays its trace. It has not been seen on real processes.
"""
from faults import *

p = subprocess.run([PROJECT + "/piecewise", "replay", __file__.removesuffix(".py") + ".trace"], capture_output=True, text=True)
if "The violation recurs." in p.stdout: finish(1, "after the reconciliation, an attempt keeps its keys for ever")
finish(2 if p.returncode else 0, (p.stdout + p.stderr).strip().splitlines()[-1])
