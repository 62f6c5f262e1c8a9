#!/usr/bin/env python3
"""Cuts the power of all nodes at once, again and again, under load (P12, and so P1, P2, P3 and P8). It is not part of `run`.

usage: power-loss.py [control] [--seed N] [--rounds N]     as root; PROJECT names the built tree, and WORK a scratch folder

Each of four nodes has its own ext4 image, and so has each of three witnesses. At a cut all are stopped, some of their unsynced pages are written, and the file systems are shut
down without a flush. Syncs are delayed at random, so that a cut often finds one under way. After each the latest commits are read, and at the end all is audited.
With `control` the syncs do nothing, and the result must be BROKEN. Exits with 0 if all held, 1 if not, and 2 if it could not tell.
"""
import argparse, collections, ctypes, fcntl, glob, hashlib, json, multiprocessing, os, random, shutil, signal, struct, subprocess, sys, tempfile, threading, time, traceback, uuid
sys.dont_write_bytecode = True
import clients, cluster
from clients import unsure

NODES, ACCOUNTS, OPENING, WORKERS, RATE, ENTRY = [0, 1, 2, 3], ["a:%d" % i for i in range(400)], 1000, 6, 80, 9000
WITNESSES, KINDS = ["w0", "w1", "w2"], "plain split move erase one-first lag during-start".split()
SHUTDOWN, KEEP_JOURNAL, DROP_JOURNAL = 0x8004587d, 1, 2  # EXT4_IOC_SHUTDOWN, and its two ways of not flushing data
SLOW_SYNCS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
static int slowly(const char *name, int fd) {
  if (random() % 4 == 0) usleep(random() % 30000);
  return ((int (*)(int)) dlsym(RTLD_NEXT, name))(fd);
}
int fsync(int fd) { return slowly("fsync", fd); }
int fdatasync(int fd) { return slowly("fdatasync", fd); }
"""
NO_SYNCS = "int fsync(int fd) { return 0; }\nint fdatasync(int fd) { return 0; }\n"


class Broken(Exception): pass
def sh(*words): subprocess.run(words, check=True)


class Witnesses(cluster.Witnesses):
    def command(self, name): return (["env", "LD_PRELOAD=" + self.c.shim] if self.c.shim else []) + super().command(name)


class Machines(cluster.Cluster):
    """Nodes whose disks keep only what was synced, and a random part of the rest."""
    shim, witnessed_by = None, Witnesses

    def command(self, node): return (["env", "LD_PRELOAD=" + self.shim] if self.shim else []) + super().command(node)
    def data(self, node): return self.witnesses.data(node) if node in WITNESSES else super().data(node)
    def mount(self, node): sh("mount", "-o", "loop,commit=300", self.data(node) + ".img", self.data(node))

    def unmount(self, node):
        for _ in range(100):
            if not os.path.ismount(self.data(node)) or subprocess.run(["umount", self.data(node)], capture_output=True).returncode == 0: return
            time.sleep(0.2)
        raise RuntimeError("the disk of node %d is still in use" % node)

    def set_up(self, source):
        for node in NODES + WITNESSES:
            os.makedirs(self.data(node), exist_ok=True)
            sh("truncate", "-s", "1500M", self.data(node) + ".img"); sh("mkfs.ext4", "-q", "-F", "-E", "nodiscard", self.data(node) + ".img")
            self.mount(node); os.rmdir(self.data(node) + "/lost+found")
        self.found(); self.kill(*NODES); self.witnesses.kill(*WITNESSES)
        for node in NODES + WITNESSES: sh("sync", "-f", self.data(node))
        self.shim = self.folder + "/syncs.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", self.shim, "-ldl"], input=source, text=True, check=True)
        self.witnesses.start(*WITNESSES); self.start(*NODES)
        if not self.well(120): raise RuntimeError("the cluster did not become healthy before any cut")
        if not all(os.path.exists(self.run_file(k)) for k in NODES): raise RuntimeError("the nodes' files in /dev/shm have other names")

    def run_file(self, node):
        """The file in memory by which a start knows that the last process is dead."""
        return "/dev/shm/piecewise-%s.run" % uuid.UUID(bytes=hashlib.md5(self.data(node).encode()).digest(), version=3)

    def stopped(self, pid):
        try: return all(open(task + "/stat").read().rsplit(")", 1)[1].split()[0] in "TZ" for task in glob.glob("/proc/%d/task/*" % pid))
        except OSError: return False

    def tear(self, node, r):
        """Writes half of the pages of the files that changed last, as the kernel might have."""
        files = [os.path.join(folder, name) for folder, _, names in os.walk(self.data(node)) for name in names]
        for path in sorted(files, key=os.path.getmtime)[-8:]:
            with open(path, "rb") as f:
                for at in range(0, os.path.getsize(path), 4096):
                    if r.random() < 0.5: LIBC.sync_file_range(f.fileno(), ctypes.c_long(at), ctypes.c_long(4096), 7)

    def cut_power(self, nodes, r):
        pids, until = [self.processes[k].pid for k in nodes if self.running(k)], time.monotonic() + 30
        witnesses = WITNESSES * (nodes == NODES)
        pids += [self.witnesses.processes[name].pid for name in witnesses]
        self.signal(nodes, True); self.witnesses.signal(witnesses, True)
        while not all(map(self.stopped, pids)):
            if time.monotonic() > until: raise RuntimeError("a node could not be stopped")
            time.sleep(0.005)
        disks = nodes + witnesses
        for node in disks:
            pages = random.Random(r.random())  # so that the sizes of the files do not change later choices
            if r.random() < 0.6: self.tear(node, pages)
            if not os.path.ismount(self.data(node)): raise RuntimeError("the folder of node %d is not its own file system" % node)
            fd = os.open(self.data(node), os.O_RDONLY)
            fcntl.ioctl(fd, SHUTDOWN, struct.pack("I", r.choice([DROP_JOURNAL, DROP_JOURNAL, KEEP_JOURNAL]))); os.close(fd)
        self.kill(*nodes); self.witnesses.kill(*witnesses); self.paused -= set(nodes)
        for path in filter(os.path.exists, map(self.run_file, nodes)): os.remove(path)  # a node that was starting may have none
        for node in disks:
            self.unmount(node); self.mount(node)
            if r.random() < 0.8 and os.path.exists(busy := self.data(node) + "/was-busy"): os.remove(busy)  # spares most starts their rehearsal
        self.witnesses.start(*witnesses)


class Ledger:
    """Transfers, each with a large entry and a count. A commit is read back at once, through any node."""
    def __init__(self, loop, seed):
        self.loop, self.transfers, self.wrong, self.commits, self.over = loop, {}, [], [], False
        if self.insist([["TXN", "opening"] + [w for k in ACCOUNTS for w in ("SET", k, OPENING)]]) != ["+COMMITTED"]: raise RuntimeError("the opening failed")
        self.threads = [threading.Thread(target=self.work, args=(w, random.Random("%s/%d" % (seed, w))), daemon=True) for w in range(WORKERS)]
        for t in self.threads: t.start()

    def insist(self, commands):
        replies = self.loop.insist(NODES, "audit", [[str(w) for w in words] for words in commands])
        if any(map(unsure, replies)): raise Broken("all is healthy, but some requests get no answer in 60 s")
        return replies

    def work(self, worker, r):
        acknowledged, turn = collections.Counter(), 0
        while not self.over:
            turn, began = turn + 1, time.monotonic()
            id, (a, b), amount, counter = "t%d_%d" % (worker, turn), r.sample(ACCOUNTS, 2), r.randint(1, 100), "n:%d.%d" % (worker, r.randrange(64))
            entry = "<%s:%d>" % (id, ENTRY)
            reply = cluster.ask(r.choice(NODES), "TXN", id, "ADDMIN", a, -amount, 0, "ADD", b, amount, "SET", "j:{%s}" % id, entry, "ADD", counter, 1, timeout=7)
            self.transfers[id] = a, b, amount, counter, entry, reply
            if reply == "+COMMITTED":
                acknowledged[counter] += 1; self.commits.append(id)
                seen = cluster.ask(r.choice(NODES), "MGET", counter, "j:{%s}" % id, timeout=7)
                if not unsure(seen) and (isinstance(seen, str) or int((seen[0] or "$0")[1:]) < acknowledged[counter] or seen[1] != "$" + entry):
                    self.wrong.append("after %s, %s had %d acknowledged adds, but a read gave %s" % (id, counter, acknowledged[counter], seen))
            elif not unsure(reply) and reply != "+DECLINED 0": self.wrong.append("%s got %s" % (id, reply))
            time.sleep(0.2 if unsure(reply) else max(0, began + WORKERS / RATE - time.monotonic()))

    def stop(self):
        self.over = True
        for t in self.threads: t.join()

    def get(self, keys): return [v for page in self.insist([["MGET"] + keys[i:i + 100] for i in range(0, len(keys), 100)]) for v in page]

    def recheck(self, ids):
        gone = [id for id, found in zip(ids, self.get(["j:{%s}" % id for id in ids])) if found != "$" + self.transfers[id][4]]
        if gone: self.wrong.append("%d of the last %d commits that were acknowledged before a cut are gone, such as %s" % (len(gone), len(ids), gone[-1]))

    def audit(self):
        ids, expected = list(self.transfers), collections.Counter({k: OPENING for k in ACCOUNTS})
        for id, status, found in zip(ids, self.insist([["TXN.STATUS", id] for id in ids]), self.get(["j:{%s}" % id for id in ids])):
            a, b, amount, counter, entry, reply = self.transfers[id]
            allowed = [] if reply.startswith(("-TRYAGAIN", "-REFUSED")) else ["+COMMITTED", "+DECLINED 0", "+UNKNOWN", "+PENDING"] if unsure(reply) else [reply]
            if status not in allowed: self.wrong.append("%s got %s, but its status is %s" % (id, reply, status))
            if found != ("$" + entry if status == "+COMMITTED" else None): self.wrong.append("%s is %s, but its entry is %s" % (id, status, found))
            for key, n in ((a, -amount), (b, amount), (counter, 1)): expected[key] += n * (status == "+COMMITTED")
        for key, value in zip(expected, self.get(list(expected))):
            if (value or "$0") != "$%d" % expected[key] or expected[key] < 0: self.wrong.append("%s is %s, and should be %d" % (key, value, expected[key]))


def before_the_cut(c, kind, r):
    """Starts what the cut is to interrupt. Gives a description, and the command if there is one."""
    node, shard, wait = r.choice(NODES), r.choice(c.last["shards"])["id"], r.uniform(1, 4)
    if kind in ("split", "move"):
        words = [kind, str(shard)] + ["--to", ",".join(map(str, r.sample(NODES, 3)))] * (kind == "move")
        command = subprocess.Popen([cluster.PROJECT + "/piecewise", *words, "--connect", "127.0.0.1:%d" % (clients.PORT + node)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                                   env={**os.environ, "PIECEWISE_JAVA_OPTIONS": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmx256m"})
        time.sleep(wait)
        return " ".join(words), command
    if kind == "erase":
        c.kill(node)
        stores = r.choice([["log"], ["table"], ["log", "table"]])
        for store in stores: shutil.rmtree("%s/%s" % (c.data(node), store))
        sh("sync", "-f", c.data(node)); c.start(node); c.listens([node]); time.sleep(wait / 2 - 0.5)
        return "node %d repairs its %s" % (node, " and ".join(stores)), None
    if kind == "lag":
        c.cut_power([node], r); time.sleep(wait)
        return "node %d lost power earlier" % node, None
    if kind == "one-first":
        c.cut_power([node], r); c.start(node); c.listens([node]); time.sleep(wait / 3 - 0.3)
        return "node %d has just come back from a cut" % node, None
    if kind == "during-start":
        c.cut_power(NODES, r); c.start(*NODES); time.sleep(1 + 1.5 * wait)
        return "all are starting after a cut", None
    return "only load", None


def check(c, o):
    c.set_up(NO_SYNCS if o.mode else SLOW_SYNCS)
    r, kinds, ledger = random.Random(o.seed), KINDS[::-1], Ledger(clients.Loop("audit", c.folder, c.journal.zero), o.seed)
    def heals(after, quiet=False):
        if not c.well(120, quiet): raise Broken("120 s after %s the cluster is not healthy, with %d commits acknowledged: %s" % (after, len(ledger.commits), c.ills()[:500]))
    def held():
        ledger.wrong += [e["detail"] for e in map(json.loads, open(c.journal.file.name)) if e.get("good") is False]
        if ledger.wrong: raise Broken("%s (violations: %d)" % (ledger.wrong[0], len(ledger.wrong)))
    try:
        for n in range(1, o.rounds + 1):
            kinds, enough, until = kinds or r.sample(KINDS, len(KINDS)), len(ledger.commits) + r.randint(200, 600), time.monotonic() + 90
            while len(ledger.commits) < enough:
                if time.monotonic() > until: ledger.stop(); ledger.audit(); held(); raise RuntimeError("too few commits before cut %d" % n)
                time.sleep(0.05)
            what, command = before_the_cut(c, kinds.pop(), r)
            try: c.cut_power(NODES, r)
            finally:
                if command: command.kill(); command.wait()
            c.journal.say("cut %d, after %d commits: %s" % (n, len(ledger.commits), what))
            latest = ledger.commits[-200:]
            c.start(*NODES); heals("cut %d" % n); ledger.recheck(latest); held()
    finally: ledger.stop()
    heals("the load ended", quiet=True); ledger.audit(); held()
    return "HELD: %d cuts of all nodes; the audit of %d transfers, %d of them acknowledged as committed, is exact" % (o.rounds, len(ledger.transfers), len(ledger.commits))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, usage=argparse.SUPPRESS)
    parser.add_argument("mode", nargs="?", choices=["control"])
    parser.add_argument("--seed", type=int, default=1, help="fixes the choices, but not their timing")
    parser.add_argument("--rounds", type=int, default=10, help="cuts of all nodes; the first is plain, and each %d have one of every kind" % len(KINDS))
    o = parser.parse_args()
    if os.getuid() != 0: raise RuntimeError("mounting an image needs root")
    cluster.enter_namespaces()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    if cluster.verb("--version", timeout=1800)[0] != 0: raise RuntimeError("PROJECT does not name a tree that builds")
    work = tempfile.mkdtemp(prefix="power-loss-", dir=os.environ.get("WORK"))
    c = Machines(work + "/cluster", cluster.Journal(work, time.monotonic()), multiprocessing.RawArray("i", 100), sorted(os.sched_getaffinity(0))[:8], len(NODES), 4, 86400,
                 save_every=150, repair_after_seconds=100000, balance=False)
    code = 2
    try: code, summary = 0, check(c, o)
    except Broken as e: code, summary = 1, "BROKEN: %s" % e
    finally:
        c.close()
        for node in NODES + WITNESSES: c.unmount(node)
        for path in glob.glob(c.folder + "/*.img"): os.remove(path)
        shutil.rmtree(work) if code == 0 or o.mode else print("The nodes' logs are in", c.folder)
    print(summary)
    return code


LIBC = ctypes.CDLL(None)
if __name__ == "__main__":
    try: sys.exit(main())
    except Exception as e: traceback.print_exc(); print("INCONCLUSIVE:", e); sys.exit(2)
