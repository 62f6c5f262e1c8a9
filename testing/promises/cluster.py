"""A cluster run as on real machines (`piecewise node`), one process for each node, and the faults that strike it."""
import glob, json, os, random, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time, urllib.request
import clients
from clients import FLOOD, NODES, PAUSE, PORT, SHIFTS

PROJECT = os.path.abspath(os.environ.get("PROJECT", "."))
REPAIR_AFTER, LEASE = 15, 10

# Every node and verb has one secret, as docs/running.md describes. The clients do not.
secret_file = tempfile.NamedTemporaryFile(prefix="secret")
secret_file.write(os.urandom(32).hex().encode()); secret_file.flush()
os.environ["PIECEWISE_SECRET_FILE"] = secret_file.name

# Shifts the wall clock that Java code reads by the seconds in a file, and leaves the timers and native libraries alone.
SHIFT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
static int (*real)(clockid_t, struct timespec *);
static volatile long *shift;
int clock_gettime(clockid_t clock, struct timespec *now) {
  static __thread void *caller; static __thread int java;
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, now);
  if (clock != CLOCK_REALTIME) return result;
  if (!shift) shift = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SHIFT_FILE"), O_RDONLY), 0);
  if (caller != __builtin_return_address(0)) {
    Dl_info info;
    caller = __builtin_return_address(0);
    java = dladdr(caller, &info) && strstr(info.dli_fname, "libjvm");
  }
  if (java) now->tv_sec += *shift;
  return result;
}
"""


def enter_namespaces():
    """Runs this program again with a network, mounts and process ids of its own, so that nothing outlives it. The shell reaps the orphans."""
    if not os.environ.get("PROMISES_INSIDE"):
        os.environ["PROMISES_INSIDE"] = "1"
        secret_file.close()
        os.execvp("unshare", ["unshare", "-nmpf", "--kill-child", "--mount-proc"] + ["-r"] * (os.getuid() != 0) + ["bash", "-c", '"$@"; exit $?', "-", sys.executable, "-u"] + sys.argv)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "none", "/dev/shm"], check=True)  # nodes keep a file there


def verb(*args, timeout=200, options="-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmx256m"):
    """The exit code, standard output and standard error."""
    try:
        p = subprocess.run([PROJECT + "/piecewise", *map(str, args)], capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL,
                           env={**os.environ, "PIECEWISE_JAVA_OPTIONS": options})
        return p.returncode, p.stdout, p.stderr
    except subprocess.TimeoutExpired: return None, "", "did not return in %d s" % timeout


def plant(bug, work):
    """Makes PROJECT a copy whose classes have the bug."""
    global PROJECT
    subprocess.run(["cp", "-a", PROJECT, work + "/planted"], check=True)
    PROJECT, folder = work + "/planted", work + "/planted/one"
    os.environ["PIECEWISE_NODE_OPTIONS"] = "-Xms256m -Xmx256m"
    code, out, err = verb("plant", bug, "up", "--dir", folder, "--nodes", 1, "--shards", 1)
    verb("down", "--dir", folder)
    if code != 0: raise RuntimeError("could not plant %s: %s" % (bug, out + err))
    classes = max(glob.glob(PROJECT + "/cli/target/planted/*"), key=os.path.getmtime)
    shutil.copytree(classes, PROJECT + "/cli/target/classes", dirs_exist_ok=True)
    shutil.copytree(classes, PROJECT + "/cli/target/bug")
    launcher, path = PROJECT + "/piecewise", 'PIECEWISE_NODE_CLASSPATH="'  # nodes have a class path of their own
    text, before = open(launcher).read(), os.stat(launcher)
    if path not in text: raise RuntimeError("could not plant %s in the nodes" % bug)
    with open(launcher, "w") as f: f.write(text.replace(path, path + "$root/cli/target/bug:"))
    os.utime(launcher, ns=(before.st_atime_ns, before.st_mtime_ns))


def ask(node, *words, timeout=2):
    try:
        with socket.create_connection(("127.0.0.1", PORT + node), timeout) as s:
            s.sendall(clients.encode([str(w) for w in words]))
            got = b""
            while data := s.recv(1 << 20):
                got += data
                try: return clients.parse(got, 0)[0]
                except IndexError: pass
    except OSError: pass
    return "!lost"


def peer(node):
    """The host of a node, which is a number, or of a witness, which is a name such as w0."""
    return "127.0.2.%d" % (int(node[1:]) + 1) if isinstance(node, str) else "127.0.1.%d" % (node + 1)


def addresses(node): return "127.0.0.1:%d,%s:7900" % (PORT + node, peer(node))


class Journal:
    """What the harness did and saw: faults, the ends of processes, and its own findings."""
    def __init__(self, folder, zero): self.file, self.zero = open(folder + "/events.jsonl", "a", 1), zero
    def now(self): return round(time.monotonic() - self.zero, 6)
    def note(self, **event): self.file.write(json.dumps({"t": self.now(), **event}) + "\n")
    def say(self, *words): print("%7.1f" % self.now(), *words, flush=True)

    def expect(self, promise, good, what, detail=""):
        self.note(promise=promise, good=bool(good), what=what, detail=str(detail)[:1500])
        if not good: self.say("BROKEN P%d: expected: %s. Saw: %s" % (promise, what, str(detail)[:600]))
        return good


class Witnesses:
    """A cluster's witness processes. `names` are the three that count."""
    def __init__(self, cluster): self.c, self.names, self.made, self.processes = cluster, [], 0, {}
    def address(self, name): return peer(name) + ":7950"
    def data(self, name): return "%s/witness-%s" % (self.c.folder, name)
    def new(self): self.made += 1; return "w%d" % (self.made - 1)

    def command(self, name):
        return [PROJECT + "/piecewise", "witness", "run", "--data", self.data(name), "--listen", self.address(name), "--http", peer(name) + ":7951"]

    def start(self, *names):
        for name in names:
            if name in self.processes: continue
            with open(self.data(name) + ".log", "a") as log:
                log.write("--- started at %.1f\n" % self.c.journal.now()); log.flush()
                self.processes[name] = subprocess.Popen(self.command(name), stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True,
                                                        env={**os.environ, "PIECEWISE_JAVA_OPTIONS": "-Xms32m -Xmx128m -XX:TieredStopAtLevel=1"})

    def kill(self, *names):
        self.look_for_deaths()
        for p in [self.processes.pop(name) for name in names if name in self.processes]: p.kill(); p.wait()

    def signal(self, names, stop):
        for name in names: self.processes[name].send_signal(signal.SIGSTOP if stop else signal.SIGCONT)

    def look_for_deaths(self):
        for name, p in list(self.processes.items()):
            if p.poll() is not None and self.processes.pop(name, None):
                self.c.journal.expect(35, False, "no witness ends by itself", "%s exited with %d: %s" % (name, p.returncode, open(self.data(name) + ".log").read()[-700:]))
                self.start(name)

    def answer(self, names, path, limit):
        """Waits until each says 200 at this path."""
        until, opener = time.monotonic() + limit, urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for name in names:
            while True:
                try: opener.open("http://%s:7951%s" % (peer(name), path), timeout=2).close(); break
                except OSError:
                    if time.monotonic() > until: return False
                    time.sleep(0.2)
        return True

    def describe(self, names):
        """Names them in the description, as the manual asks after a change."""
        self.names, path = names, self.c.folder + "/cluster.json"
        description = {**json.load(open(path)), "witnesses": [self.address(name) for name in names]}
        with open(path + ".next", "w") as f: json.dump(description, f)
        os.rename(path + ".next", path)

    def empty(self, count):
        """Starts so many new ones."""
        self.start(*(names := [self.new() for _ in range(count)]))
        if not self.answer(names, "/health", 60): raise RuntimeError("a new witness did not start")
        return names

    def replace(self, old):
        """The verb may be run again if it is interrupted."""
        new, = self.empty(1)
        for _ in range(4):
            got = verb("witness", "replace", self.address(old), self.address(new), "--connect", "127.0.0.1:%d" % (PORT + self.c.reachable()))
            if got[0] == 0: self.describe([new if name == old else name for name in self.names]); break
        if not self.c.journal.expect(84, got[0] == 0, "a witness is replaced while the cluster serves", got): raise RuntimeError("a witness could not be replaced")
        return new


