"""All nodes of 256 shards are killed under transactions of 900 keys. Those keys must be free within 5 s of the others.

Arguments: [control]      (in the control one client sends them, and not 24)
"""
from faults import *
import threading
os.environ["PIECEWISE_NODE_OPTIONS"] = "-Xmx1500m -XX:TieredStopAtLevel=1"
c = Nodes(3, 256, "--no-balance")
need(c.wait(60), "the start")
keys, killed = ["p%d" % i for i in range(900)], threading.Event()


def pay(number):
    client = Client(number % 3)
    while not killed.is_set():
        id = "t%d@%d" % (random.getrandbits(62), time.time() * 1000 + 60_000)
        if unsure(client.call("TXN", id, *[word for key in keys for word in ("ADD", key, 1)])): time.sleep(.1)


def all_are_read():
    keys[:] = [key for key, reply in zip(keys, Client(0).many([["GET", key] for key in keys])) if unsure(reply)]
    return not keys


payers = [threading.Thread(target=pay, args=(number,)) for number in range(1 if mode("bug") == "control" else 24)]
for payer in payers: payer.start()
time.sleep(8); killed.set(); c.kill(0, 1, 2)
for payer in payers: payer.join()
c.spawn(0, 1, 2); need(c.answer(0, 1, 2), "the restart")
need(until(lambda: isinstance(Client(0).call("MGET", *["z%d" % i for i in range(900)]), list), 60), "a read of other keys")
began = now(); until(all_are_read, 30); waited = now() - began
finish(int(waited > 5), "the keys stayed locked for %.0f s after all shards served" % waited)
