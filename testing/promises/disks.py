"""The act `disks`: faults of disks and of identity, under the same load and judge as `main`. Each has a cluster of its own, since it may be the end of that cluster.

They are judged by P1 to P8, so some go beyond what the documents assume. A fault that does not reach its precondition raises an error, and the run is inconclusive.
"""
import binascii, fcntl, glob, hashlib, json, os, shutil, subprocess, threading, time
import cluster
from clients import ACCOUNT_GROUPS, CONSTANTS, FLOOD, NODES, PAUSE, unsure
from cluster import ask

BLKFLSBUF, FAULTS = 0x1261, {}


def sh(*words): return subprocess.run(words, check=True, capture_output=True, text=True).stdout.strip()
def files(folder): return sorted(os.path.join(path, name) for path, _, names in os.walk(folder) for name in names)
def both(some, others): return [link for a in some for b in others for link in ((a, b), (b, a))]


def need(good, what):
    if not good: raise RuntimeError("not reached: " + what)
    return good


def until(condition, limit):
    end = time.monotonic() + limit
    while not (result := condition()) and time.monotonic() < end: time.sleep(0.2)
    return result


class Cluster(cluster.Cluster):
    """The nodes in `images` have a block device each. Their old disks come back in place: the same device, inodes and times, as from a snapshot of the device."""
    def __init__(self, *args, images=(), **tuning):
        super().__init__(*args, **tuning)
        self.images, self.devices, self.frozen, self.inodes, self.twins, self.restored = list(images), {}, set(), {}, {}, 0

    def found(self):
        for node in self.images:
            os.mkdir(self.data(node))
            sh("truncate", "-s", "1500M", self.data(node) + ".img"); sh("mkfs.ext4", "-q", "-F", "-m", "0", self.data(node) + ".img")
            sh("mount", "-o", "loop", self.data(node) + ".img", self.data(node))
            self.devices[node] = open(sh("findmnt", "-n", "-o", "SOURCE", self.data(node)), "rb")  # keeps the loop device while it is not mounted, and until this process ends
            os.rmdir(self.data(node) + "/lost+found")
        super().found()

    def command(self, node):
        if node not in self.twins: return super().command(node)
        description = json.load(open(self.folder + "/cluster.json"))
        for twin, id in self.twins.items(): description["nodes"][id] = dict(zip(("client", "peer"), cluster.addresses(twin).split(",")))
        with open(self.data(node) + ".json", "w") as f: json.dump(description, f)
        return [cluster.PROJECT + "/piecewise", "node", "--data", self.data(node), "--config", self.data(node) + ".json", "--id", str(self.twins[node])]

    def own_disk(self, node):
        need(node in self.devices and os.path.ismount(self.data(node)), "node %d has a file system of its own" % node)
        return self.data(node)

    def freeze(self, node): self.frozen.add(node); sh("fsfreeze", "-f", self.own_disk(node))

    def thaw(self):
        while self.frozen: subprocess.run(["fsfreeze", "-u", self.data(self.frozen.pop())])

    def identity(self, node): return sh("stat", "-c", "%n %d %i %w", self.data(node), *files(self.data(node)))

    def copy(self, *nodes):
        if not set(nodes) <= set(self.images): return super().copy(*nodes)
        self.signal(nodes, True); time.sleep(0.3)
        for node in nodes:
            self.freeze(node)
            sh("cp", "--sparse=always", self.data(node) + ".img", self.data(node) + ".old.img"); self.inodes[node] = self.identity(node)
            self.thaw()
        self.signal(nodes, False)

    def keep_latest(self, *nodes):
        """Of dead nodes. `latest` makes these their next old disks."""
        for node in nodes:
            self.freeze(node); sh("cp", "--sparse=always", self.data(node) + ".img", self.data(node) + ".latest.img"); self.inodes[node, "latest"] = self.identity(node); self.thaw()

    def latest(self, *nodes):
        for node in nodes: os.rename(self.data(node) + ".latest.img", self.data(node) + ".old.img"); self.inodes[node] = self.inodes[node, "latest"]; self.replace_disk(node, True)

    def replace_disk(self, node, old):
        if node not in self.images: return super().replace_disk(node, old)
        if old:
            sh("umount", self.own_disk(node)); sh("cp", "--sparse=always", self.data(node) + ".old.img", self.data(node) + ".img")
            fcntl.ioctl(self.devices[node], BLKFLSBUF); sh("mount", self.devices[node].name, self.data(node))
            need(self.identity(node) == self.inodes[node], "the old disk has its device, inodes and birth times"); self.restored += 1
        else: sh("find", self.own_disk(node), "-mindepth", "1", "-delete")

    def dismiss(self, *nodes):
        """These may end by themselves from now on, and that is not counted against them."""
        self.leaving |= set(nodes)

    def forget(self, *nodes):
        self.kill(*nodes)
        for node in nodes:
            self.shared[NODES + node] = 0
            if node in self.members: self.members.remove(node)

    def close(self):
        self.thaw(); super().close()
        for node, device in self.devices.items():
            subprocess.run(["umount", self.data(node)]); device.close()
            for path in glob.glob(self.data(node) + ".*img"): os.remove(path)


