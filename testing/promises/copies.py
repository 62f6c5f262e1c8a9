"""Backups and the feed, taken while the faults of `main` strike. This only records them; judge.py holds them against the history.

backup-N.json is the export of a backup. feed-N.jsonl is the feed after its cursor, as [id, ops]. That of the first backup is read in many goes, each from the last cursor of the one before.
"""
import json, os, random, shutil, subprocess, tempfile
import cluster
from clients import PORT, deflate

OPTIONS, RESTORED = "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmx512m", 100  # a restored cluster is at the port of this node


class Copies:
    def __init__(self, c, folder, seed):
        self.c, self.j, self.folder, self.r, self.cursors = c, c.journal, folder, random.Random("%s/copies" % seed), {}
        code, _, err = cluster.verb("feed", "--connect", "127.0.0.1:%d" % PORT)
        if code != 0: raise RuntimeError("the feed could not be turned on: " + err)

    def lines(self, take, *args):
        """Runs a verb, and gives each line of JSON that it prints to `take`."""
        with tempfile.TemporaryFile("w+") as err:
            p = subprocess.Popen(["timeout", "-s", "KILL", "400", cluster.PROJECT + "/piecewise", *map(str, args)], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=err, text=True,
                                 env={**os.environ, "PIECEWISE_JAVA_OPTIONS": OPTIONS})
            for line in p.stdout: take(json.loads(line))
            err.seek(0)
            return p.wait(), err.read()

    def no_contact(self, code, err): return code == 1 and "node answers" in err  # a fault struck before its first contact

    def backup(self):
        n, began = len(self.cursors), self.j.now()
        to = "%s/backup-%d" % (self.c.folder, n)
        code, out, err = cluster.verb("backup", "--to", to, "--rate", self.r.choice([1500, 4000, 50000]), "--connect", "127.0.0.1:%d" % (PORT + self.c.reachable()), "--json", timeout=600, options=OPTIONS)
        self.j.say("backup %d, from %.1f: %s" % (n, began, "%(keys)d keys and %(ids)d ids" % json.loads(out) if code == 0 else err[-300:]) + ", after beginning again" * err.count("Beginning again"))
        if code == 0: self.cursors[n] = json.loads(out)["cursor"]; self.j.note(backup=n, since=began, restarts=err.count("Beginning again"))
        if not self.no_contact(code, err + out): self.j.expect(97, code == 0 or err.count("Beginning again") == 2, "a backup ends well, unless it has begun again twice", (code, out, err[-600:]))
        if code: self.j.expect(98, not os.path.exists(to) or not os.listdir(to), "a backup that fails leaves its folder empty")

    def feed(self, n, last=False):
        began, count = self.j.now(), [0]
        with open("%s/feed-%d.jsonl" % (self.folder, n), "a") as file:
            def take(line):
                file.write(json.dumps([line["id"], [[deflate(w) for w in op] for op in line["ops"]]]) + "\n")
                self.cursors[n] = line["cursor"]; count[0] += 1
            code, err = self.lines(take, "feed", "--after", self.cursors[n], "--connect", "127.0.0.1:%d" % (PORT + self.c.reachable()))
        self.j.note(feed=n, since=began, lines=count[0], code=code, last=last)
        self.j.say("feed after backup %d, from %.1f: %d lines%s" % (n, began, count[0], ". " + err[-300:] if code else ""))
        if last or not (self.no_contact(code, err) or code == 1 and "has not reached its end" in err): self.j.expect(107, code == 0, "the feed goes on from its cursor", (code, err[-600:]))

    def run(self, over):
        while not over.wait(self.r.uniform(8, 16)):
            if len(self.cursors) < 6: self.backup()
            if self.cursors and not over.wait(self.r.uniform(4, 12)): self.feed(0)

    def finish(self):
        """Once nothing more is written."""
        for n in sorted({0, len(self.cursors) - 1} & set(self.cursors)): self.feed(n, last=True)
        for n in self.cursors:
            values = {}
            code, err = self.lines(lambda line: values.update({line["key"]: "twice" if line["key"] in values else deflate(line["value"])}), "export", "--from", "%s/backup-%d" % (self.c.folder, n))
            self.j.expect(103, code == 0 and "twice" not in values.values(), "export prints one line for each key", (code, err))
            with open("%s/backup-%d.json" % (self.folder, n), "w") as file: json.dump(values, file)
        self.last = values if self.cursors else None

    def restore(self, loop, side, ids):
        """Founds a cluster of another size on the last backup, beside the original. The judge compares what it says of the ids."""
        if not self.cursors: return
        n, d, keys = len(self.cursors) - 1, self.c.folder + "/restored", list(self.last)
        os.environ["PIECEWISE_NODE_OPTIONS"] = "-Xms256m -Xmx1g -XX:TieredStopAtLevel=1"
        try:
            got = [cluster.verb("restore", "--from", "%s/backup-%d" % (self.c.folder, n), "--dir", d, "--port", PORT + RESTORED, "--nodes", 1, "--shards", 3, options=OPTIONS), cluster.verb("up", "--dir", d)]
            if not self.j.expect(101, [g[0] for g in got] == [0, 0], "a backup is restored beside the original", got): return
            pages = [[k] for k in keys if k[0] == "G"] + [page for small in [[k for k in keys if k[0] != "G"]] for page in (small[i:i + 400] for i in range(0, len(small), 400))]
            replies = side.insist([RESTORED], "restored", [["MGET"] + page for page in pages] + [["DBSIZE"]])
            wrong = [page[0] for page, reply in zip(pages, replies) if reply != ["$" + self.last[k] for k in page]]
            self.j.expect(101, not wrong and replies[-1] == len(keys), "the restored cluster has just the keys of the export", (wrong[:3], replies[-1], len(keys)))
            self.j.note(restored=n)
            loop.insist([RESTORED], "restored", [["TXN.STATUS", id] for id in ids])
        finally: cluster.verb("down", "--dir", d); shutil.rmtree(d, ignore_errors=True)