class Cluster:
    witnessed_by = Witnesses

    def __init__(self, folder, journal, shared, cores, nodes, shards, retention, clocks=False, **tuning):
        self.folder, self.journal, self.shared, self.cores, self.allowed = folder, journal, shared, cores, cores
        self.founders, self.members, self.next, self.plain = nodes, list(range(nodes)), nodes, set()
        self.processes, self.paused, self.leaving, self.last, self.shift = {}, set(), set(), None, None
        self.witnesses, self.knobs, self.small = self.witnessed_by(self), None, nodes > 16
        os.makedirs(folder)
        with open(folder + "/cluster.json", "w") as f:
            json.dump({"name": "promises", "shards": shards, "nodes": [dict(zip(("client", "peer"), addresses(k).split(","))) for k in range(nodes)],
                       "tuning": {"retention_seconds": retention, "repair_after_seconds": REPAIR_AFTER, "balance_after_seconds": 15, **tuning}}, f)
        self.witnesses.describe([self.witnesses.new() for _ in range(3)])
        if clocks and shutil.which("cc"):
            self.shift = folder + "/shift.so"
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", self.shift, "-ldl"], input=SHIFT, text=True, check=True)

    def found(self):
        self.witnesses.start(*self.witnesses.names)
        founding = [subprocess.Popen(self.command(k) + ["--found"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                                     env={**os.environ, "PIECEWISE_JAVA_OPTIONS": "-Xms256m -Xmx256m -XX:TieredStopAtLevel=1"}) for k in self.members]
        if any(p.wait() for p in founding): raise RuntimeError("node --found failed")
        self.start(*self.members)
        if not self.well(180): raise RuntimeError("the new cluster did not become healthy")

    def data(self, node): return "%s/node-%d" % (self.folder, node)

    def log(self, node, since=0):
        with open(self.data(node) + ".log", "rb") as f: f.seek(since); return f.read().decode(errors="replace")

    def command(self, node):
        where = ["--config", self.folder + "/cluster.json", "--id", str(node)] if node < self.founders else \
            ["--join", "127.0.0.1:%d" % (PORT + self.reachable(node)), "--as", addresses(node)] + ["--no-shards"] * (node in self.plain)
        return [PROJECT + "/piecewise", "node", "--data", self.data(node)] + where

    def running(self, node): return node in self.processes and self.processes[node].poll() is None

    def reachable(self, besides=None):
        nodes = [k for k in self.members if k != besides and k not in self.leaving]
        return next((k for k in random.sample(nodes, len(nodes)) if self.running(k) and k not in self.paused and ask(k, "PING", timeout=1) == "+PONG"), nodes[0])

    def start(self, *nodes):
        for node in nodes:
            if self.running(node) or node not in self.members: continue
            env = {**os.environ, "PIECEWISE_JAVA_OPTIONS": "-Xms256m -Xmx1g -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=%d" % (2 + 2 * (node % 2))}
            if self.small: env["PIECEWISE_JAVA_OPTIONS"] = "-Xms128m -Xmx400m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1"
            if self.shift:
                if not os.path.exists(self.data(node) + ".shift"): self.set_clock(node, 0)
                env.update(LD_PRELOAD=self.shift, SHIFT_FILE=self.data(node) + ".shift")
            if self.knobs: env.update(self.knobs.environment(self.data(node)), LD_PRELOAD=" ".join([self.knobs.library] + [self.shift] * bool(self.shift)))
            with open(self.data(node) + ".log", "a") as log:
                log.write("--- started at %.1f\n" % self.journal.now()); log.flush()
                self.processes[node] = subprocess.Popen(["taskset", "-c", ",".join(map(str, self.cores))] + self.command(node), stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env, start_new_session=True)
            self.shared[NODES + node] = 1

    def set_clock(self, node, seconds):
        f = os.open(self.data(node) + ".shift", os.O_WRONLY | os.O_CREAT)
        os.write(f, seconds.to_bytes(8, "little", signed=True)); os.close(f)
        self.shared[SHIFTS + node] = seconds

    def kill(self, *nodes):
        self.look_for_deaths()
        began, victims = self.journal.now(), [(k, p) for k in nodes if (p := self.processes.pop(k, None))]
        for _, p in victims: p.kill()
        for node, p in victims:
            p.wait(); self.paused.discard(node)
            self.journal.note(died=node, since=began)

    def terminate(self, *nodes):
        """SIGTERM. The judge takes a request that then has no reply for refused, unless the log says that the time for replies ran out."""
        self.look_for_deaths()
        victims = [(k, p, os.path.getsize(self.data(k) + ".log")) for k in nodes if ask(k, "ECHO", "x")[0] != "!" and (p := self.processes.pop(k, None))]
        began, ended = self.journal.now(), {}
        for _, p, _ in victims: p.terminate()
        while len(ended) < len(victims) and self.journal.now() < began + 30:
            time.sleep(0.02); ended.update({k: self.journal.now() for k, p, _ in victims if k not in ended and p.poll() is not None})
        for node, p, size in victims:
            p.kill(); p.wait()
            log = self.log(node, size)
            self.journal.expect(145, p.returncode == 0 and ended[node] < began + 10, "on SIGTERM a node exits with 0 within 10 s", "node %d: %s after %.1f s. %s" % (node, p.returncode, ended.get(node, 1e3) - began, log[-500:]))
            self.journal.note(died=node, since=began, graceful=node in ended and "still lack replies" not in log, seconds=ended.get(node, 1e3) - began)
        return [k for k, _, _ in victims]

    def look_for_deaths(self):
        self.witnesses.look_for_deaths()
        for node, p in list(self.processes.items()):
            if p.poll() is not None and node not in self.leaving and self.processes.pop(node, None):
                self.journal.note(died=node, since=0)
                # A joined node on an empty folder has nothing to go by, and gives up if the member that it asks does not answer.
                if node < self.founders or p.returncode != 1 or glob.glob(self.data(node) + "/*/*"):
                    self.journal.expect(35, False, "no node ends by itself", "node %d exited with %d: %s" % (node, p.returncode, open(self.data(node) + ".log").read()[-700:]))
                self.start(node)

    def signal(self, nodes, stop):
        for node in nodes:
            (self.paused.add if stop else self.paused.discard)(node)
            if p := self.processes.get(node):
                if not stop: self.journal.note(woken=node)
                p.send_signal(signal.SIGSTOP if stop else signal.SIGCONT)
                if stop: self.journal.note(stopped=node)

    def pin(self, cores):
        for p in list(self.processes.values()):
            try:
                for thread in os.listdir("/proc/%d/task" % p.pid): os.sched_setaffinity(int(thread), cores)
            except OSError: pass

    def cut(self, links, loss=100, how="drop"):
        """Drops packets from each first node or witness to its second. Clients are not affected."""
        rules = "".join("ip saddr %s ip daddr %s %s counter %s\n" % (peer(a), peer(b), "numgen random mod 100 < %d" % loss if loss < 100 else "", how) for a, b in links)
        subprocess.run(["nft", "-f", "-"], input="table ip cut {\nchain input {\ntype filter hook input priority 0;\n%s}\n}\n" % rules, text=True, check=True)

    def mend(self):
        """Ends all cuts, and says how many packets they dropped."""
        words = subprocess.run(["nft", "list", "ruleset"], capture_output=True, text=True).stdout.split()
        if words: subprocess.run(["nft", "delete", "table", "ip", "cut"])
        return sum(int(n) for w, n in zip(words, words[1:]) if w == "packets")

    def copy(self, *nodes):
        """Copies folders as a crash would leave them."""
        self.signal(nodes, True); time.sleep(0.3)
        for node in nodes:
            shutil.rmtree(self.data(node) + ".old", ignore_errors=True)
            subprocess.run(["cp", "-a", self.data(node), self.data(node) + ".old"], check=True)
        self.signal(nodes, False)

    def replace_disk(self, node, old):
        shutil.rmtree(self.data(node))
        os.rename(self.data(node) + ".old", self.data(node)) if old else os.mkdir(self.data(node))

    def listens(self, nodes, limit=60):
        until = time.monotonic() + limit
        while time.monotonic() < until and not all(ask(k, "PING", timeout=1) == "+PONG" for k in nodes if k in self.members): time.sleep(0.2); self.look_for_deaths()

    def admin(self, *args):
        code, out, err = verb(*args, "--connect", "127.0.0.1:%d" % (PORT + self.reachable()), "--json")
        try: return code, json.loads(out)
        except ValueError: return code, {"error": (out + err).strip()[-300:]}

    def status(self):
        code, s = self.admin("status")
        if "shards" not in s: return None
        self.last = s
        return s

    def report(self, node):
        reply = ask(node, "PIECEWISE", "NODE", timeout=1)
        try: return json.loads(reply[1:])
        except (ValueError, TypeError): return {"verified": reply != "!lost"}

    def seems_well(self, node):
        """Only a cheap hint of when status is worth running."""
        report = self.report(node)
        return report.get("verified", True) and all(x.get("state", "CAUGHT_UP") == "CAUGHT_UP" for x in report.get("replicas", []))

    def well(self, limit, quiet=False):
        """Waits until status has every node up and every shard healthy; if quiet, also nothing in doubt."""
        until = time.monotonic() + limit
        while True:
            self.look_for_deaths()
            late = time.monotonic() > until
            if (late or all(map(self.seems_well, self.members))) and (s := self.status()):
                if all(n["state"] == "up" for n in s["nodes"]) and all(x["state"] == "healthy" for x in s["shards"]) and s.get("directory_state", "healthy") == "healthy" \
                        and not (quiet and (s["in_doubt"] or s.get("orphaned"))): return True
            if late: return False
            time.sleep(0.5)

    def ills(self):
        s = self.last
        return json.dumps({"nodes": {n["id"]: n["state"] for n in s["nodes"] if n["state"] != "up"}, "shards": [x for x in s["shards"] if x["state"] != "healthy"],
                           **{k: v for k, v in s.items() if k not in ("nodes", "shards")}})

    def close(self):
        self.leaving |= set(self.processes)
        self.kill(*list(self.processes)); self.witnesses.kill(*list(self.witnesses.processes)); self.mend()


class Faults:
    """One fault after another. Beside them run spells of overload, and changes of placement."""
    QUICK = "kill kill pause pause cut-off cut-incoming cut-outgoing cut-link halves lossy stutter kill-two pause-all storm storm sigterm sigterm sigterm-two witness-away".split() + \
        "resets crash-loop kill-in-change sigterm-cut-off sigterm-all witness-kill witness-pause witness-cut witness-replace witness-two-out witness-unreached".split()
    SLOW = "old-disk kill-all former-replicas".split()
    RARE = "empty-disk dead-node flipped-byte one-disk-of-each-shard".split()  # these come after the slow ones, so a short run has only some

    def __init__(self, cluster, seed, rate, only):
        self.c, self.j, self.shared, self.rate, self.only = cluster, cluster.journal, cluster.shared, rate, only
        self.long = 1  # how many times longer the spells of overload are
        self.calm = False  # holds overload back while the cluster is meant to get well
        self.seed, self.r, self.over, self.placing, self.wrong, self.errors = seed, random.Random("%s/faults" % seed), threading.Event(), threading.Lock(), set(), []

    def run(self, seconds, clocks, *more):
        self.began, self.seconds = time.monotonic(), seconds
        threads = [threading.Thread(target=self.guarded, args=(f,), daemon=True) for f in (self.overload, self.placement, *[lambda f=f: f(self.over) for f in more])]
        for t in threads: t.start()
        time.sleep(min(12, seconds / 8))
        quick, slow, n = [], [], 0
        while time.monotonic() < self.began + seconds and not self.over.is_set():
            quick, n = quick or self.r.sample(self.QUICK, len(self.QUICK)), n + 1
            slow = slow or (["kill-all", "empty-disk"] if clocks else self.r.sample(self.RARE, len(self.RARE)) + self.r.sample(self.SLOW, len(self.SLOW)))
            kind = self.r.choice(self.only) if self.only else slow.pop() if n % (6 if clocks else 3) == 0 else quick.pop()
            if clocks and self.c.shift: self.clock()
            if kind != "none": self.strike(kind)
            time.sleep(self.r.uniform(0.5, 3))
        self.over.set()
        for node in self.wrong: self.c.set_clock(node, 0)
        for t in threads: t.join()
        if self.errors: raise self.errors[0]

    def guarded(self, work):
        try: work()
        except Exception as e: self.errors.append(e); self.over.set()

    def done(self, kind, began, detail):
        self.j.note(fault=kind, since=began, detail=detail)
        self.j.say("%s, from %.1f: %s" % (kind, began, detail))

    def clock(self):
        """One node's clock jumps about. In the last quarter, any node's does."""
        most = time.monotonic() > self.began + 0.75 * self.seconds
        if most and len(self.wrong) < 2: self.j.note(many_clocks=True)
        for node in self.r.sample(self.c.members, 4) if most else list(self.wrong) or [self.r.choice(self.c.members[:self.c.founders])]:
            seconds = self.r.choice([-86400, -30, -3, 3, 30, 86400, 86400 * 365])
            self.wrong.add(node); self.c.set_clock(node, seconds)
            self.done("wrong-clocks" if most else "wrong-clock", self.j.now(), "node %d by %+d s" % (node, seconds))

    def overload(self):
        r = random.Random("%s/overload" % self.seed)
        while self.rate and not self.over.wait(r.uniform(12, 26)):
            while self.calm and not self.over.wait(0.2): pass
            began, cores, rate = self.j.now(), self.c.cores[:r.choice([2, 3, 3, 4])], int(self.rate * 2 ** r.uniform(-1, 1))
            self.shared[FLOOD], length = rate, r.uniform(10, 20) * self.long
            self.c.pin(cores)
            while self.j.now() < began + (6 if self.calm else length) and not self.over.wait(0.2): pass
            self.shared[FLOOD] = 0
            self.c.pin(self.c.cores)
            self.done("overload", began, "%d requests a second, nodes on %d cores" % (rate, len(cores)))
            self.j.note(marks={k: self.c.report(k).get("marks") for k in list(self.c.members)})  # for a reader; the judge ignores it

    def healed(self):
        """The precondition of damage to a disk. A cluster that does not get there, even with no load, breaks a promise."""
        self.calm = True
        if not (good := self.c.well(30)):
            self.shared[PAUSE] = 1
            good = self.j.expect(34, self.c.well(120), "with no fault and no load, all is up and healthy within 120 s", self.c.ills())
        self.shared[PAUSE] = self.calm = False
        if not good: self.over.set()
        return good

    def strike(self, kind):
        c, r = self.c, self.r
        c.look_for_deaths()
        if kind in self.SLOW + self.RARE and kind != "kill-all" and not self.healed(): return
        shard, began, span = r.choice(c.last["shards"]), self.j.now(), r.choice([0.3, 1, 2, 3, 6])
        if kind in ("pause", "cut-off", "halves") and r.random() < 0.2: span = 22  # longer than a repair, a short retention time, or the memory of a vote
        nodes = [k for k in c.members if k not in c.leaving]
        victim = shard["leader"] if shard["leader"] in nodes and r.random() < 0.8 else r.choice(nodes)
        rest = r.sample([k for k in nodes if k != victim], len(nodes) - 1)
        both = lambda some, others: [l for a in some for b in others for l in ((a, b), (b, a))]
        cuts = {"cut-off": both([victim], rest), "cut-incoming": [(k, victim) for k in rest], "cut-outgoing": [(victim, k) for k in rest],
                "cut-link": both([victim], rest[:2]), "halves": both([victim] + rest[:2], rest[2:]), "lossy": both([victim] + rest[:1], rest[1:])}
        detail = "node %d" % victim
        if kind in cuts:
            alone = kind == "cut-off" and set(c.processes) <= set(nodes) and ask(victim, "PING") == "+PONG"  # it has started, and no node that joins or leaves is its peer
            c.cut(cuts[kind], 20 if kind == "lossy" else 100); since = self.j.now(); time.sleep(span + 1)
            if alone and set(c.processes) <= set(nodes): self.j.note(isolated=victim, since=since)
            dropped = c.mend()
            if not dropped: return
            detail += ", %d packets" % dropped
        elif kind == "storm":
            for n in range(10):
                c.cut([(a, b) for a in nodes for b in nodes if a != b and r.random() < 0.2] or cuts["cut-link"])
                paused = r.sample(nodes, r.choice([0, 0, 1, 2]))
                c.signal(paused, True); time.sleep(r.uniform(0.1, 1))
                if n == 3: c.kill(victim); c.start(victim)
                c.signal(paused, False); c.mend()
        elif kind == "resets":  # connections between nodes break again and again, with messages in flight
            c.cut(both([victim] + rest[:1], rest[1:]), r.choice([1, 3, 10]), "meta l4proto tcp reject with tcp reset"); time.sleep(span + 2)
            if not (dropped := c.mend()): return
            detail += ", %d packets" % dropped
        elif kind == "crash-loop":
            for _ in range(3): c.kill(victim); c.start(victim); time.sleep(r.uniform(1, 5))
            c.listens([victim])
        elif kind == "kill-in-change":  # some of a shard's nodes, old or new, restart while it is being split or moved
            if not self.placing.acquire(timeout=10): return
            try:
                to, (low, high) = r.sample([k for k in nodes if k not in c.plain], 3), shard["slots"][-1]
                words = r.choice([("split", shard["id"], "--at", (low + high + 1) // 2), ("move", shard["id"], "--to", ",".join(map(str, to)))])
                logs = {k: os.path.getsize(c.data(k) + ".log") for k in nodes}
                change = threading.Thread(target=self.change, args=words); change.start()
                while change.is_alive() and not any(re.search("(?i)split|mov", c.log(k, at)) for k, at in logs.items()): time.sleep(0.01)
                time.sleep(r.random() ** 2)
                victims = r.sample(sorted(set(shard["replicas"] + to[:1]) & set(nodes)), r.randint(1, 2))
                c.kill(*victims); c.start(*victims); c.listens(victims); change.join()
                detail = "nodes %s, in %s" % (victims, " ".join(map(str, words)))
            finally: self.placing.release()
        elif kind.startswith("sigterm"):
            if kind == "sigterm-cut-off": c.cut(cuts["cut-off"]); time.sleep(r.uniform(0, 1.5))
            victims = c.terminate(*[victim] + rest[:len(rest) if kind == "sigterm-all" else kind == "sigterm-two"])
            c.mend(); time.sleep(span / 2); c.start(*victims); c.listens(victims)
            if not victims: return
            detail = "nodes %s" % victims
        elif kind.startswith("witness"):
            if not self.j.expect(82, c.witnesses.answer(c.witnesses.names, "/ready", 60), "every witness is ready a minute after its last fault"): return
            began, detail = self.j.now(), self.strike_witnesses(kind[8:], victim)
            if not detail: return
        elif kind.startswith("kill"):
            victims = {"kill": [victim], "kill-two": [victim, rest[0]], "kill-all": nodes}[kind]
            c.kill(*victims); time.sleep(span / 2); c.start(*victims)
            if kind != "kill" or r.random() < 0.6: c.listens(victims)
            detail = "nodes %s" % victims
        elif kind in ("pause", "pause-all", "stutter"):
            for _ in range(12 if kind == "stutter" else 1):
                victims = nodes if kind == "pause-all" else [victim]
                c.signal(victims, True); time.sleep(r.uniform(0.05, 0.4) if kind == "stutter" else span); c.signal(victims, False); time.sleep(r.uniform(0.02, 0.2))
        elif kind in ("old-disk", "empty-disk"):
            # The victim and the leader alone have the latest writes; the leader is then away while the victim meets the replica that lags.
            if shard["leader"] is None or not set(shard["replicas"]) <= set(nodes): return
            victim, lagging = r.sample([k for k in shard["replicas"] if k != shard["leader"]], 2)
            if kind == "old-disk": c.copy(victim); time.sleep(2)
            c.cut(both([lagging], [k for k in nodes if k != lagging])); time.sleep(2.5)
            c.signal([shard["leader"]], True); c.kill(victim); c.replace_disk(victim, kind == "old-disk")
            if r.random() < 0.5 and os.path.exists(c.data(victim) + "/was-busy"): os.remove(c.data(victim) + "/was-busy")
            dead = r.choice([[], [], [shard["leader"]], nodes])
            c.kill(*dead); c.mend(); c.start(victim, *set(dead) - {shard["leader"]}); c.listens([victim], 12); time.sleep(3)
            c.signal([shard["leader"]], False); c.start(*dead); c.listens(dead)
            detail = "node %d of shard %d, while %d lags and %d is %s" % (victim, shard["id"], lagging, shard["leader"], "killed with %s" % dead if dead else "paused")
        elif kind == "flipped-byte":
            c.kill(victim)
            files = [f for f in glob.glob(c.data(victim) + r.choice(["/log/*", "/table/*.sst"])) if os.path.getsize(f) > 4096]
            if files:
                with open(name := r.choice(sorted(files)), "r+b") as f:
                    used = len(f.read().rstrip(b"\0"))
                    f.seek(at := r.randrange(max(1, used))); byte = f.read(1)[0]
                    f.seek(at); f.write(bytes([byte ^ 1 << r.randrange(8)]))
                detail += ", %s at %d" % (os.path.relpath(name, c.data(victim)), at)
            c.start(victim); c.listens([victim]); self.healed()
            self.j.note(died=victim, since=began)  # a node that finds damage starts again within its process
            if not files: return
        elif kind == "one-disk-of-each-shard":
            with self.placing:
                if not self.healed(): return
                groups, victims = [set(x["replicas"]) for x in c.last["shards"]] + [set(c.last["directory_replicas"])], []
                for node in [victim] + rest:
                    if node in c.members and not any(node in g and g & set(victims) for g in groups): victims.append(node)
                c.kill(*victims)
                for node in victims: c.replace_disk(node, False)
                c.start(*victims); c.listens(victims)
                detail = "nodes %s" % victims
        elif kind == "dead-node":
            with self.placing:
                c.kill(victim); time.sleep(REPAIR_AFTER + 3)
                holds = lambda: (s := c.status()) is None or any(victim in x["replicas"] for x in s["shards"]) or victim in s["directory_replicas"]
                until = time.monotonic() + 150
                while (still := holds()) and time.monotonic() < until: self.shared[PAUSE] = time.monotonic() > until - 100; time.sleep(2)
                self.shared[PAUSE] = 0
                self.j.expect(40, not still, "a dead node's replicas are made elsewhere", c.ills())
                c.start(victim); c.listens([victim])
        elif kind == "former-replicas":
            with self.placing:
                if not self.healed(): return
                three = r.choice(c.last["shards"])["replicas"]
                c.copy(*three)
                self.calm = True
                drains = [threading.Thread(target=c.admin, args=("drain", k, "--timeout", "90s")) for k in three]
                for t in drains: t.start()
                for t in drains: t.join()
                gone = self.healed() and not set(three) & {k for x in c.last["shards"] for k in x["replicas"]} and not set(three) & set(c.last["directory_replicas"])
                if gone:
                    c.kill(*three)
                    for k in three:
                        c.replace_disk(k, True)
                        if os.path.exists(c.data(k) + "/was-busy"): os.remove(c.data(k) + "/was-busy")
                    alone = r.random() < 0.6
                    if alone: c.cut(both(three, [k for k in c.members if k not in three]))
                    c.start(*three); c.listens(three, 30); time.sleep(6); c.mend()
                    detail = "nodes %s%s" % (three, ", cut off from the rest" * alone)
                undoing = [threading.Thread(target=self.change, args=("drain", k, "--undo")) for k in three]
                for t in undoing: t.start()
                for t in undoing: t.join()
                if not gone: return
        else: raise RuntimeError("no such fault: " + kind)
        self.done(kind, began, detail)

    def strike_witnesses(self, kind, victim):
        """One is out for longer than a lease, and the judge demands commits at the end of that. Or a node, or every node, is left without a majority, and must stop answering."""
        c, w = self.c, self.c.witnesses
        one, two, _ = self.r.sample(w.names, 3)
        links = lambda nodes, names: [link for k in nodes for name in names for link in ((k, name), (name, k))]
        everyone = list(range(c.next + 1))  # one may join meanwhile
        if kind in ("two-out", "unreached"):
            how = "cut" if kind == "unreached" else self.r.choice(["kill", "pause", "cut"])
            nodes = [victim] if kind == "unreached" else everyone
            c.cut(links(nodes, [one, two])) if how == "cut" else w.kill(one, two) if how == "kill" else w.signal([one, two], True)
            since = self.j.now() + LEASE + 0.1  # a signal takes a moment
            time.sleep(LEASE + 5)
            self.j.note(leaseless=nodes, since=since)
            if how == "cut" and not c.mend(): return None
            w.start(one, two); w.signal([one, two], False)
            self.j.expect(237, any(c.listens([victim]) or ask(victim, "PING") == "+PONG" for _ in range(2)) or victim not in c.members, "a node serves again once it reaches two witnesses", victim)
            return "%s and %s, by %s%s" % (one, two, how, " from node %d" % victim * (kind == "unreached"))
        c.cut(links(everyone, [one])) if kind == "cut" else w.signal([one], True) if kind in ("pause", "away") else w.kill(one)
        since = self.j.now()
        if kind == "away": time.sleep(2); c.kill(victim); c.start(victim); c.listens([victim])
        if kind == "replace": shutil.rmtree(w.data(one)); w.replace(one)
        time.sleep(max(4, since + LEASE + 4 - self.j.now()))
        self.j.note(served_without=one)
        if kind == "cut" and not c.mend(): return None
        if kind != "replace": w.start(one); w.signal([one], False)
        return one + ", and node %d restarted meanwhile" % victim * (kind == "away")

    def change(self, *args):
        """Asks until it is done or refused, as the documents allow. Gives the outcome if it is done."""
        for _ in range(6):
            code, outcome = self.c.admin(*args, "--timeout", "30s")
            self.j.note(verb=list(args), code=code, outcome=outcome)
            if "result" in outcome:
                self.j.expect(58, code == {"done": 0, "refused": 2, "unavailable": 1, "rolled_back": 1, "pending": 3}.get(outcome["result"]), "the exit code fits the result", (args, code, outcome))
            if code == 0: return outcome
            if outcome.get("result") == "refused": return None
            time.sleep(1)

    def placement(self):
        c, r, plan = self.c, random.Random("%s/placement" % self.seed), []
        while not self.over.wait(r.uniform(4, 10)):
            plan = plan or ["remove", "move", "drain", "split", "join", "move", "split"]
            with self.placing:
                kind, began, s = plan.pop(), self.j.now(), c.last
                shard, holders, result = r.choice(s["shards"]), [k for k in c.members if k not in c.plain], None
                if self.over.is_set(): break
                if kind == "split":
                    low, high = shard["slots"][-1]
                    at = r.randint(low + (high - low) // 4 + 1, high - (high - low) // 4)
                    if result := self.change("split", shard["id"], "--at", at):
                        again = self.change("split", shard["id"], "--at", at)
                        if again: self.j.expect(38, again.get("child") == result.get("child"), "a split that is asked for twice is made once", (result, again))
                elif kind == "move":
                    which, to = "directory" if r.random() < 0.25 else shard["id"], ",".join(map(str, r.sample(holders, 3)))
                    result = self.change("move", which, "--to", to) and "%s to %s" % (which, to)
                elif kind == "drain":
                    node = r.choice(holders)
                    result = self.change("drain", node) and "node %d" % node
                    self.change("drain", node, "--undo")
                elif kind == "join": result = self.join(r)
                elif len(holders) > c.founders or c.plain & set(c.members):
                    node = r.choice(list(c.plain & set(c.members)) or holders)
                    if node in c.plain or self.change("drain", node): result = self.remove(node)
                if result: self.done(kind, began, json.dumps(result) if isinstance(result, dict) else result)
                if s := c.status():
                    slots = sorted(span for x in s["shards"] for span in x["slots"])
                    self.j.expect(37, [a for a, _ in slots] + [16384] == [0] + [b + 1 for _, b in slots], "status gives each slot one owner", slots)

    def join(self, r):
        c, node = self.c, self.c.next
        c.next += 1
        if r.random() < 0.25: c.plain.add(node)
        c.leaving.add(node); c.members.append(node)  # until it has joined it may give up, since the member that it asks may be struck
        until = time.monotonic() + 240
        while ask(node, "PING") != "+PONG" and time.monotonic() < until: c.start(node); time.sleep(1)
        c.leaving.discard(node)
        return self.j.expect(39, ask(node, "PING", timeout=20) == "+PONG" or node in c.paused, "a new node joins") and "node %d%s" % (node, ", with no shards" * (node in c.plain))

    def remove(self, node):
        c, began = self.c, self.j.now()
        c.leaving.add(node)
        while not self.change("remove", node):
            if self.j.now() > began + 200: raise RuntimeError("node %d could not be removed" % node)
        c.members.remove(node); self.shared[NODES + node] = 0
        try:
            if p := c.processes.get(node): self.j.expect(41, (code := p.wait(90)) in (0, -9), "a removed node exits with 0", code)
        except subprocess.TimeoutExpired: self.j.expect(41, False, "a removed node exits with 0", "it still runs after 90 s")
        c.kill(node); self.j.note(died=node, since=began)
        return "node %d" % node