class Fault(cluster.Faults):
    """`prepare` runs before the load, `strike` under it, and `afterwards` once the load has ended and the cluster is healthy."""
    nodes, shards, images, tuning, promise, has_control = 3, 4, (), {}, 7, True

    def __init__(self, name, folder, journal, shared, cores, retention, seed, control, **variant):
        vars(self).update(variant, name=name, control=control and self.has_control, own_keys=[], may_log_errors=[])
        tuning = {"save_every": 500, "repair_after_seconds": 100000, "balance": False, **self.tuning}
        super().__init__(Cluster(folder + "/cluster", journal, shared, cores, self.nodes, self.shards, retention, images=self.images, **tuning), "%s/%s" % (seed, name), 0, None)

    def prepare(self): self.c.found()
    def afterwards(self): pass

    def run(self, side):
        self.side = side
        time.sleep(8)
        need(self.c.well(90), "a healthy cluster under load")
        began = self.j.now()
        detail = self.strike()
        self.j.note(fault=self.name, tests=self.promise, since=began, detail=detail)
        self.j.say("%s%s, from %.1f: %s" % (self.name, " (control)" * self.control, began, detail))

    def move(self, which, *to): need(self.change("move", which, "--to", ",".join(map(str, to))), "a move of %s to %s" % (which, to))
    def insist(self, *commands, nodes=None, patience=60): return self.side.insist(nodes or self.c.members, "own", [[str(w) for w in words] for words in commands], patience)

    def keys(self, shard, count, prefix):
        """Keys of one shard that no client uses. They are deleted at the end."""
        spans = next(x["slots"] for x in self.c.last["shards"] if x["id"] == shard)
        found = (k for k in ("x:%s:%d" % (prefix, i) for i in range(10 ** 7)) if any(a <= binascii.crc_hqx(k.encode(), 0) % 16384 <= b for a, b in spans))
        self.own_keys += (keys := [next(found) for _ in range(count)])
        return keys

    def writes(self, nodes, patience=40):
        """The replies to one write to each shard."""
        return self.insist(*[["SET", self.keys(shard, 1, "proof")[0], 1] for shard in range(self.shards)], nodes=nodes, patience=patience)

    def go_back(self, *nodes):
        for node in nodes:
            if not self.control: self.c.replace_disk(node, True)
            if os.path.exists(busy := self.c.data(node) + "/was-busy"): os.remove(busy)  # or a rehearsal would keep clients out at the moment that matters
        return "their own disks" if self.control else "old disks, restored in place" if self.images else "old copies of their folders"


def fault(name, **variant): return lambda kind: FAULTS.update({name: (kind, variant)}) or kind


