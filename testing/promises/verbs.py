"""The promises that need no load: the wire's limits, exit codes, the states of status, and the replay of a trace."""
import binascii, concurrent.futures, glob, json, os, shutil, signal, socket, subprocess, sys, time, urllib.request
import clients, cluster
from cluster import ask, verb

MIB = 1 << 20


def talk(node, data, count, timeout=30):
    """Sends raw bytes or commands on one connection, and gives so many replies, and then "!closed" if the node closes it."""
    if isinstance(data, list): data = b"".join(clients.encode([str(w) for w in words]) for words in data)
    replies, got, at = [], bytearray(), 0
    with socket.create_connection(("127.0.0.1", clients.PORT + node), timeout) as s:
        try:
            s.sendall(data)
            while len(replies) < count:
                try: reply, at = clients.parse(got, at); replies.append(reply)
                except IndexError:
                    if not (more := s.recv(MIB)): return replies + ["!closed"]
                    got += more
        except OSError as e: replies.append("!%s" % type(e).__name__)
    return replies


def wire(j):
    def case(promise, what, commands, *wanted):
        """Each wanted reply is a value, or the start of a text. The connection must still work afterwards."""
        for _ in range(5):
            got = talk(1, commands + [["PING"]], len(commands) + 1)
            if not any(str(r).startswith(("-REFUSED", "-TRYAGAIN", "-INDOUBT")) for r in got): break
        fits = lambda r, w: w is ... or (isinstance(r, str) and r.startswith(w) if isinstance(w, str) else r == w)
        j.expect(promise, len(got) == len(commands) + 1 and all(map(fits, got[::-1], ["+PONG", *wanted[::-1]])), what, [str(r)[:120] for r in got[-4:]])
    keys, big = ["k%d" % i for i in range(1001)], "<big:%d>" % MIB
    pairs = lambda names, value: [w for k in names for w in (k, value)]
    case(48, "a key of 1 KiB, and no more", [["SET", "k" * 1024, 1], ["SET", "k" * 1025, 1], ["GET", "k" * 1025]], "+OK", "-ERR", "-ERR")
    case(48, "an id of 1 KiB, and no more", [["TXN", "i" * 1024, "SET", "a", 1], ["TXN", "i" * 1025, "SET", "a", 1], ["TXN.STATUS", "i" * 1025]], "+COMMITTED", "-ERR", "-ERR")
    case(48, "a value of 1 MiB, and no more", [["SET", "big", big], ["SET", "big", big + "x"], ["APPEND", "big", "x"], ["TXN", "big", "SET", "big", big + "x"], ["GET", "big"]], "+OK", "-ERR", "-ERR", "-ERR", "$" + big)
    case(48, "1,000 keys in a command, and no more", [["MSET"] + pairs(keys[:1000], 1), ["MSET"] + pairs(keys, 2), ["MGET"] + keys, ["MGET"] + keys[:1000]], "+OK", "-ERR", "-ERR", ["$1"] * 1000)
    case(48, "1,000 keys in a TXN, and no more", [["TXN", "t%d" % n] + [w for k in keys[:n] for w in ("ADD", k, 0)] for n in (1000, 1001)], "+COMMITTED", "-ERR")
    case(48, "1,001 keys abort a MULTI", [["MULTI"]] + [["SET", k, 3] for k in keys] + [["EXEC"], ["GET", "k0"]], "-EXECABORT", "$1")
    case(48, "16,384 operations, and no more", [["TXN", "o%d" % n] + ["ADD", "ops", 1] * n for n in (16384, 16385)] + [["GET", "ops"]], "+COMMITTED", "-ERR", "$16384")
    large = ["b%d" % i for i in range(9)]
    case(48, "8 MiB in a request, and no more", [["MSET"] + pairs(large[:8], "<b:%d>" % (MIB - 2)), ["MSET"] + pairs(large, big), ["STRLEN", "b0"]], "+OK", "-ERR", MIB - 2)
    case(48, "8 MiB read, and no more", [["MGET"] + large[:8], ["MGET", "big"] + large[:8]], ["$<b:%d>" % (MIB - 2)] * 8, "-ERR")
    case(48, "1,000 watched keys, and no more", [["WATCH"] + keys[:1000], ["WATCH", keys[1000]], ["MULTI"], ["SET", "w", 1], ["EXEC"], ["GET", "w"]], "+OK", "-ERR", ..., ..., "-EXECABORT", None)
    case(48, "an UNTIL beyond the retention time is an error", [["TXN", "far", "UNTIL", int(time.time() * 1000) + 3700000, "SET", "far", 1], ["GET", "far"]], "-ERR", None)
    case(48, "10,000 pipelined requests are all answered", [["GET", k] for k in keys[:1000] * 10] + [["ECHO", "end"]], *["$1"] * 10000, "$end")
    j.expect(48, (got := talk(1, b"PING\r\nECHO " + b"x" * 70000, 3))[0] == "+PONG" and got[1].startswith("-ERR Protocol") and got[2][0] == "!", "an inline command over 64 KiB is a protocol error", str(got)[:200])
    j.expect(49, (got := talk(1, b"SET p 1\r\nGET p\r\n*1\r\n$x\r\nPING\r\n", 4))[:2] == ["+OK", "$1"] and got[2].startswith("-ERR Protocol") and got[3] == "!closed", "a protocol error closes after the earlier replies", got)
    with socket.create_connection(("127.0.0.1", clients.PORT + 1)) as deaf:
        deaf.sendall(clients.encode(["GET", "big"]) * 500); time.sleep(2)
        case(49, "a client that never reads holds up nobody else", [["SET", "big", 1], ["GET", "big"]], "+OK", "$1")
    case(50, "a bad expiry, one database, no password, no flush", [["SET", "e", 1, "EX", 0], ["SELECT", 0], ["SELECT", 1], ["AUTH", "x"], ["FLUSHALL"], ["GET", "k0"]], "-ERR", "+OK", "-ERR", "-ERR", "-", "$1")
    for words in (["TXN", "m", "SET", "m", 1], ["TXN.STATUS", "m"], ["SCAN", 0], ["KEYS", "*"], ["DBSIZE"], ["FLUSHALL"], ["FLUSHDB"], ["EXEC", "x"]):
        case(50, "%s aborts a MULTI" % " ".join(words[:1 + (words[0] == "EXEC")]), [["MULTI"], ["SET", "m", 1], words, ["EXEC"], ["GET", "m"]], "-EXECABORT", None)
    j.expect(50, "$piecewise" in (hello := ask(1, "HELLO", 2)) and "$7.0.0" in hello, "HELLO names piecewise 7.0.0", hello)
    case(16, "a failing command aborts its MULTI", [["SET", "n", "x"], ["MULTI"], ["SET", "m", 1], ["INCR", "n"], ["EXEC"], ["GET", "m"]], "-EXECABORT", None)
    case(31, "ids and keys do not collide", [["TXN", "same", "SET", "same", 1], ["GET", "same"], ["DEL", "same"], ["TXN.STATUS", "same"]], "+COMMITTED", "$1", 1, "+COMMITTED")
    case(27, "floors, overflow and non-integers decline", [["TXN", "d0", "SET", "f", 5, "ADDMIN", "f", -5, 0, "ADDMIN", "f", -1, 0], ["TXN", "d1", "SET", "f", 2 ** 63 - 1, "ADD", "f", 1], ["TXN", "d2", "ADD", "n", 1], ["GET", "f"]],
         "+DECLINED 2", "+DECLINED 1", "+DECLINED 0", None)
    now = int(time.time() * 1000)
    case(112, "a receipt of 1 KiB, in which an absent value counts as a byte", [["MSET", "r1", "x" * 1023, "r0", ""], ["TXN", "r1", "GET", "r1", "GET", "none"], ["TXN", "r2", "GET", "r1", "GET", "r0", "GET", "none", "SET", "r2", 1],
         ["TXN", "r3", "GET", "r1", "GET", "r1", "IFEXISTS", "none"], ["TXN", "r4", "IFEXISTS", "r0"], ["GET", "r2"]], ["+COMMITTED", "$" + "x" * 1023, None], "+DECLINED 2", "+DECLINED 2", "+COMMITTED", None)
    case(114, "UNTIL brings a date forward and never puts it off", [["TXN", "a@%d" % (now + 60000), "UNTIL", now - 9000, "SET", "late", 1], ["TXN", "b@%d" % (now - 9000), "UNTIL", now + 60000, "SET", "late", 1], ["GET", "late"]], "-EXPIRED", "-EXPIRED", None)
    case(114, "an empty id, or an UNTIL in seconds, is an error", [["TXN", "", "SET", "late", 1], ["TXN", "c", "UNTIL", now // 1000 + 60, "SET", "late", 1], ["GET", "late"]], "-ERR", "-ERR", None)
    case(116, "SUBSTR, SETRANGE and INCRBYFLOAT at their edges", [["SETRANGE", "sr", 5, ""], ["EXISTS", "sr"], ["SETRANGE", "sr", MIB, "x"], ["SETRANGE", "sr", MIB - 1, "x"], ["SUBSTR", "sr", -1, -1], ["INCRBYFLOAT", "fl", "0x10"],
         ["INCRBYFLOAT", "fl", "0.1"], ["INCRBYFLOAT", "fl", "0.2"], ["INCRBYFLOAT", "fl", "1e-17"]], 0, 0, "-ERR", MIB, "$x", "-ERR", "$0.1", "$0.3", "$0.30000000000000001")
    lines = sorted("line:{a}:%d" % i for i in range(150))
    got = talk(1, [["MSET"] + pairs(lines, 1), ["SCAN", 0, "MATCH", "line:{a}:*"]], 2)[1]
    j.expect(117, got[1] + ask(2, "SCAN", got[0][1:], "MATCH", "line:{a}:*")[1] == ["$" + k for k in lines] and len(got[1]) == 100, "a page has 100 keys, and its cursor is good on another node", str(got)[:200])
    case(129, "nobody changes the cluster without the secret", [["PIECEWISE", "SPLIT", 0], ["AUTH", "operator", "0" * 64]], "-NOPERM", "-WRONGPASS")


def http(node, path):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.80:%d%s" % (clients.PORT + node, path), timeout=10) as reply: return reply.status
    except urllib.error.HTTPError as e: return e.code


def operate(j, folder):
    d = folder + "/cluster"
    def run(*args): return verb(*args, "--dir", d, timeout=180)
    def exits(promise, code, *args):
        got = run(*args)
        j.expect(promise, got[0] == code, "%s exits with %d" % (" ".join(map(str, args)).replace(folder, ""), code), got)
        return json.loads(got[1]) if "--json" in args and got[1].strip() else {}
    def status(): return exits(61, 0, "status", "--json")
    def becomes(promise, what, good, limit=60):
        until = time.monotonic() + limit
        while not good(s := status()) and time.monotonic() < until: time.sleep(1)
        j.expect(promise, good(s), what, s)
        return s
    def insist(node, *words):
        for _ in range(30):
            if not clients.unsure(reply := ask(node, *words, timeout=15)): break
            time.sleep(0.5)
        return reply
    def strike(node, how): os.kill(int(open("%s/node-%d.pid" % (d, node)).read()), how)
    well = lambda s: all(n["state"] == "up" for n in s["nodes"]) and all(x["state"] == "healthy" for x in s["shards"])
    slot = lambda key: binascii.crc_hqx(key.encode(), 0) % 16384
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        names = "demo check replay view bugs plant up down start node status locate split move drain remove recover add bench audit conform witness resume backup restore export feed upgrade acl guard hotkeys".split()
        j.expect(59, not (bad := [n for n, got in zip(names, pool.map(lambda n: verb(n, "--help", options="-Xms128m -XX:TieredStopAtLevel=1"), names)) if got[0] != 0 or n not in got[1]]), "every verb has --help", bad)
        list(pool.map(lambda args: exits(60, 2, *args), [["nonsense"], ["status"], ["up", "--nonsense"], ["up", "--nodes", 0], ["up", "--shards", 0], ["up", "--port", 70000], ["start", 0]]))
    with socket.create_server(("127.0.0.1", clients.PORT + 1)): exits(60, 2, "up", "--nodes", 3)
    shutil.rmtree(d, ignore_errors=True)
    with open(folder + "/keys.txt", "w") as f: f.writelines("SET loaded%d %d\r\n" % (i, i) for i in range(500))
    loaded, values = ["MGET"] + ["loaded%d" % i for i in range(500)], ["$%d" % i for i in range(500)]
    exits(63, 0, "up", "--nodes", 5, "--shards", 5, "--repair-after", 600, "--load", folder + "/keys.txt")
    j.expect(63, (got := ask(4, *loaded, timeout=10)) == values, "every shard serves when up returns", str(got)[:200])
    s = becomes(61, "a new cluster is up and healthy", well)
    j.expect(64, {sum(k in x["replicas"] for x in s["shards"]) for k in range(5)} == {3}, "replicas are spread evenly", s["shards"])
    where = exits(63, 0, "locate", "j:{t81}", "--json")
    j.expect(63, where.get("slot") == slot("t81") and any(x["id"] == where["shard"] and x["slots"][0][0] <= slot("t81") <= x["slots"][0][1] for x in s["shards"]), "locate gives the slot and shard", where)
    wire(j)
    j.expect(138, (got := [http(1, path) for path in ("/", "/status.json", "/metrics", "/ready", "/health")]) == [200] * 5, "the HTTP address serves its five pages", got)
    exits(238, 0, "guard", "add", "ledger:*")
    writes = [["INCR", "ledger:a"], ["MSET", "free", 1, "ledger:a", 1], ["RENAME", "loaded0", "ledger:a"], ["DEL", "ledger:a"]]
    got = [ask(k, *words) for k in range(5) for words in writes]
    j.expect(238, all(str(reply).startswith("-NOPERM") for reply in got), "no node lets a plain write at a guarded key", got)
    j.expect(238, (got := insist(1, "TXN", "guarded", "ADD", "ledger:a", 1)) == "+COMMITTED", "a TXN writes a guarded key", got)
    to = folder + "/backup"
    cursor = exits(98, 0, "backup", "--to", to, "--json").get("cursor", "")
    exits(98, 2, "backup", "--to", to); exits(108, 2, "feed", "--after", cursor[:9] + "AB"[cursor[9:10] == "A"] + cursor[10:])
    with open(folder + "/wrong-secret", "wb") as f: f.write(os.urandom(32)); os.fchmod(f.fileno(), 0o600)
    for args in (["split", 0], ["feed"], ["guard", "add", "x"], ["backup", "--to", to + "2"]): exits(129, 2, *args, "--secret-file", folder + "/wrong-secret")
    j.expect(103, len((got := verb("export", "--from", to, "--match", "loaded*"))[1].splitlines()) == 500, "export prints the keys that match", got[2])
    with open(max(glob.glob(to + "/data/*"), key=os.path.getsize), "r+b") as f: f.seek(-1, 2); byte = f.read(1)[0]; f.seek(-1, 2); f.write(bytes([byte ^ 1]))
    j.expect(100, (got := verb("export", "--from", to))[:2] == (2, "") and (got := verb("restore", "--from", to, "--dir", folder + "/drill"))[0] == 2, "a damaged backup is refused with 2", str(got)[:400])
    shutil.rmtree(to)
    exits(60, 2, "start", 9)
    got = verb("node", "--config", d + "/cluster.json", "--id", 0, "--data", d + "/node-0", options="-Xms256m -Xmx256m", timeout=60)
    j.expect(60, got[0] == 2, "a second process on a folder in use exits with 2", got)
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        refusals = [["split", 99], ["split", 0, "--at", 16000], ["move", 99, "--to", "0,1,2"], ["move", 0, "--to", "0,1"], ["move", 0, "--to", "0,1,9"], ["move", 0, "--to", "0,1,1"], ["drain", 9], ["remove", 1]]
        list(pool.map(lambda args: exits(58, 2, *args), refusals))
    exits(54, 0, "recover", "--accept-data-loss")
    layout = lambda s: [(x["id"], x["slots"], sorted(x["replicas"])) for x in s["shards"]]
    j.expect(54, layout(after := status()) == layout(s) and insist(0, *loaded) == values, "refusals, and recover on a healthy cluster, change nothing", after)
    j.expect(58, (child := exits(58, 0, "split", 1, "--at", 5000, "--json")).get("child", 0) % 5 == 1 and child.get("at") == 5000, "a split names its child and slot", child)
    exits(58, 0, "move", 2, "--to", "2,3,4")
    key = next(k for k in loaded[1:] if s["shards"][2]["slots"][0][0] <= slot(k) <= s["shards"][2]["slots"][0][1])
    becomes(61, "all is well after a split and a move", well)
    strike(0, signal.SIGKILL); time.sleep(1)
    becomes(61, "a dead node is down with no pid, and its shards are degraded, with a reason", lambda s: (s["nodes"][0]["state"], s["nodes"][0]["pid"]) == ("down", None) and
            all(x["state"] == "degraded" and x["diagnosis"]["causes"].get("down") == [0] and x["diagnosis"]["cure"] for x in s["shards"] if 0 in x["replicas"]), 10)
    strike(1, signal.SIGSTOP); time.sleep(1)
    s = becomes(61, "a paused node is down, and shards with one replica left are unavailable", lambda s: s["nodes"][1]["state"] == "down" and s["directory_state"] == "unavailable" and
                all((x["state"], x["leader"]) == ("unavailable", None) for x in s["shards"] if {0, 1} <= set(x["replicas"])), 10)
    j.expect(29, (got := ask(3, "SET", next(k for k in map(str, range(99)) if slot(k) < 1000), 1, timeout=30)).startswith(("-REFUSED ", "-INDOUBT")), "a request to an unavailable shard gets an error", got)
    j.expect(120, len(got := ask(3, "NODES")) == 5, "NODES lists nodes that are down too", got)
    j.expect(42, (got := insist(3, "GETSET", key, key[6:])) == "$" + key[6:], "a shard serves while the directory is down", got)
    exits(58, 3, "split", 2, "--timeout", "2s")
    j.expect(54, (got := run("recover", "--accept-data-loss", "--timeout", "20s"))[0] == 2, "recover refuses while a node neither answers nor is named", got)
    strike(1, signal.SIGCONT); exits(63, 0, "start", 0)
    becomes(61, "all is well once the nodes are back", well)
    exits(58, 0, "drain", 4); exits(58, 0, "remove", 4); exits(58, 2, "move", 0, "--to", "0,1,4")
    exits(55, 0, "down")
    becomes(61, "status describes a stopped cluster", lambda s: all(n["state"] == "down" for n in s["nodes"]), 0)
    exits(60, 2, "up", "--retention", 5)
    exits(55, 0, "up")
    j.expect(52, (got := insist(2, *loaded)) == values, "loaded keys survive resharding and a restart", str(got)[:200])
    j.expect(41, [n["id"] for n in status()["nodes"]] == [0, 1, 2, 3] and ask(4, "PING") == "!lost", "a removed node is neither shown nor started")
    j.expect(120, len(got := ask(3, "NODES")) == 4, "NODES leaves a removed node out", got)
    becomes(61, "all is well after up", well)
    for node in range(4): strike(node, signal.SIGKILL)
    time.sleep(1)
    for path in glob.glob("/dev/shm/piecewise-*.run"): os.remove(path)  # as a reboot does; the run has a /dev/shm of its own
    for node in range(1, 4): run("start", node)
    time.sleep(15)
    j.expect(85, clients.unsure(got := ask(2, *loaded, timeout=10)), "after a reboot of all, the shards of a node that stays down wait", str(got)[:200])
    exits(85, 0, "resume")
    j.expect(85, (got := insist(2, *loaded)) == values, "resume ends the wait", str(got)[:200])
    exits(63, 0, "start", 0)
    becomes(61, "all is well after resume", well)
    for node in range(4): strike(node, signal.SIGKILL)
    os.kill(int(open(d + "/witness-0.pid").read()), signal.SIGKILL)
    time.sleep(1); shutil.rmtree(d + "/witness-0")
    run("start", "witness-0")
    for node in range(4): run("start", node)
    time.sleep(15)
    j.expect(85, clients.unsure(got := ask(2, "GET", "loaded1", timeout=10)), "with no witness, a restart of all waits", got)
    j.expect(82, [w["state"] for w in status().get("witnesses", [])] == ["empty"], "an erased witness is empty, and no node fills it", status())
    run("resume")
    j.expect(85, clients.unsure(got := ask(2, "GET", "loaded1", timeout=10)), "resume gives no lease", got)
    exits(85, 0, "witness", "reset", "witness-0", "--old-are-off")
    becomes(84, "the new witness is in use", lambda s: well(s) and [w["state"] for w in s["witnesses"]] == ["up"])
    j.expect(85, (got := insist(2, *loaded)) == values, "a reset ends the wait", str(got)[:200])
    j.expect(238, str(got := insist(3, "INCR", "ledger:a")).startswith("-NOPERM"), "a guard outlasts all that", got)


def replay(j, folder):
    honest = cluster.PROJECT
    try:
        cluster.plant("deposed-leader-answers-reads", folder)
        got = verb("check", "table.refines.leaders", "participant.refines-shard.stale-leader", "--all", "--time", "90s", "--no-diagnosis", "--json",
                   "--traces", folder + "/traces", "--verdicts", folder + "/verdicts", options="-Xmx3g", timeout=400)
        found = [c for c in json.loads(got[1])["checks"] if c["result"] == "violated"]
        if not found: raise RuntimeError("the checker did not find the planted bug")
        j.expect(59, got[0] == 1, "check exits with 1 on a violation", got[0])
        for c in found:
            first, second = (verb("replay", c["trace"], options="-Xmx1g") for _ in range(2))
            j.expect(5, first[0] == second[0] == 1 and first[1] == second[1], "a planted bug's trace replays, twice alike", (first, second))
    finally:
        cluster.PROJECT = honest
        shutil.rmtree(folder + "/planted", ignore_errors=True)


def run(folder):
    os.makedirs(folder)
    j, os.environ["PIECEWISE_NODE_OPTIONS"] = cluster.Journal(folder, time.monotonic()), "-Xms256m -Xmx768m -XX:TieredStopAtLevel=1"
    j.note(retention=3600, ended=1e9)
    j.say("verbs: limits, exit codes and states")
    try: operate(j, folder)
    finally:
        for path in glob.glob(folder + "/cluster/*.pid"):
            try:
                if folder in open("/proc/%d/cmdline" % (pid := int(open(path).read()))).read(): os.kill(pid, signal.SIGKILL)
            except (OSError, ValueError): pass
    j.say("verbs: a planted bug and its trace, and the scripts that once showed a broken promise")
    replay(j, folder)
    scripts = {path: subprocess.Popen([sys.executable, path], stdout=subprocess.PIPE, text=True, env={**os.environ, "PROMISES_INSIDE": "", "WORK": folder})
               for path in sorted(glob.glob(os.path.dirname(os.path.abspath(__file__)) + "/P*.py"))}
    results = [(os.path.basename(path), p.communicate()[0], p.returncode) for path, p in scripts.items()]
    for name, output, code in results:
        if code in (0, 1): j.expect(int(name[1:name.index("-")]), code == 0, name + " passes", output)
    if any(code not in (0, 1) for _, _, code in results): raise RuntimeError("a script could not tell: %s" % results)
