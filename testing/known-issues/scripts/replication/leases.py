"""What the scripts about leases add to scenes.py."""
from scenes import *
from machines import Machines


def stop(c, *nodes):
    for n in nodes: os.kill(c.pid(n), signal.SIGTERM)
    need(until(lambda: not any(map(c.alive, nodes)), 40), "the orderly stop")


class OwnMounts(Machines):
    """Each node has its own mount of the share."""
    unmounted = ()

    def node(self, node, *flags):
        hide = "mount -t tmpfs none %s; " % self.share if node in self.unmounted else ""
        p = subprocess.Popen(["unshare", "-m", "sh", "-c", hide + 'exec "$@"', "sh", getattr(self, "project", PROJECT) + "/piecewise", "node", "--data", self.data(node), *map(str, flags)],
                             stdin=subprocess.DEVNULL, stdout=open(self.data(node) + ".log", "a"), stderr=subprocess.STDOUT)
        open(self.data(node) + ".pid", "w").write("%d\n" % p.pid)
        self.n = max(self.n, node + 1)
        return p

    def lose_share(self, node): sh("nsenter -m -t %d mount -t tmpfs none %s" % (self.pid(node), self.share))
    def regain_share(self, node): sh("nsenter -m -t %d umount -l %s" % (self.pid(node), self.share))
