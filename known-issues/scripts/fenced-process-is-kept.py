"""Node 0 is paused and replaced. The replacement is stopped, node 1 restarts, and the first process is kept."""
from placement import *
c = Nodes(3, 1)
need(insist(0, "SET", "k", 1) == "OK", "a write")
os.kill(c.pid(0), signal.SIGSTOP)
config = json.load(open(c.dir + "/cluster.json"))
config["nodes"][0].update(client="127.0.0.1:%d" % (PORT + 3), peer="127.0.1.4:%d" % (PORT + 500))
json.dump(config, open(c.dir + "/twin.json", "w"))
c.node(3, "--config", c.dir + "/twin.json", "--id", 0)
need(until(lambda: (ask(3, "NODE") or {}).get("complete"), 60), "the replacement has caught up")
c.kill(3, 1); os.kill(c.pid(0), signal.SIGCONT); c.spawn(1); need(c.answer(0, 1), "the restart")
reply = insist(2, "GET", "k", limit=40)
diagnosis = c.status()["shards"][0].get("diagnosis") or {}
say(diagnosis)
finish(int(reply != "1" and "estart node 0" not in diagnosis.get("cure", "")), "GET k gives %r; the cure that status offers: %s" % (reply, diagnosis.get("cure")))
