"""Nodes that each have a small volume of their own, in memory."""
from scenes import *
from machines import Machines
from private import in_memory, tmpfs


class Volumes(Machines):
    def __init__(self, nodes, shards, mebibytes, *flags):
        in_memory(100)
        self.mebibytes = mebibytes
        super().__init__(range(nodes), flags=flags, shards=shards)
        need(self.wait(60), "a healthy cluster")

    def found(self, node):
        os.mkdir(self.data(node)); tmpfs(self.data(node), self.mebibytes)
        return super().found(node)

    def free(self):
        """In MiB, for each node."""
        return [shutil.disk_usage(self.data(node)).free >> 20 for node in range(self.n)]
