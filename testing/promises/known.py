"""The act `known`: the faults and requests behind bugs of earlier releases, each on a cluster of its own, under the load and the judge of `disks`."""
import os, shutil, threading, time
import cluster, disks
from disks import Fault, both, need, until

FAULTS, MIB = {}, 1 << 20


def fault(name, **variant): return lambda kind: FAULTS.update({name: (kind, variant)}) or kind


class Known(Fault):
    def logged(self, text, since, limit):
        end = time.monotonic() + limit
        while not (found := any(text in self.c.log(k, at) for k, at in since.items())) and time.monotonic() < end: time.sleep(0.005)
        return found

    def log_sizes(self): return {k: os.path.getsize(self.c.data(k) + ".log") for k in self.c.members}


@fault("dead-newcomers")
class DeadNewcomers(Known):
    """B197. The two newcomers of a move die, and the shard's three nodes restart. Control: there is no move."""
    nodes, shards, promise = 5, 2, 38

    def prepare(self): self.c.found(); self.move("directory", 1, 2, 0); self.move(0, 0, 1, 2); self.move(1, 2, 0, 1)

    def strike(self):
        c, own = self.c, [0, 1, 2]
        c.cut(both([3, 4], [0, 1]) + both([0], [2]))  # holds the move at its beginning: node 0 would need two relays to reach them
        if not self.control: need(c.admin("move", 0, "--to", "0,3,4", "--timeout", "2s")[0] == 3, "a move that is pending")
        c.kill(3, 4); c.mend(); c.kill(*own); c.start(*own); c.listens(own, 20)
        self.j.expect(34, set(replies := self.writes(own)) == {"+OK"}, "a shard whose three replicas run and are intact serves", replies)
        c.start(3, 4); c.listens([3, 4]); time.sleep(3)
        return "nodes 3 and 4 were dead while the others restarted"


@fault("restart-in-repair")
class RestartInRepair(Known):
    """A node stays dead. Just as its repair begins, all other nodes restart. Control: they do not."""
    nodes, promise, tuning = 4, 40, {"repair_after_seconds": 20}

    def strike(self):
        c, since = self.c, self.log_sizes()
        dead = self.r.choice(c.last["directory_replicas"])
        rest = [k for k in c.members if k != dead]
        c.kill(dead); need(self.logged("being repaired", since, 60), "a repair")
        time.sleep(self.r.random() ** 3 / 2)
        if not self.control: c.kill(*rest); c.start(*rest); c.listens(rest, 20)
        self.j.expect(87, set(replies := self.writes(rest)) == {"+OK"}, "the others restart and serve while a node has long been dead", replies)
        self.j.expect(40, until(lambda: (s := c.status()) and dead not in s["directory_replicas"] + [k for x in s["shards"] for k in x["replicas"]], 40), "a dead node's replicas are made elsewhere", c.ills())
        c.start(dead); c.listens([dead]); time.sleep(3)
        return "node %d was dead" % dead


