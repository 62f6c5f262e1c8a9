"""A cluster of real processes in namespaces of its own, with slow disks and links, and an open-loop
ledger client. Importing this enters the namespaces, so it needs root, and cc."""

import atexit
import binascii
import collections
import glob
import itertools
import json
import mmap
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
PROJECT = os.path.abspath(os.environ.get("PROJECT", HERE + "/../.."))
T0 = time.monotonic()
if not os.environ.get("RIG_INSIDE"):
    os.environ["RIG_INSIDE"] = "1"
    os.execvp(
        "unshare",
        [
            "unshare",
            "-nmpf",
            "--kill-child",
            "--mount-proc",
            "bash",
            "-c",
            '"$@"; exit $?',
            "-",
            sys.executable,
            "-u",
        ]
        + sys.argv,
    )


def sh(line):
    subprocess.run(line, shell=True, check=True)


sh("ip link set lo up")
WORK = tempfile.mkdtemp(prefix="rig", dir=os.environ.get("WORK"))
CORES = sorted(os.sched_getaffinity(0))
now, sleep = time.monotonic, time.sleep
atexit.register(shutil.rmtree, WORK, True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
sh(f"cc -O2 {HERE}/load.c -o {WORK}/load -lm")
sh(f"cc -O2 {HERE}/wire.c -o {WORK}/wire")
sh(f"cc -O2 -shared -fPIC {HERE}/slow.c -o {WORK}/slow.so -ldl")
sh(f"head -c 32 /dev/urandom > {WORK}/secret")
os.environ.update(PIECEWISE_SECRET_FILE=WORK + "/secret", XDG_STATE_HOME=WORK + "/state")
WITNESSES = ["127.0.70.%d:7950" % (k + 1) for k in range(3)]
QUICK = "-XX:TieredStopAtLevel=1"  # as `up` does when nodes outnumber cores


def say(*words):
    print("%6.1f" % (now() - T0), *words, flush=True)


def verdict(bugs):
    print("BUG: " + "; ".join(bugs) if bugs else "No fault showed")
    sys.exit(1 if bugs else 0)


def verb(*args, timeout=300, options=QUICK + " -XX:+UseSerialGC -Xmx256m"):
    return subprocess.run(
        ["nice", "-n", "10", PROJECT + "/piecewise", *map(str, args)],
        capture_output=True,
        text=True,
        timeout=timeout,
        stdin=subprocess.DEVNULL,
        env={**os.environ, "PIECEWISE_JAVA_OPTIONS": options},
    )


def ask(node, *words, timeout=3):
    try:
        with (
            socket.create_connection(("127.0.0.1", 7400 + node), timeout) as s,
            s.makefile("rb") as f,
        ):
            s.sendall(
                b"*%d\r\n" % len(words)
                + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in (str(w).encode() for w in words))
            )
            line = f.readline().strip()
            return (
                f.read(int(line[1:])) if line[:1] == b"$" and line != b"$-1" else line
            ).decode() or "!lost"
    except OSError:
        return "!lost"


def slot_of(key):
    return binascii.crc_hqx(key.encode(), 0) % 16384


def knobs(path, size):
    """A shared file, by which slow.c or wire.c is told what to do."""
    with open(path, "wb+") as f:
        f.write(bytes(size))
        f.flush()
        return mmap.mmap(f.fileno(), size)


