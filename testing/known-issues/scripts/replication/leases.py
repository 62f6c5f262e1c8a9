"""What the scripts about leases add to scenes.py."""
from scenes import *


def stop(c, *nodes):
    for n in nodes: os.kill(c.pid(n), signal.SIGTERM)
    need(until(lambda: not any(map(c.alive, nodes)), 40), "the orderly stop")


class Failover:
    """Freezes some nodes, and starts clones of their disks at the same addresses. A second network stands for that, as in B237's script,
    and the other nodes start again in it."""
    NETWORK = 0x40000000

    def __init__(self, c, *replaced):
        import ctypes
        self.libc, everybody = ctypes.CDLL(None, use_errno=True), range(c.n)
        freeze(c, *replaced); self.originals = {n: c.pid(n) for n in replaced}
        c.undo.append(lambda: subprocess.run(["kill", "-9", *map(str, self.originals.values())], stderr=subprocess.DEVNULL))
        c.kill(*{*everybody} - {*replaced})
        self.before = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        need(self.libc.unshare(self.NETWORK) == 0, "a second network"); sh("ip link set lo up")
        self.after = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.folder = folder = c.data
        c.data = lambda n: folder(n) + ("-clone" if n in replaced else "")
        for n in replaced: clone(folder(n), c.data(n))
        c.spawn(*everybody); need(c.answer(*everybody), "the start of the clones")

    def enter(self, network): need(self.libc.setns(network, self.NETWORK) == 0, "a change of network")
    def wake(self, node): os.kill(self.originals[node], signal.SIGCONT)