@fault("bits-in-logs", store="log", damaged=2, tuning={"save_every": 1000000})
@fault("bits-in-tables", store="table", damaged=3)
class FlippedBits(Fault):
    """One bit on each of several nodes, each in the data of another shard. Control: only one node."""
    promise = 45

    def strike(self):
        c, r = self.c, self.r
        victims = list(zip(r.sample(c.members, self.damaged), r.sample(range(self.shards), self.damaged)))[:1 if self.control else None]
        self.values = {self.keys(shard, 1, "bit")[0]: "v" + r.randbytes(4000).decode("latin1") for _, shard in victims}
        need(set(self.insist(*[["SET", k, v] for k, v in self.values.items()])) == {"+OK"}, "the writes that are to be damaged")
        def places(node, value):  # random bytes survive compression, so this needs no knowledge of the formats
            found = []
            for path in files("%s/%s" % (c.data(node), self.store)):
                try: found += [(path, at + 8) for at in [open(path, "rb").read().find(value[2000:2016].encode("latin1"))] if at >= 0]
                except FileNotFoundError: pass
            return found
        damage = [(node, shard, value) for (node, shard), value in zip(victims, self.values.values())]
        need(until(lambda: all(places(node, value) for node, _, value in damage), 60), "the values are in the files of %s/" % self.store)
        time.sleep(3)  # so that they are not at the end of a log, where damage may pass for a torn write
        c.kill(*c.members)
        began, said = self.j.now(), []
        for node, shard, value in damage:
            for path, at in need(places(node, value), "the value is still in a file"):  # a file that is being replaced may have it too
                with open(path, "r+b") as f: f.seek(at); byte = f.read(1)[0]; f.seek(at); f.write(bytes([byte ^ 1 << r.randrange(8)]))
                said.append("shard %d in %s" % (shard, os.path.relpath(path, c.folder)))
        c.start(*c.members); c.listens(c.members); c.well(20); time.sleep(5)
        for node, _, _ in damage: self.j.note(died=node, since=began)  # a node that finds damage starts again within its process
        return ", ".join(said)

    def afterwards(self):
        self.j.expect(45, self.insist(*[["GET", k] for k in self.values]) == ["$" + v for v in self.values.values()], "the values that were damaged are whole")


@fault("old-disk-in-place", images=(0, 1, 2))
class OldDisk(Fault):
    """The `old-disk` of `main`, four times, but in place: one replica goes back while another lags and the leader is away."""
    has_control = False

    def strike(self):
        for _ in range(4): cluster.Faults.strike(self, "old-disk"); time.sleep(2)
        return "%d times" % need(self.c.restored, "an old disk")


@fault("all-go-back-witness-away", away=True)
@fault("all-go-back", away=False)
class AllGoBack(Fault):
    """All disks go back in place by 6 s. Nothing may be served from them, and the latest ones then return. In the variant, all witnesses are out of reach from before
    the snapshots until the nodes die. Its writes must fit in the last lease, which is within the documents' first limit. Control: the nodes keep their disks."""
    images, promise = (0, 1, 2), 79

    def strike(self):
        c, nodes = self.c, self.c.members[:]
        if self.away: c.witnesses.signal(c.witnesses.names, True); time.sleep(1.5)
        c.copy(*nodes); time.sleep(1 if self.away else 6)
        proof = [self.keys(shard, 1, "proof")[0] for shard in range(self.shards)]
        need(set(self.insist(*[["SET", k, 1] for k in proof])) == {"+OK"}, "writes after the snapshots")
        c.kill(*nodes); c.keep_latest(*nodes)
        if self.away: c.witnesses.signal(c.witnesses.names, False)
        how = self.go_back(*nodes)
        c.start(*nodes); c.listens(nodes, 20); time.sleep(10)
        s, replies = c.status() or {"nodes": []}, self.insist(*[["GET", k] for k in proof], patience=4)
        self.j.expect(7, None not in replies, "no node answers from an old disk", replies)
        if not (self.control or self.away): self.j.expect(79, all(map(unsure, replies)) and sum("old_disk" in n for n in s["nodes"]) > 1, "old disks serve nothing, and status names them", (replies, s["nodes"]))
        if not self.control and all(map(unsure, replies)):
            c.kill(*nodes); c.latest(*nodes); c.start(*nodes); c.listens(nodes)
            self.j.expect(79, c.well(120), "all serves once the latest disks return", c.ills())
        time.sleep(4)
        return "all nodes started on " + how