@fault("restart-in-split")
class RestartInSplit(Known):
    """Four times, two or all of the nodes restart just as a split begins."""
    promise, has_control = 38, False

    def strike(self):
        c = self.c
        for shard in c.last["shards"][:]:
            (low, high), since, victims = shard["slots"][-1], self.log_sizes(), self.r.sample(c.members, self.r.choice([2, 3]))
            split = threading.Thread(target=c.admin, args=("split", shard["id"], "--at", (low + high) // 2, "--timeout", "5s")); split.start()
            need(self.logged("split", since, 20), "a split"); time.sleep(self.r.random() ** 2 / 3)
            c.kill(*victims); c.start(*victims); split.join()
            if not self.j.expect(38, c.well(90), "a split finishes or rolls back whoever dies", c.ills()): break
        return "%d shards in the end" % len(c.last["shards"])


@fault("restart-beside-hung-disk")
class RestartBesideHungDisk(Known):
    """One disk has hung for 18 s when another node restarts. Control: the first node is dead instead."""
    images, promise = (2,), 87

    def strike(self):
        c = self.c
        c.kill(2) if self.control else c.freeze(2)
        time.sleep(18); c.kill(0); c.start(0); c.listens([0], 20)
        self.j.expect(87, set(replies := self.writes([0, 1])) == {"+OK"}, "a node restarts and serves while the third has long confirmed nothing", replies)
        c.thaw(); c.start(2); c.listens(c.members); time.sleep(3)
        return "node 0 restarted"


@fault("former-witness", former=True, back=0)
@fault("one-witness-goes-back", former=False, back=1)
@fault("witness-goes-back", former=False, back=3)
class WitnessGoesBack(Known):
    """All disks go back in place, and one witness with them, or all three, which is within the documents' first limit. In the variant, B208, the disks name former witnesses:
    all three are replaced after the snapshots, the first having been away from before those, and all still run. Control: the nodes keep their disks, and no witness is put back."""
    images = (0, 1, 2)

    def strike(self):
        c, nodes, w = self.c, self.c.members[:], self.c.witnesses
        first, back = w.names[:], w.names[:self.back]
        w.signal(first[:1] if self.former else back, True); time.sleep(0.3)
        for name in back: disks.sh("cp", "-a", w.data(name), w.data(name) + ".old")
        w.signal(back, False)
        time.sleep(2); c.copy(*nodes); time.sleep(3)
        for name in first * self.former: need(w.answer([w.replace(name)], "/ready", 60), "a new witness")
        need(set(self.writes(nodes)) == {"+OK"}, "writes after the snapshots"); time.sleep(3)
        c.kill(*nodes); c.keep_latest(*nodes)
        if self.former: w.signal(first[:1], False)
        elif not self.control:
            w.kill(*back)
            for name in back: shutil.rmtree(w.data(name)); os.rename(w.data(name) + ".old", w.data(name))
            w.start(*back); need(w.answer(back, "/ready", 60), "the old witnesses start")
        how = self.go_back(*nodes)
        c.start(*nodes); c.listens(nodes, 20); time.sleep(8)
        replies = self.insist(*[["GET", k] for k in self.own_keys], patience=4)
        self.j.expect(7, None not in replies, "no node answers from an old disk", replies)
        if not self.control and all(map(disks.unsure, replies)):  # as they should, they serve nothing
            c.kill(*nodes); c.latest(*nodes); c.start(*nodes); c.listens(nodes)
            self.j.expect(79, c.well(120), "all serves once the latest disks return", c.ills())
        return "all nodes started on " + how


@fault("two-replaced")
class TwoReplaced(Known):
    """Two nodes are cut off together, from the witnesses too, and keep their clients. Both are replaced, on empty folders and at new addresses, beside the third."""
    promise, has_control = 44, False

    def strike(self):
        c, twins, began = self.c, [3, 4], self.j.now()
        *pair, third = self.r.sample(c.members, 3)
        c.cut(both(pair, twins + [third] + c.witnesses.names)); c.twins.update(zip(twins, pair)); c.members += twins; c.dismiss(*twins); c.start(*twins); time.sleep(25)
        need(c.mend(), "the cut drops packets"); time.sleep(8)
        c.forget(*twins)
        if restarted := not c.well(30): c.kill(*c.members); c.start(*c.members); c.listens(c.members)  # as the manual says
        for node in twins: self.j.note(died=node, since=began)
        return "nodes %s were replaced; the replacements were then stopped%s" % (pair, ", and the others had to be restarted" * restarted)


@fault("large-values-split", pipeline=False)
@fault("setrange-pipeline", pipeline=True)
class LargeValues(Known):
    """SETRANGE makes values of 1 MiB on one shard: 1,000 in one pipeline, or else 500 one at a time, which are then split off. Control: they have 1 KiB."""
    shards, promise = 2, 32

    def strike(self):
        c, self.size = self.c, 1024 if self.control else MIB
        self.large = ["%s:%d" % (key, n) for key in ["x:{%s}" % self.keys(1, 1, "tag")[0]] for n in range(1000 if self.pipeline else 500)]
        self.own_keys += self.large
        commands = [["SETRANGE", key, self.size - 1, "x"] for key in self.large]
        if self.pipeline:
            link, self.large = need(self.side.connect(0, "own"), "a connection"), []
            for words in commands: link.send(words, lambda words, reply: reply == self.size and self.large.append(words[1]))
            until(lambda: self.side.turn(0.2) or not link.waiting, 60)
            self.j.expect(29, not link.waiting, "every request of a pipeline gets a reply in 60 s", len(link.waiting)); link.close("client")
        else:
            for words in commands: need(until(lambda: cluster.ask(0, *words, timeout=10) == self.size, 30), "a large value")
            low, high = c.last["shards"][1]["slots"][-1]
            self.j.expect(37, (got := c.admin("split", 1, "--at", low + 1, "--timeout", "90s"))[0] == 0, "a shard of large values is split", got)
        time.sleep(5); c.look_for_deaths()
        return "%d values of %d bytes were acknowledged" % (len(self.large), self.size)

    def afterwards(self):
        self.j.expect(32, set(got := self.insist(*[["STRLEN", key] for key in self.large])) <= {self.size}, "the large values have their length", got[:5])


@fault("second-loss")
class SecondLoss(Known):
    """A node loses its disk. Just as it begins to copy, a second loses its own, and the third, which has led all along, is paused for some seconds. That is beyond *Disks*,
    so a shard may stop, and then gets `recover`. But nothing may be answered wrongly, and the leader has every write. Control: the second node only restarts."""
    shards = 1

    def strike(self):
        c, recovered = self.c, 0
        for _ in range(3):
            first, second = self.r.sample([1, 2], 2)
            need(until(lambda: c.well(60) and c.last["shards"][0]["leader"] == 0, 60), "node 0 leads")
            c.kill(first); c.replace_disk(first, False); c.start(first); c.listens([first], 20); time.sleep(self.r.random() / 2)
            c.signal([0], True); c.kill(second)
            if not self.control: c.replace_disk(second, False)
            c.start(second); c.listens([second], 8); time.sleep(self.r.choice([1, 5])); c.signal([0], False)
            if not c.well(25):
                self.j.say(c.ills()[:700]); began = self.j.now()
                code, out = c.admin("recover", "--accept-data-loss", "--timeout", "60s"); recovered += 1
                self.j.expect(53, code == 0, "recover ends well", out)
                for node in c.members: self.j.note(died=node, since=began)
            time.sleep(4)
        return "three times, of which %d needed recover" % recovered
