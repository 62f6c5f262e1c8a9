"""Nodes 6 and 7 are marked absent, and the other disks are saved. The two return and take the shard, and two new nodes enter the directory. The saved disks then
go back in place, cut off from the rest. Only one of them has a replica by then.

Arguments: [one]      (only one new node enters the directory, and node 4 stays with it, which is safe)
"""
from faults import *
OLD, REST, DIRECTORY = ((0, 1, 2, 3, 5), (4, 6, 7, 8), "3,4,8") if mode("two") == "one" else ((0, 1, 2, 3, 4, 5), (6, 7, 8, 9), "3,8,9")
c = Nodes(8, 1, "--no-balance", "--repair-after", 15)
def run(*words): need(c.verb(*words).returncode == 0, words)
need(c.wait(60), "a healthy cluster")
run("move", "directory", "--to", "3,4,5")
need(insist(0, "SET", "k", "old") == "OK", "the first write")
c.kill(6, 7)
need(until(lambda: marked("dead node taken for absent", 3, 4, 5) >= 2, 60), "two absences")
time.sleep(3)
c.kill(*OLD); c.back_up("old", *OLD); shutil.copy(c.dir + "/cluster.json", c.root)
c.spawn(*OLD, 6, 7)
need(c.wait(90), "a healthy cluster after the restart")
while c.n <= max(REST): c.n += 1; run("add")
run("move", "directory", "--to", DIRECTORY)
run("move", 0, "--to", ",".join(map(str, REST[:3])))
need(insist(6, "SET", "k", "new") == "OK" and c.wait(60), "the second write")
c.go_back("old", *OLD); cut(OLD, REST)
for node in OLD: c.node(node, "--config", c.root + "/cluster.json", "--id", node)
need(c.answer(*OLD), "the start on old disks")
stale, current = insist(0, "GET", "k"), insist(6, "GET", "k")
need(current == "new", "a read from the present replicas")
finish(int(stale == "old"), "the present replicas answer %r, and the former ones %r" % (current, stale))