@fault("all-go-back-after-the-lease")
class AllGoBackAfterTheLease(Fault):
    """All witnesses have been out of reach for a lease when the snapshots are taken. Nothing may be confirmed after those, so nothing is lost when all disks go back to them."""
    images, promise, has_control = (0, 1, 2), 237, False

    def strike(self):
        c, nodes, w = self.c, self.c.members[:], self.c.witnesses
        w.signal(w.names, True); since = self.j.now() + cluster.LEASE + 0.1
        time.sleep(cluster.LEASE + 3); c.copy(*nodes); time.sleep(6)
        self.j.expect(237, all(map(unsure, replies := self.writes(nodes, 4))), "no write is confirmed without the witnesses", replies)
        self.j.note(leaseless=nodes, since=since)
        c.kill(*nodes); w.signal(w.names, False)
        how = self.go_back(*nodes)
        c.start(*nodes); c.listens(nodes); time.sleep(4)
        return "all nodes started on " + how


@fault("demoted-beside-old-disk", images=(0, 1, 2), old=True)
@fault("demoted", old=False)
class Demoted(Fault):
    """A node is cut off until it has lost its votes, and the other two restart. In the variant one of them then goes back to before the cut, and meets the first while the third is paused."""
    promise, has_control = 87, False

    def strike(self):
        c = self.c
        away, first, second = self.r.sample(c.members, 3)
        if self.old: c.copy(first); need(c.well(60), "health after the copy")
        c.cut(both([away], [first, second])); time.sleep(18)
        c.kill(first, second); c.start(first, second); c.listens([first, second])
        replies = self.insist(*[["SET", self.keys(shard, 1, "proof")[0], 1] for shard in range(self.shards)], nodes=[first, second], patience=40)
        self.j.expect(87, set(replies) == {"+OK"}, "two nodes restart and serve while the third has long been away", replies)
        time.sleep(3)
        if self.old: c.signal([second], True); c.kill(first); self.go_back(first)
        need(c.mend(), "the cut drops packets")
        if self.old: c.start(first); c.listens([first], 20); time.sleep(8); c.signal([second], False)
        time.sleep(5)
        return "node %d was away%s" % (away, ", and node %d went back" % first * self.old)


@fault("given-up-with-their-witnesses", witness=False)
@fault("given-up", witness=True)
class GivenUp(Fault):
    """Two of each shard's three nodes are paused while the clients rest, so `recover` has no write to lose. It gives them up, and they wake with clients, cut off from the survivors.
    In the variant the witnesses are lost too, and `recover` names new ones. Control: they are not cut off."""
    nodes, shards, promise = 5, 2, 91

    def prepare(self):
        self.c.found(); self.move("directory", 2, 3, 4); self.move(0, 0, 1, 2); self.move(1, 1, 0, 2)

    def strike(self):
        c, lost, began = self.c, [0, 1], self.j.now()
        self.shared[PAUSE] = 1; time.sleep(4); need(c.well(30, quiet=True), "a cluster at rest")
        if not self.control: c.cut(both(lost, [2, 3, 4]))  # first, or the news of the recovery would wait in their sockets
        c.dismiss(*lost); c.signal(lost, True); time.sleep(4)
        w, flags = c.witnesses, []
        if not self.witness:
            w.kill(*w.names); w.describe(w.empty(3))
            flags = ["--witness", ",".join(map(w.address, w.names)), "--lost-are-off"]
        code, out = c.admin("recover", "--lost", "0,1", "--accept-data-loss", "--timeout", "90s", *flags)
        self.j.note(verb=["recover"], code=code, outcome=out)
        need(self.j.expect(53, code == 0, "recover ends well", out), "a recovery")
        c.signal(lost, False); self.shared[PAUSE] = 0; time.sleep(12); c.mend()
        until(lambda: not any(map(c.running, lost)), 30)
        self.j.expect(91, (codes := [c.processes[k].poll() for k in lost]) == [0, 0], "given-up nodes that reach a survivor exit with 0", codes)
        c.forget(*lost)
        for node in lost: self.j.note(died=node, since=began)
        description = json.load(open(c.folder + "/cluster.json"))
        for node in lost: description["nodes"][node]["removed"] = True  # as the manual asks
        with open(c.folder + "/cluster.json", "w") as f: json.dump(description, f)
        self.move(0, 2, 3, 4); self.move(1, 3, 4, 2)
        return "nodes 0 and 1 were given up, and woke; exit codes %s" % codes


