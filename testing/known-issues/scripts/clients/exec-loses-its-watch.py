"""The node of a default ioredis is killed and started between WATCH and EXEC. That must not overwrite another client's deposit."""
from apps import *

c = Nodes(3, 1)
need(insist(0, "SET", "alice", 100) == "OK", "the balance")
app = Program(node_js("watcher.js", PORT))
need(app.line() == "100", "the watched read")
if not CONTROL:
    c.kill(0); need(c.start(0).returncode == 0, "the start")
need(insist(0, "TXN", "deposit", "ADD", "alice", 1000) == "COMMITTED", "the deposit")
reply, balance = app.ask("go"), insist(1, "GET", "alice")
finish(int(balance != "1100"), "100 was watched, 1000 were added, and the balance is %s; exec() gave %s" % (balance, reply))