class Cluster:
    def __init__(
        self,
        nodes,
        shards,
        accounts=200000,
        zones=0,
        java="-Xms768m -Xmx768m " + QUICK,
        cores=None,
        wire=False,
        prefix=None,
        load=None,
        **tuning,
    ):
        self.n = nodes
        self.accounts = accounts
        self.java = java
        self.cores = cores
        self.prefix = prefix
        self.p, self.witnesses = {}, {}  # the running processes, by id
        self.dir = tempfile.mkdtemp(dir=WORK)
        self.slow = [knobs("%s/knobs-%d" % (self.dir, k), 64) for k in range(nodes)]
        self.slow_witnesses = knobs(self.dir + "/knobs-witnesses", 64)
        atexit.register(self.close)
        if wire:
            self.links = knobs(self.dir + "/links", 4096)
            sh("ip tuntap add tun0 mode tun && ip link set tun0 up mtu 9000 txqueuelen 5000")
            for device in "all", "tun0":
                for name, value in ("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0):
                    sh(f"echo {value} > /proc/sys/net/ipv4/conf/{device}/{name}")
            sh("ip rule add pref 20 lookup local && ip rule del pref 0")
            sh("ip rule add pref 10 iif lo from 127.0.1.0/24 to 127.0.1.0/24 lookup 100")
            sh("ip route add default dev tun0 table 100")
            self.wire = subprocess.Popen(["nice", "-n", "-10", WORK + "/wire", self.dir + "/links"])
        self.description = {
            "name": "stress",
            "shards": shards,
            "witnesses": WITNESSES,
            "tuning": tuning,
            "nodes": [
                {
                    "client": "127.0.0.1:%d" % (7400 + k),
                    "peer": "127.0.1.%d:7900" % (k + 1),
                    "http": "127.0.0.80:%d" % (7400 + k),
                    **({"zone": "z%d" % (k % zones)} if zones else {}),
                }
                for k in range(nodes)
            ],
        }
        for attempt in 0, 1:  # the first try tells the name that the loaded keys need
            json.dump(self.description, open(self.dir + "/cluster.json", "w"))
            founding = [
                subprocess.Popen(
                    self.command(k) + ["--found"] + (load or ["--load-ledger", str(accounts)]),
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                    text=True,
                    env={
                        **os.environ,
                        "PIECEWISE_JAVA_OPTIONS": "-Xms256m -Xmx1g " + QUICK * (accounts < 3e6),
                    },
                )
                for k in range(nodes if attempt else 1)
            ]
            out = "".join(p.communicate()[0] for p in founding)
            if not attempt:
                names = re.findall(r"stress[-+.@#/:\w]*\w", out.replace(self.dir, ""))
                self.description["name"] = max(names, key=len, default="stress")
                shutil.rmtree(self.data(0), True)
        if any(p.returncode for p in founding):
            raise RuntimeError(out)
        say("founded %d nodes, %d shards, %d accounts" % (nodes, shards, accounts))
        self.start_witness(*range(len(WITNESSES)))
        self.start(*range(nodes))
        if self.well(180) is None:
            raise RuntimeError("not healthy: " + self.log(0)[-999:])
        self.founded = self.last["shards"]
        say("healthy")

    def data(self, k):
        return "%s/node-%d" % (self.dir, k)

    def log(self, k):
        return open(self.dir + "/log-%d" % k, errors="replace").read()

    def command(self, k):
        return [
            PROJECT + "/piecewise",
            "node",
            "--data",
            self.data(k),
            "--config",
            self.dir + "/cluster.json",
            "--id",
            str(k),
        ]

    def start(self, *nodes):
        for k in nodes:
            with open(self.dir + "/log-%d" % k, "a") as log:
                self.p[k] = subprocess.Popen(
                    (self.prefix(k) if self.prefix else [])
                    + ["taskset", "-c", ",".join(map(str, self.cores(k) if self.cores else CORES))]
                    + self.command(k),
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env={
                        **os.environ,
                        "PIECEWISE_JAVA_OPTIONS": self.java,
                        "LD_PRELOAD": WORK + "/slow.so",
                        "SLOW_FILE": "%s/knobs-%d" % (self.dir, k),
                    },
                )

    def start_witness(self, *witnesses):
        for k in witnesses:
            with open(self.dir + "/log-w%d" % k, "a") as log:
                self.witnesses[k] = subprocess.Popen(
                    [
                        PROJECT + "/piecewise",
                        "witness",
                        "run",
                        "--data",
                        "%s/witness-%d" % (self.dir, k),
                        "--listen",
                        WITNESSES[k],
                    ],
                    stdout=log,
                    stderr=log,
                    env={
                        **os.environ,
                        "PIECEWISE_JAVA_OPTIONS": QUICK + " -Xmx128m",
                        "LD_PRELOAD": WORK + "/slow.so",
                        "SLOW_FILE": self.dir + "/knobs-witnesses",
                    },
                )

    def kill_witness(self, *witnesses):
        for k in witnesses:
            process = self.witnesses.pop(k)
            process.kill()
            process.wait()

    def kill(self, *nodes, how=9):
        victims = [self.p.pop(k) for k in nodes if k in self.p]
        for p in victims:
            p.send_signal(how)
        return [p.wait() for p in victims]

    def pause(self, k, stop=True):
        self.p[k].send_signal(signal.SIGSTOP if stop else signal.SIGCONT)

    def disk(self, k, sync=0, read=0, stall=0, every=0):
        """In ms: added to each sync and each read of a table, and how long and often syncs
        stall."""
        struct.pack_into(
            "4q", self.slow[k], 0, *(int(ms * 1e3) for ms in (sync, read, stall, every))
        )

    def clock(self, k, seconds):
        struct.pack_into("q", self.slow[k], 32, seconds)

    def witness_disks(self, sync):
        """Adds so many ms to each sync of every witness."""
        struct.pack_into("q", self.slow_witnesses, 0, int(sync * 1e3))

    def link(self, some, others, ms=0, jitter=0, loss=0, mbit=0, both=True):
        """One-way delay in ms, and loss in percent."""
        for a, b in [
            x for a in some for b in others if a != b for x in [(a, b), (b, a)][: 1 + both]
        ]:
            struct.pack_into(
                "4i",
                self.links,
                (a * 16 + b) * 16,
                int(ms * 1e3),
                int(jitter * 1e3),
                int(loss * 100),
                int(mbit * 1e3),
            )

    def report(self, k):
        try:
            return json.loads(ask(k, "PIECEWISE", "NODE", timeout=1))
        except ValueError:
            return {}

    def marks(self):
        return sum(
            (collections.Counter(self.report(k).get("marks", {})) for k in self.p),
            collections.Counter(),
        )

    def admin(self, *args):
        return verb(
            *args,
            "--connect",
            "127.0.0.1:%d" % (7400 + next((k for k in self.p if self.report(k)), 0)),
            "--json",
        )

    def status(self):
        self.last = json.loads(self.admin("status").stdout or "{}")
        return self.last

    def brief(self):
        s = self.status()
        if "shards" not in s:
            return str(s)
        return "nodes %s; shards %s; leads %s; %s" % (
            " ".join(
                n["state"] + ("/slow-" + n["slow"] if n.get("slow") else "") for n in s["nodes"]
            ),
            dict(collections.Counter(x["state"] for x in s["shards"])),
            dict(
                sorted(
                    collections.Counter(
                        x["leader"] for x in s["shards"] if x["leader"] is not None
                    ).items()
                )
            ),
            next(
                (
                    x["diagnosis"]["reason"] + " " + x["diagnosis"]["cure"]
                    for x in s["shards"]
                    if x["state"] == "unavailable"
                ),
                "",
            ),
        )

    def well(self, limit, cheaply=False):
        """Seconds until every running node is up and every shard healthy, or None. Cheaply is by
        the nodes' reports alone, since `status` takes seconds of CPU."""
        began = now()
        while now() < began + limit:
            if all(
                (r := self.report(k))
                and r.get("verified", True)
                and all(x.get("state", "CAUGHT_UP") == "CAUGHT_UP" for x in r.get("replicas", []))
                for k in self.p
            ):
                if cheaply:
                    return now() - began
                asked, s = now(), self.status()
                if (
                    "shards" in s
                    and all(n["state"] == "up" for n in s["nodes"] if n["id"] in self.p)
                    and all(x["state"] == "healthy" for x in s["shards"])
                ):
                    return asked - began
                sleep(1)
            sleep(0.5)

    def hottest_leader(self):
        slot = slot_of("acct:%011d" % (12345 % self.accounts))
        shard = next(x["id"] for x in self.founded if any(a <= slot <= b for a, b in x["slots"]))
        while not (
            found := [
                k
                for k in self.p
                if any(
                    x["shard"] == shard and x["serving"] for x in self.report(k).get("replicas", [])
                )
            ]
        ):
            sleep(0.1)
        return found[0]

    def threads(self):
        """Hundredths of a second of CPU, by node and kind of thread."""
        used = {}
        for k, p in self.p.items():
            for path in glob.glob("/proc/%d/task/*/stat" % p.pid):
                try:
                    name, rest = open(path).read().split("(", 1)[1].rsplit(")", 1)
                except (OSError, IndexError):
                    continue
                used[path] = (
                    k,
                    re.match(r"[A-Za-z]+[12]?", name + "x")[0],
                    sum(map(int, rest.split()[11:13])),
                )
        return used

    def close(self):
        for k, p in self.p.items():
            if p.poll() is not None:
                say("node %d had exited with %d: %s" % (k, p.returncode, self.log(k)[-400:]))
        self.kill(*list(self.p))
        self.kill_witness(*list(self.witnesses))
        if keep := os.environ.get("KEEP_LOGS"):
            os.makedirs(keep, exist_ok=True)
            for f in glob.glob(self.dir + "/log-*"):
                shutil.copy(f, keep)
        shutil.rmtree(self.dir, True)


class Load:
    """By default a request is sent again to another node after 1 s of silence, backs off from 20 ms
    after a refusal, and is given up after 10 s."""

    def __init__(
        self, c, rate, zipf=0.99, resend=1000, patience=10000, backoff=20, links=4, via=None
    ):
        self.p = subprocess.Popen(
            [
                "nice",
                "-n",
                "-5",
                WORK + "/load",
                *map(
                    str,
                    (
                        c.n,
                        c.accounts,
                        zipf,
                        resend,
                        patience,
                        backoff,
                        links,
                        sum(1 << k for k in via) if via else -1,
                    ),
                ),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        if self.p.stdout.readline() != "ready\n":
            raise RuntimeError("the client could not read the balances")
        self.c, self.phases, self.result, self.used = c, [], {}, {}
        self.rate(rate)

    def rate(self, rate):
        self.p.stdin.write("rate %d\n" % rate)
        self.p.stdin.flush()

    def phase(self, name, seconds=0, rate=None):
        if rate is not None:
            self.rate(rate)
        before, self.used, kinds = (
            self.used,
            self.c.threads(),
            collections.defaultdict(collections.Counter),
        )
        for path, (k, kind, used) in self.used.items():
            kinds[k][kind] += used - before.get(path, (0, 0, 0))[2]
        if self.phases and os.environ.get("THREADS"):
            say(
                "   percent of a core:",
                "; ".join(
                    "node %d: %s"
                    % (
                        k,
                        " ".join(
                            "%s %d" % (n, u / (now() - self.phases[-1][1]))
                            for n, u in kinds[k].most_common(5)
                        ),
                    )
                    for k in sorted(kinds)
                ),
            )
        self.phases.append(
            (
                name,
                now(),
                steal()
                + (sum(map(int, open("/proc/%d/stat" % self.p.pid).read().split()[13:15])),),
            )
        )
        say(name, time.strftime("(%H:%M:%S)"))
        sleep(seconds)

    def ramp(self, rate, seconds):
        self.phase("warm-up")
        for k in range(seconds):
            self.rate(rate * min(1, (k + 1) / seconds * 1.3))
            sleep(1)

    def end(self):
        """Prints a row for each phase. An outage is the time in which under half of the requests
        that began were answered within a second. A wait of 99999 means given up. The last three
        columns are percent of the cores' time."""
        self.phase("end")
        doc = json.loads(self.p.communicate("stop\n")[0])
        self.audit, ticks = doc["audit"], doc["ticks"]

        def row(part):
            began, done, reads, late, refused, doubt, resent, failed, expired = (
                sum(x[k] for x in part) for k in range(9)
            )
            bins, seconds = [sum(x[10][b] for x in part) for b in range(64)], max(len(part), 1) / 10

            def at(share):
                rank = share * (sum(bins) + failed)
                reached = (b for b, count in enumerate(itertools.accumulate(bins)) if count >= rank)
                return next((round(2 ** (b / 4)) for b in reached), 99999)

            return dict(
                s=seconds,
                offered=round(began * 0.8 / seconds),
                done=round(done / seconds),
                p50=at(0.5),
                p99=at(0.99),
                worst=max([x[9] for x in part] + [0]),
                failed=round(100 * failed / max(began, 1), 2),
                over1s=round(100 - 100 * sum(bins[:41]) / max(began, 1), 2),
                outage=sum(sum(x[10][:41]) < x[0] / 2 for x in part) / 10,
                refused=refused,
                doubt=doubt,
                resent=resent,
                late=late,
                expired=expired,
            )

        columns = list(row([])) + ["busy", "stolen", "client"]
        print("%-34s" % "phase" + "".join(" %7s" % k for k in columns))
        for (name, a, x), (_, b, y) in zip(self.phases, self.phases[1:]):
            part = ticks[int((a - doc["zero"]) * 10) : int((b - doc["zero"]) * 10)]
            r = self.result[name] = {
                **row(part),
                "busy": round(100 - 100 * (y[0] - x[0]) / max(1, y[1] - x[1])),
                "stolen": round(100 * (y[2] - x[2]) / max(1, y[1] - x[1])),
                "client": round(100 * (y[3] - x[3]) / max(1, y[1] - x[1])),
                "each": [row(part[k : k + 10]) for k in range(0, len(part), 10)],
            }
            print("%-34s" % name[:34] + "".join(" %7s" % r[k] for k in columns))
        for name, r in self.result.items():
            if name != "warm-up":
                print(
                    "  %s, each second, done/p99: %s"
                    % (name, " ".join("%d/%d" % (x["done"], x["p99"]) for x in r["each"]))
                )
        print(
            "%d requests; the audit of 3,000 balances: %s" % (doc["requests"], self.audit),
            flush=True,
        )
        return ["the audit failed"] * (self.audit == "FAILED")


def steal():
    """Idle, total and stolen time of the cores in use."""
    rows = [
        list(map(int, l.split()[1:9]))
        for l in open("/proc/stat")
        if l.split()[0] in ["cpu%d" % k for k in CORES]
    ]
    return sum(r[3] + r[4] for r in rows), sum(map(sum, rows)), sum(r[7] for r in rows)