@fault("copied-majority")
class CopiedMajority(Fault):
    """Two of three nodes get old copies of their folders, and run without the third. The clients rested before all died, so the third has every write, and `recover` must keep them."""
    promise, has_control = 88, False

    def strike(self):
        c = self.c
        *pair, third = self.r.sample(c.members, 3)
        c.copy(*pair); time.sleep(4); need(set(self.writes(c.members)) == {"+OK"}, "writes after the copies")
        self.shared[PAUSE] = 1; time.sleep(5); need(c.well(30, quiet=True), "a cluster at rest")
        c.kill(*c.members); self.go_back(*pair); self.shared[PAUSE] = 0
        c.start(*pair); c.listens(pair, 12)
        self.j.expect(88, all(map(unsure, replies := self.insist(*[["GET", k] for k in self.own_keys], nodes=pair, patience=4))), "a majority of copies serves nothing", replies)
        c.start(third); until(lambda: ask(third, "ECHO", "x") == "$x", 30); time.sleep(3)
        self.j.expect(53, (got := c.admin("recover", "--accept-data-loss", "--timeout", "90s"))[0] == 0, "recover ends well", got); time.sleep(5)
        return "nodes %s had copies" % pair


@fault("lost-zone")
class LostZone(Fault):
    """Six nodes in three zones. Both nodes of one zone die, and come back empty."""
    nodes, shards, promise, has_control = 6, 6, 150, False

    def prepare(self):
        description = json.load(open(path := self.c.folder + "/cluster.json"))
        for k, node in enumerate(description["nodes"]): node["zone"] = "abc"[k // 2]
        with open(path, "w") as f: json.dump(description, f)
        self.c.found()

    def strike(self):
        c, zone = self.c, self.r.choice([[0, 1], [2, 3], [4, 5]])
        c.kill(*zone); time.sleep(5)
        self.j.expect(150, set(replies := self.writes([k for k in c.members if k not in zone], 10)) == {"+OK"}, "every shard serves without one zone", replies)
        for node in zone: c.replace_disk(node, False)
        c.start(*zone); c.listens(zone); time.sleep(5)
        return "nodes %s" % zone


@fault("dead-coordinator")
class DeadCoordinator(Fault):
    """A node that holds no shard is paused ten times in the middle of its commits, and then killed. A second later, the others must reach every account at the first try."""
    nodes, promise, has_control = 4, 166, False

    def prepare(self): self.c.found(); need(self.change("drain", 3), "a drain")

    def strike(self):
        c, accounts = self.c, ["A%d/%d" % (g, k) for g in range(ACCOUNT_GROUPS) for k in range(8)]
        for n in range(11):
            self.shared[FLOOD] = 600; time.sleep(1.5)
            c.kill(3) if n == 10 else c.signal([3], True)
            self.shared[FLOOD] = 0; time.sleep(1)
            self.j.expect(166, isinstance(reply := ask(n % 3, "MGET", *accounts, timeout=5), list), "a dead coordinator keeps no key locked", reply)
            c.signal([3], False)
        c.start(3); c.listens([3])
        return "node 3"


@fault("start-unheard")
class StartUnheard(Fault):
    """The directory has no quorum and a witness is away. One node starts on an empty folder and another on its own."""
    nodes, promise, has_control = 7, 42, False

    def prepare(self):
        self.c.found(); self.move("directory", 0, 1, 2)
        for shard in range(self.shards): self.move(shard, 2, 3, 4)

    def strike(self):
        c = self.c
        c.witnesses.signal(c.witnesses.names[:1], True); c.signal([0, 1], True); time.sleep(3)
        c.kill(5, 6); c.replace_disk(5, False); c.start(5, 6); time.sleep(15)
        replies = self.insist(*[["SET", self.keys(shard, 1, "proof")[0], 1] for shard in range(self.shards)], nodes=[2, 3, 4], patience=15)
        self.j.expect(81, set(replies) == {"+OK"}, "shards serve without the directory and a witness", replies)
        said = [ask(k, "GET", "c:1") for k in (5, 6)]
        c.signal([0, 1], False); c.witnesses.signal(c.witnesses.names[:1], False); c.listens(c.members); time.sleep(5)
        return "nodes 5 and 6 answered %s" % said


@fault("moved-back-in-place", images=(0, 1, 2))
@fault("moved-back")
class MovedBack(Fault):
    """A shard leaves nodes 0 to 2, and is being moved back when they get their old disks. Its own replicas are never damaged, but one is down and one restarts.
    Control: nodes 0 to 2 keep their disks."""
    nodes, shards, promise = 6, 1, 36

    def prepare(self):
        self.c.found(); self.move("directory", 4, 5, 3)
        need(sorted(self.c.status()["shards"][0]["replicas"]) == [0, 1, 2], "the shard begins on nodes 0 to 2")

    def strike(self):
        c, former = self.c, [0, 1, 2]
        c.copy(*former); need(c.well(60), "health after the copies")
        self.move(0, 3, 4, 5); need(c.well(60), "health after the move"); time.sleep(3)
        shard = lambda: (c.status() or c.last)["shards"][0]
        need(until(lambda: shard()["leader"] == 3 != c.last["directory_leader"], 60), "node 3 leads the shard, and not the directory")
        c.cut(both(former, [3, 4]) + both([3], [5]))  # holds the move at its beginning: node 3 would need two relays to reach them
        back = threading.Thread(target=c.admin, args=("move", 0, "--to", "0,1,2", "--timeout", "10s"), daemon=True); back.start()
        need(until(lambda: shard()["state"] == "moving", 30), "the move back begins")
        c.kill(*former)
        need(self.insist(["SET", self.keys(0, 1, "proof")[0], 1], nodes=[3, 4, 5], patience=15) == ["+OK"], "the shard does not yet depend on nodes 0 to 2")
        c.kill(3, 4); c.mend()
        how = self.go_back(*former)
        c.start(4, *former); c.listens([4] + former); time.sleep(15)
        c.start(3); c.listens([3]); time.sleep(5); back.join()
        return "nodes 0 to 2 had %s while node 3 was down and node 4 restarted" % how


@fault("removed-return-in-place", images=(0, 1, 2))
@fault("removed-return")
class RemovedReturn(Fault):
    """The founders are replaced by nodes that join, and are removed. They come back on old disks, and no packet is dropped. Control: they keep their disks."""
    shards, promise = 2, 41

    def strike(self):
        c, founders = self.c, [0, 1, 2]
        c.copy(*founders)
        for node in (3, 4, 5):
            c.members.append(node); c.start(node); c.listens([node])
        need(c.well(90), "three nodes join")
        for node in founders: need(self.change("drain", node), "a drain")
        for node in founders: self.remove(node)
        need(c.well(60), "health without the founders"); time.sleep(5)
        how, began = self.go_back(*founders), self.j.now()
        c.members += founders; c.start(*founders)  # they are still among those that are leaving, so they may exit
        until(lambda: all(not c.running(k) or ask(k, "PING") == "+PONG" for k in founders), 60); time.sleep(12)
        until(lambda: not any(map(c.running, founders)), 10)
        codes = [c.processes[k].poll() for k in founders]
        self.j.expect(41, codes == [0, 0, 0], "removed nodes that come back exit with 0", "exit codes %s" % codes)
        c.forget(*founders)
        for node in founders: self.j.note(died=node, since=began)
        return "nodes 0 to 2 came back on %s; exit codes %s" % (how, codes)


@fault("hung-disk")
class HungDisk(Fault):
    """Of one shard's replicas one is dead and one has a hung disk, so that the third leads and cannot commit. The other shards are on other nodes. Control: both are dead."""
    nodes, images, promise = 5, (4,), 6
    LOCKED = 15  # of 1,200: attempts that were under way when a coordinator first met the outage may stay undecided

    def prepare(self):
        self.c.found()
        for shard, nodes in enumerate([(0, 1, 2), (1, 2, 0), (2, 0, 1), (0, 3, 4)]): self.move(shard, *nodes)

    def strike(self):
        c, sound = self.c, [0, 1, 2]
        need(until(lambda: (c.status() or c.last)["shards"][3]["leader"] == 0, 60), "node 0 leads shard 3")
        pairs = list(zip([k for shard in range(3) for k in self.keys(shard, 400, "sound")], self.keys(3, 1200, "stalled")))
        unused = [self.keys(shard, 1, "unused")[0] for shard in range(3)]
        self.r.shuffle(pairs)
        c.kill(3); c.kill(4) if self.control else c.freeze(4)
        time.sleep(10)
        s = need(c.status(), "a status")
        self.j.expect(62, s["nodes"][4]["state"] != "up" and s["shards"][3]["state"] != "healthy", "status shows a hung disk", c.ills())
        links = [need(self.side.connect(k, "own"), "a connection") for k in sound]
        for n, (a, b) in enumerate(pairs):  # 60 a second, each with one key of a sound shard and one of the stalled shard
            links[n % 3].send(["TXN", "x%d" % n, "ADD", a, 1, "ADD", b, -1])
            due = time.monotonic() + 1 / 60
            while time.monotonic() < due: self.side.turn(0.005)
        due = time.monotonic() + 6
        while time.monotonic() < due: self.side.turn(0.05)
        for link in links: link.close("client")
        replies = self.insist(*[["SET", k, 1] for k in unused], nodes=sound, patience=15)
        self.j.expect(43, set(replies) == {"+OK"}, "sound shards serve keys that nobody else uses", replies)
        locked = sum(map(unsure, self.insist(*[["GET", a] for a, _ in pairs], nodes=sound, patience=15)))
        self.j.expect(43, locked <= self.LOCKED, "a shard that has long been stalled does not lock ever more keys of sound shards", "%d of %d cannot be read" % (locked, len(pairs)))
        self.j.expect(119, not locked, "a write locks no key if one of its shards has been out for 10 s", locked)
        c.thaw(); c.start(3, 4); c.listens([3, 4]); time.sleep(5)
        return "node 3 was dead, and %s; %d of %d keys of sound shards were locked" % ("node 4 too" if self.control else "the disk of node 4 hung", locked, len(pairs))


@fault("full-disk")
class FullDisk(Fault):
    """One disk fills up, and then all three do. No node is restarted."""
    images, promise, has_control = (0, 1, 2), 46, False

    def fill(self, *nodes):
        c, keys, began = self.c, [k for shard in range(self.shards) for k in self.keys(shard, 2, "large")], self.j.now()
        def stopped(node):
            with open(c.own_disk(node) + "/ballast", "ab", 0) as f:  # takes whatever the node has freed, too
                for size in [1 << n for n in range(30, 11, -1)]:
                    try: os.posix_fallocate(f.fileno(), os.fstat(f.fileno()).st_size, size)
                    except OSError: pass
            return ask(node, "PING") != "+PONG"
        def pressed():
            ask(self.r.choice(c.members), "SET", self.r.choice(keys), "v" + os.urandom(250000).hex())
            return sum([stopped(k) for k in nodes]) >= min(2, len(nodes))  # once two have stopped, nothing is written to the third
        need(until(pressed, 90), "a node runs into its full disk")
        return began

    def free(self, began, *nodes):
        for node in nodes: os.remove(self.c.data(node) + "/ballast")
        self.j.expect(46, self.c.well(120), "nodes come back when their disks have room", self.c.ills())
        for node in nodes: self.j.note(died=node, since=began)  # a node whose disk is full closes its ports

    def strike(self):
        c, victim = self.c, self.r.choice(self.c.members)
        self.may_log_errors = c.members[:]
        began = self.fill(victim); time.sleep(4)
        replies = self.insist(*[["SET", self.keys(shard, 1, "proof")[0], 1] for shard in range(self.shards)], nodes=[k for k in c.members if k != victim], patience=20)
        self.j.expect(46, set(replies) == {"+OK"}, "all shards serve without the node whose disk is full", replies)
        self.free(began, victim); time.sleep(3)
        began = self.fill(*c.members); time.sleep(8)
        self.free(began, *c.members); time.sleep(3)
        return "node %d, and then all" % victim


@fault("replaced-wakes")
class ReplacedWakes(Fault):
    """A paused node is replaced by a second process with its id, on another machine. It wakes beside a replica that lags, while the replacement has the third."""
    promise, has_control = 44, False

    def strike(self):
        c, twin = self.c, self.nodes
        first, lagging, third = self.r.sample(c.members, 3)
        c.signal([first], True); c.twins[twin] = first; c.members.append(twin); c.start(twin)
        need(until(lambda: (report := c.report(twin)).get("replicas") and report.get("complete", True) and c.seems_well(twin), 90), "the replacement catches up")
        time.sleep(4)
        c.cut(both([first, lagging], [twin, third])); time.sleep(3)
        began = self.j.now()
        c.dismiss(first, twin)  # it would be right for either to stop once it learns of the other
        c.signal([first], False); time.sleep(8)
        need(c.mend(), "the cut drops packets"); time.sleep(8)
        c.forget(twin); c.leaving.discard(first)
        restarted = not (c.running(first) and c.well(20))
        if restarted: c.kill(first); c.start(first); c.listens([first])  # as the manual says
        for node in (first, twin): self.j.note(died=node, since=began)
        time.sleep(3)
        return "node %d woke beside node %d; the replacement was then stopped%s" % (first, lagging, ", and the first process had to be restarted" * restarted)


@fault("foreign-table", part="/table")
@fault("foreign-folder", part="")
class Foreign(Fault):
    """A leader gets its folder, or only its table, from an earlier cluster with the same description and keys. It may refuse or repair. Control: the same is only erased."""
    shards, tuning, promise = 2, {"save_every": 1000000}, 47  # the log is not cut, so no copy happens to overwrite the table

    def prepare(self):
        c = self.c
        self.other = cluster.Cluster(c.folder + "/earlier", self.j, self.shared, c.cores, self.nodes, self.shards, json.load(open(c.folder + "/cluster.json"))["tuning"]["retention_seconds"], save_every=50)
        try:
            self.other.found()
            for i in range(CONSTANTS): need(until(lambda: ask(0, "SET", "c:%d" % i, "foreign") == "+OK", 30), "a write to the earlier cluster")
            time.sleep(3)
        finally: self.other.close()
        c.found()

    def strike(self):
        c = self.c
        shard = self.r.choice(c.last["shards"])
        victim, began = shard["replicas"][0], self.j.now()
        contents = lambda: {path: hashlib.sha1(open(path, "rb").read()).hexdigest() for store in ("/log", "/table") for path in files(c.data(victim) + store)}
        c.kill(victim); c.dismiss(victim); shutil.rmtree(c.data(victim) + self.part)
        if not self.control: sh("cp", "-a", self.other.data(victim) + self.part, c.data(victim) + self.part)
        before, self.may_log_errors = contents(), [victim]
        c.start(victim)
        leads = lambda: c.well(0) and any(x["leader"] == victim for x in c.last["shards"])
        need(until(lambda: not c.running(victim) or leads(), 90) or not (self.part or self.control), "the node exits, or leads again")
        code = c.processes[victim].poll()
        if not (self.part or self.control):
            self.j.expect(47, code == 2, "a node on a foreign folder exits with 2", code)
            c.kill(victim)
            self.j.expect(47, contents() == before, "a foreign folder is left as it is")
        if not c.running(victim): c.kill(victim); c.replace_disk(victim, False); c.start(victim); c.listens([victim])
        c.leaving.discard(victim); time.sleep(10)
        self.j.note(died=victim, since=began)
        return "node %d %s" % (victim, "ran on" if code is None else "exited with %d, and was erased" % code)
