"""Two hundred clients each write five of twenty keys at a time, with no fault. None may be refused while the work moves.

Arguments: [control]      (the control has eight clients)
"""
from faults import *
c = Nodes(3, 16)
end, early, done = now() + 10, [], []
def write(node):
    client = Client(node, 20)
    while (began := now()) < end:
        reply = client.call("MSET", *[word for key in random.sample(range(20), 5) for word in ("k%d" % key, 1)])
        if reply == "OK": done.append(reply)
        elif reply.startswith("-REFUSED") and now() - began < 4: early.append(reply)
        if reply != "OK": time.sleep(.1)
clients = [threading.Thread(target=write, args=(it % 3,)) for it in range(8 if mode("bug") == "control" else 200)]
for it in clients: it.start()
for it in clients: it.join()
need(done, "any write")
finish(int(bool(early)), len(early), "writes were refused within 4 s, while", len(done), "were committed")
