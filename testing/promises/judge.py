"""Judges the saved history of one cluster against the promises of LIST.md. It reads nothing else."""
import bisect, collections, copy, decimal, fnmatch, gc, glob, json, os, re
from clients import CONSTANTS, LARGE, OPENING, page as is_page

NEVER = float("inf")
READS = {"GET", "MGET", "EXISTS", "TYPE", "STRLEN", "GETRANGE"}
INTEGER, FLOAT, DATE = re.compile(r"(0|-?[1-9][0-9]*)$"), re.compile(r"[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?$"), re.compile(r"@(\d{13})$")
NOT_RUN = "-TRYAGAIN (a TXN got INDOUBT where its node had to refuse it, or said that it had)"
STOPPED = "-TRYAGAIN (no reply from a node that stopped on SIGTERM)"  # once its word is checked, every refusal begins with -TRYAGAIN here
EXACT = decimal.Context(prec=400)


class Verdicts:
    def __init__(self): self.counts, self.broken, self.examples, self.longest = collections.defaultdict(collections.Counter), collections.Counter(), collections.defaultdict(list), collections.Counter()

    def count(self, promise, what, n=1):
        if n: self.counts[promise][what] += n

    def bad(self, promises, what, *shown):
        for p in promises: self.broken[p] += 1
        examples = self.examples[promises, what]
        examples.append([show(x) for x in shown] if len(examples) < 2 else None)


def show(x):
    if isinstance(x, Op): return "\n".join(map(show, x.lines))
    if isinstance(x, list) and len(x) == 6 and isinstance(x[4], list):
        return "%.4f..%.4f node %d %s: %s -> %s" % (x[2], x[3], x[1], x[0], " ".join(x[4])[:300], json.dumps(x[5]).replace("-TRYAGAIN the", "-REFUSED the")[:300])
    return str(x)[:600]


class Op:
    """What may take effect at one moment: a command, a whole MULTI, or all the copies of one TXN.

    sure     it has a reply that says what it did; otherwise it may take effect at any time from `start` on, or never
    kind     "read", "txn" or "plain", for the order of a connection
    places   for each request: its connection, its number, the plain commands ended before it, whether it must follow, and be followed
    """
    __slots__ = "start end sure kind commands replies lines places watch outcome node".split()

    def __init__(self, kind, commands, replies, lines, sure):
        self.kind, self.commands, self.replies, self.lines, self.sure = kind, commands, replies, lines, sure
        self.start, self.end, self.places, self.watch, self.outcome = lines[-1][2], lines[-1][3] if sure else NEVER, [], None, None

    def keys(self): return {k for c in self.commands for k in keys_of(c)}


def keys_of(c):
    return c[1:] if c[0] in ("MGET", "DEL", "UNLINK", "EXISTS", "WATCH", "RENAME", "RENAMENX") else c[1::2] if c[0] in ("MSET", "MSETNX") else c[1:2]


def ops_of(words):
    """The deadline and the ops of a TXN."""
    at, ops = 4 if words[2] == "UNTIL" else 2, []
    while at < len(words):
        size = {"DEL": 2, "IFABSENT": 2, "IFEXISTS": 2, "GET": 2, "ADDMIN": 4}.get(words[at], 3)
        ops.append(words[at:at + size]); at += size
    return min([int(words[3]) for w in words[2:3] if w == "UNTIL"] + [int(date) for date in DATE.findall(words[1])], default=None), ops


def starts(reply, *texts): return isinstance(reply, str) and reply.startswith(texts)
def doubtful(reply): return starts(reply, "!", "-INDOUBT")
def decided(reply): return starts(reply, "+COMMITTED", "+DECLINED") or isinstance(reply, list) and reply[:1] == ["+COMMITTED"]
def refusal(*replies): return 145 if STOPPED in replies else 19
def writes_of(ops): return sorted([list(c) for c in ops if c[0] in ("SET", "DEL", "ADD", "ADDMIN")], key=lambda c: c[1])


# A sequential model of the commands. It changes `values`, adds what it wrote to `touched`, and gives the reply, or "-" for an error.

def length(value): return 0 if value is None else int(m[1]) + len(value) - m.end() if (m := LARGE.match(value)) else len(value)
def bulk(value): return None if value is None else "$" + value


def added(value, delta):
    if value is not None and not (INTEGER.match(value) and -2 ** 63 <= int(value) < 2 ** 63): return None
    return total if -2 ** 63 <= (total := int(value or 0) + delta) < 2 ** 63 else None


def perform(c, values, touched):
    name, key, old = c[0], c[1], values.get(c[1])
    def put(k, value):
        if value is not None or values.get(k) is not None: touched.add(k)
        values[k] = value
    if name == "GET": return bulk(old)
    if name == "MGET": return [bulk(values.get(k)) for k in c[1:]]
    if name == "EXISTS": return sum(values.get(k) is not None for k in c[1:])
    if name == "STRLEN": return length(old)
    if name == "TYPE": return "+none" if old is None else "+string"
    if name == "SET":
        able = not ("NX" in c[3:] and old is not None or "XX" in c[3:] and old is None)
        if able: put(key, c[2])
        return bulk(old) if "GET" in c[3:] else "+OK" if able else None
    if name in ("GETSET", "GETDEL"): put(key, c[2] if name == "GETSET" else None); return bulk(old)
    if name in ("DEL", "UNLINK"):
        there = sum(values.get(k) is not None for k in c[1:])
        for k in c[1:]: put(k, None)
        return there
    if name in ("MSET", "MSETNX", "SETNX"):
        if name != "MSET" and any(values.get(k) is not None for k in c[1::2]): return 0
        for k, value in zip(c[1::2], c[2::2]): put(k, value)
        return "+OK" if name == "MSET" else 1
    if name in ("RENAME", "RENAMENX"):
        if old is None: return "-"
        if name == "RENAMENX" and values.get(c[2]) is not None: return 0
        if key != c[2]: put(key, None); put(c[2], old)
        return "+OK" if name == "RENAME" else 1
    if name == "GETRANGE":
        first, last, size = int(c[2]), int(c[3]), length(old)
        return "$" if last < first < 0 else "$" + (old or "")[max(0, first + size * (first < 0)):max(0, last + size * (last < 0)) + 1]
    if name == "SETRANGE":
        at = int(c[2])
        put(key, (old or "").ljust(at, "\0")[:at] + c[3] + (old or "")[at + len(c[3]):]); return length(values[key])
    if name == "INCRBYFLOAT":
        if old is not None and not (FLOAT.match(old) and abs(float(old)) < NEVER): return "-"
        total = EXACT.normalize(EXACT.quantize(EXACT.add(decimal.Decimal(old or 0), decimal.Decimal(c[2])), decimal.Decimal("1e-17")))
        put(key, format(total, "f") if total else "0"); return bulk(values[key])
    if name == "APPEND":
        if length(old) + len(c[2]) > 2 ** 20: return "-"
        put(key, (old or "") + c[2]); return length(values[key])
    total = added(old, (-1 if name[0] == "D" else 1) * (int(c[2]) if len(c) > 2 else 1))
    if total is None: return "-"
    put(key, str(total)); return total


def false_ops(ops, values, touched, receipt):
    false = []
    for n, c in enumerate(ops):
        if c[0] in ("SET", "DEL"): perform(c, values, touched)
        elif c[0] == "GET": receipt.append(values.get(c[1])); last = n
        elif c[0] == "IFEXISTS": false += [n] * (values.get(c[1]) is None)
        elif c[0] in ("IFEQ", "IFABSENT"): false += [n] * (values.get(c[1]) != (c[2] if c[0] == "IFEQ" else None))
        elif (total := added(values.get(c[1]), int(c[2]))) is None or c[0] == "ADDMIN" and total < int(c[3]): false.append(n)
        else: values[c[1]] = str(total); touched.add(c[1])
    return false or ([last] if sum(max(1, length(value)) for value in receipt) > 1024 else [])


def step(op, state, watching):
    """The state after op, or None if its reply does not fit. A state is the values, the watches that stand, and those that were touched."""
    values, armed, dirty = dict(state[0]), state[1], state[2]
    if op.commands[0][0] == "WATCH": return state[0], armed | {(op.watch, op.commands[0][1])}, dirty
    touched = set()
    if op.watch:
        was, armed, dirty = op.watch in dirty, frozenset(w for w in armed if w[0] != op.watch), dirty - {op.watch}
        if op.outcome == "null": return (state[0], armed, dirty) if was or not watching else None
        if was and watching and op.outcome != "abort": return None
    if op.kind == "txn":
        false = false_ops(op.commands, values, touched, receipt := [])
        if starts(op.outcome, "+DECLINED"): return state if int(op.outcome[10:]) in false else None
        if false or op.replies is not None and op.replies != list(map(bulk, receipt)): return None
    else:
        replies = [perform(c, values, touched) for c in op.commands]
        if "-" in replies: return (state[0], armed, dirty) if op.outcome == "abort" else None
        if op.sure and replies != op.replies: return None
    if not touched: return state[0], armed, dirty
    hit = {w for w, key in armed if key in touched}
    return tuple(sorted(x for x in values.items() if x[1] is not None)), frozenset(w for w in armed if w[0] not in hit) if hit else armed, dirty | hit


def precedes(a, b):
    """Does the order of a connection put a before b?"""
    for name, number, epoch, _, followed in a.places:
        for name2, number2, epoch2, follows, _ in b.places:
            if followed and follows and name == name2 and number < number2 and (epoch != epoch2 or b.kind == "read" and a.kind != "plain" and a.keys() & b.keys()): return True
    return False


def search(ops, ordered=True, watching=True, limit=150000):
    """Looks for a serial order. Gives True, None if it gave up, or the state and the ops at the furthest point that it reached."""
    ops = sorted(ops, key=lambda op: op.start)
    before = [sum(1 << i for i, a in enumerate(ops) if a is not b and a.sure and (a.end < b.start or a.end >= b.start and (ordered or b.watch and a.watch == b.watch) and precedes(a, b))) for b in ops]
    needed, passive = sum(1 << i for i, op in enumerate(ops) if op.sure), [op.kind == "read" or starts(op.outcome, "+DECLINED") or op.outcome == "abort" and not op.watch for op in ops]
    stack, seen, furthest = [(0, ((), frozenset(), frozenset()))], set(), (-1,)
    order = sorted(range(len(ops)), key=lambda i: -ops[i].end)
    while stack:
        done, state = entry = stack.pop()
        if entry in seen: continue
        if done & needed == needed: return True
        if len(seen) > limit: return None
        seen.add(entry)
        ready, moves = [i for i in order if not done >> i & 1 and before[i] & ~done == 0], []
        furthest = max(furthest, (bin(done & needed).count("1"), -len(seen), state, ready))
        for i in ready:
            if (after := step(ops[i], state, watching)) is None: continue
            if passive[i]: moves = [(done | 1 << i, after)]; break
            if ops[i].sure or after != state: moves.append((done | 1 << i, after))
        stack += moves
    return dict(furthest[2][0]), [ops[i] for i in furthest[3]]


class Judge:
    def __init__(self, folder, verdicts, doctor=None):
        self.v, self.bad, self.count = verdicts, verdicts.bad, verdicts.count
        self.events = [json.loads(line) for line in open(folder + "/events.jsonl")]
        self.setting = next(e for e in self.events if "retention" in e)
        self.connections = collections.defaultdict(list)
        gc.disable()
        for name in sorted(glob.glob(folder + "/clients-*.jsonl")):
            for line in map(json.loads, open(name)): self.connections[line[0]].append(line)
        self.stalls, self.backups, self.feeds = collections.defaultdict(list), {}, {}
        for node, n, began, ended in map(json.loads, open(folder + "/stalls.jsonl") if os.path.exists(folder + "/stalls.jsonl") else ()): self.stalls[node, n].append((ended, began))
        for e in self.events:
            if "backup" in e and os.path.exists(path := "%s/backup-%d.json" % (folder, e["backup"])): self.backups[e["backup"]] = e["since"], e["t"], json.load(open(path))
            if "feed" in e and e["feed"] not in self.feeds: self.feeds[e["feed"]] = list(map(json.loads, open("%s/feed-%d.jsonl" % (folder, e["feed"]))))
        if doctor: doctor(self)
        self.by_id, self.told, self.restored, self.listings = collections.defaultdict(list), {}, [], collections.defaultdict(list)
        self.ops, self.refused, self.copies, self.asks, self.final = [], [], collections.defaultdict(list), collections.defaultdict(list), {}
        self.domains = collections.defaultdict(list)

    def all(self):
        self.harness()
        for name in sorted(self.connections, key=lambda name: not name.startswith("final")):
            self.timing(self.connections[name]); self.words(self.connections[name]); self.connection(name, self.connections[name])
        self.ids()
        for op in self.ops:
            key = op.commands[0][1]
            self.domains["L" if key[0] in "LD" else key.split("/")[0] if key[0] == "G" else "s" if key[0] == "s" else "A"].append(op)
        self.graph(self.domains.pop("L", []))
        self.ledger(self.domains.pop("A", []))
        self.ranges(self.domains.pop("s", []))
        for name, ops in self.domains.items(): self.group(name, ops)
        for n in self.backups: self.backup(n)
        for e in self.events:
            if "served_without" in e:
                served = sum(e["t"] - 4 < op.start and op.end < e["t"] and op.outcome == "+COMMITTED" for op in self.ops)
                self.count(81, "commits while a witness had been out for a lease", served)
                if not served: self.bad((81,), "nothing committed while one witness was out", e)
        gc.enable()

    def harness(self):
        self.spells, self.faults = [], []
        for e in self.events:
            if "promise" in e:
                self.count(e["promise"], e["what"])
                if not e["good"]: self.bad((e["promise"],), "expected: " + e["what"], "at %.1f: %s" % (e["t"], e["detail"]))
            if kind := e.get("fault"):
                promise = {"old-disk": 7, "empty-disk": 7, "one-disk-of-each-shard": 7, "flipped-byte": 45, "former-replicas": 36, "split": 37, "move": 37, "join": 39, "drain": 39, "remove": 39, "overload": 33, "wrong-clock": 25, "wrong-clocks": 23}.get(kind, e.get("tests", 6))
                self.count(promise, kind)
                (self.spells if kind == "overload" else self.faults if promise in (6, 7, 36, 45) else []).append((e["since"], e["t"]))
        self.count(33, "faults during overload", sum(any(a < d and c < b for c, d in self.spells) for a, b in self.faults))
        self.clocks_right_until = min([e["t"] for e in self.events if "many_clocks" in e] + [NEVER])
        self.pauses, self.alone, stopped = collections.defaultdict(list), collections.defaultdict(list), {}
        self.leaseless = collections.defaultdict(list)
        for e in self.events:
            for node in e.get("leaseless", ()): self.leaseless[node].append((e["since"], e["t"]))
            if "isolated" in e: self.alone[e["isolated"]].append((e["since"] + 2.5, e["t"]))
            if "stopped" in e: stopped.setdefault(e["stopped"], e["t"])
            elif "died" in e: stopped.pop(e["died"], None)
            elif "woken" in e and e["t"] - (since := stopped.pop(e["woken"], NEVER)) > 2.05: self.pauses[e["woken"]].append((since + 0.05, e["t"]))

    def stalled(self, node, since, until):
        """For how long the node's threads may not have run when it mattered, which is at the start of a wait and at its end: the two longest round trips of one canary."""
        worst = 0
        for stalls in (self.stalls.get((node, n), []) for n in range(4)):
            spans = [min(until, ended) - max(since, began) for ended, began in stalls[bisect.bisect(stalls, (since,)):bisect.bisect(stalls, (until,)) + 1]]
            worst = max(worst, sum(sorted(max(0, span) for span in spans)[-2:]))
        return worst

    def timing(self, lines):
        """The 2 s, the 3 s behind a failure, and input from before the end of a pause. Each wait is a lower bound, and begins once the node has read the request."""
        previous, wrote, failures, tally = 0, False, [], collections.Counter()
        for number, line in enumerate(lines):
            arrived, read, polled = line.pop() if len(line) == 7 else (None, None, line[2])
            _, node, sent, answered, words, reply = line
            if words[0][0] == "!" or starts(reply, "!"): continue
            was_paused = arrived and any(a < sent and arrived < b for a, b in self.pauses.get(node, ()))
            is_alone, is_leaseless = (any(a < sent and answered < b for a, b in spans.get(node, ())) for spans in (self.alone, self.leaseless))
            if words[0] == "TXN" and starts(reply, "-INDOUBT") and (was_paused or is_alone or is_leaseless or "this copy had no effect" in reply):
                reply = line[5] = NOT_RUN  # the word does not show a refusal, so its effect is sought instead
            if is_leaseless and words[0] not in ("MULTI", "ECHO") and reply != "+QUEUED":
                tally[237, "commands to a node that had been without two witnesses for a lease"] += 1
                if not starts(reply, "-REFUSED", "-TRYAGAIN", "-EXECABORT"): self.bad((237,), "a node answered without a lease", line)
            if was_paused and words[0] not in ("MULTI", "ECHO") and reply != "+QUEUED":
                tally[162, "commands that arrived during a pause"] += 1
                if not starts(reply, "-REFUSED", "-TRYAGAIN", "-EXECABORT"): self.bad((162,), "a command that arrived during a pause of over 2 s was run", line)
            if is_alone and words[0] not in ("MULTI", "ECHO") and reply != "+QUEUED":
                tally[139, "commands to a node that had been cut off for 2.5 s"] += 1
                if not starts(reply, "-REFUSED", "-TRYAGAIN", "-EXECABORT") or read and polled - max(read, previous) > 0.5 + self.stalled(node, sent - 2.5, polled):
                    self.bad((139,), "a node that had no peer for over 2 s did not refuse a command at once", line)
            if words[0] not in ("SCAN", "KEYS", "DBSIZE"):
                tally[160, "replies timed"] += 1
                if read and (wait := polled - (since := max(read, previous))) > 2:
                    if wait - 2 > (stall := self.stalled(node, since, polled)):
                        self.bad((160,), "a reply to %s came over 2 s after the request was its connection's next" % words[0], *lines[max(0, number - 2):number + 1], "at least %.3f s, in which its node stalled for at most %.3f s" % (wait, stall))
                        self.v.longest[160] = max(self.v.longest[160], wait)
                    else: tally[160, "over 2 s, but by less than the node stalled"] += 1
                if read and wrote and (i := bisect.bisect(failures, (read,))) < len(failures):
                    tally[161, "replies behind a failure timed"] += 1
                    if (excess := polled - max(read + 3, failures[i][1] + 0.75)) > 0:
                        if excess > (stall := self.stalled(node, read, polled)):
                            self.bad((161,), "a reply behind a refused or doubtful command came over 3 s after its request", lines[failures[i][2]], line, "at least %.3f s, in which its node stalled for at most %.3f s" % (polled - read, stall))
                            self.v.longest[161] = max(self.v.longest[161], polled - read)
                        else: tally[161, "over 3 s, but by less than the node stalled"] += 1
            if starts(reply, "-REFUSED the request", "-TRYAGAIN", "-INDOUBT"): failures.append((max(polled, failures[-1][0] if failures else 0), answered, number))
            wrote = wrote or words[0] not in READS and words[0] not in ("TXN", "TXN.STATUS", "ECHO", "MULTI", "SCAN", "KEYS") and reply != "+QUEUED" and not starts(reply, "-REFUSED this node")
            previous = answered
        for (promise, what), n in tally.items(): self.count(promise, what, n)

    def words(self, lines):
        """Checks the word of each refusal, and then gives all the same one. So it does with what a node left unanswered on SIGTERM."""
        _, node, opened, closed, last, _ = lines[-1]
        death = next((e for e in self.events if e.get("died") == node and e["since"] <= closed and opened <= e["t"]), {}) if last == ["!close", "node"] else {}
        for line in lines:
            if line[0].endswith(".library") and line[4][0] == "TXN" and starts(line[5], "-TRYAGAIN", "-INDOUBT"):
                self.count(190, "refused or doubtful TXNs of libraries")
                if line[5] == "-TRYAGAIN": self.bad((190,), "a library got -TRYAGAIN for a TXN", line)
            if line[4][0] == "TXN.STATUS" and starts(line[5], "-INDOUBT"): self.bad((19, 26), "TXN.STATUS was refused with -INDOUBT", line)
            if starts(line[5], "-REFUSED", "-TRYAGAIN") and line[5] != NOT_RUN:
                if line[4][0] == "TXN" or (line[5] != "-TRYAGAIN" if line[4][0] == "TXN.STATUS" else not line[5].startswith("-REFUSED ")): self.bad((19,), "a refusal with the wrong word", line[:5] + [" " + line[5]])
                line[5] = line[5].replace("-REFUSED", "-TRYAGAIN")
            elif line[5] == "!lost" and death.get("graceful") and line[4][0] != "MULTI":
                line[5] = STOPPED; self.count(145, "requests left unanswered, and taken for refused")

    def connection(self, name, lines):
        """Turns the requests of one connection into ops, and checks each reply's form."""
        epoch, multi, watches, unprotected, found, tally = 0, None, [], False, set(), collections.Counter()
        if name.startswith("restored"): self.restored += [line for line in lines if line[4][0] == "TXN.STATUS" and not starts(line[5], "!", "-TRYAGAIN", "-INDOUBT")]; return
        run = 0
        for number, line in enumerate(lines):
            _, node, sent, answered, words, reply = line
            command, op, error = words[0], None, reply.__class__ is str and reply[0] in "-!?"
            if command == "!close":
                if words[1] == "node":
                    tally[28, "closes, all by nodes that were killed or removed"] += 1
                    if not any(e.get("died") == node and e["since"] <= answered and sent <= e["t"] for e in self.events): self.bad((28,), "a live node closed a connection", line)
                continue
            tally[29, "requests"] += 1
            if error:
                if reply == "!never": self.bad((29,), "no reply, 60 s after the last fault and the last other reply", line)
                elif reply != STOPPED and reply.startswith(("-TRYAGAIN", "-INDOUBT")):
                    tally[(19, "TRYAGAIN replies") if reply[1] == "T" else (28, "INDOUBT replies")] += 1
                    if answered - sent < 1.5 and any(a < answered < b + 2 for a, b in self.spells): tally[33, "early " + reply.split()[0][1:]] += 1
                    tally[0, re.sub(r"\d+", "N", reply).replace("-TRYAGAIN ", "-REFUSED ")] += 1
            if command == "TXN": self.copies[words[1]].append((line, (name, number, epoch))); continue
            if command == "TXN.STATUS": self.asks[words[1]].append(line); continue
            if command == "!nothing": self.bad((14,), "a reply to no request", line)
            elif command == "ECHO":
                tally[14, "replies that name their request"] += not error
                if reply != "$" + words[1] and not starts(reply, "!", "-TRYAGAIN"): self.bad((14,), "a reply that is not its request's", line)
            elif command == "KEYS" or command == "SCAN" and words[3][0] == "s":
                if is_page(reply) or starts(reply, "-ERR invalid cursor") if command == "SCAN" else isinstance(reply, list) and all(starts(key, "$") for key in reply): self.listings[words[1 if command == "KEYS" else 3].split("}")[0], command].append(line)
                elif not starts(reply, "!", "-TRYAGAIN", "-INDOUBT"): self.bad((117,), "a range could not be listed", line)
            elif command == "SCAN":
                if is_page(reply):
                    found |= set(reply[1])
                    if reply[0] == "$0":
                        tally[30, "whole passes under load"] += 1
                        if found != {"$c:%d" % i for i in range(CONSTANTS)}: self.bad((30,), "a whole SCAN did not give just the keys that were there throughout", line, "it gave %d" % len(found))
                        found = set()
                elif not starts(reply, "!", "-TRYAGAIN", "-INDOUBT"): self.bad((30,), "SCAN failed", line)
            elif command == "MULTI":
                multi = [line]
                if reply != "+OK" and not starts(reply, "!"): self.bad((2, 16), "MULTI was refused, so the commands behind it run one by one", *lines[number:number + 5]); multi = None
            elif command == "WATCH":
                if reply == "+OK":
                    epoch += 2
                    for key in words[1:]:
                        watches.append(Op("plain", [["WATCH", key]], None, [line], True)); watches[-1].places = [(name, number, epoch - 1, True, True)]
                elif starts(reply, "-TRYAGAIN"): unprotected = True
                elif not starts(reply, "!"): self.bad((31,), "an unexpected reply", line)
            elif command == "EXEC" and multi:
                multi.append(line)
                op, spoiled = Op("plain", [l[4] for l in multi[1:-1]], reply, multi, not doubtful(reply)), any(starts(l[5], "-") for l in multi[1:-1])
                if unprotected:
                    tally[17, "EXECs after a refused WATCH"] += 1
                    if not starts(reply, "-TRYAGAIN", "!"): self.bad((17,), "EXEC ran after a refused WATCH", *lines[max(0, number - 8):number + 1])
                if spoiled and not starts(reply, "-TRYAGAIN", "-EXECABORT", "!"): self.bad((2, 16), "EXEC ran though a queued command was refused", op)
                if starts(reply, "-TRYAGAIN") or spoiled: self.refused.append((op, refusal(reply))); op = None
                elif reply is None:
                    op.outcome = "null"; tally[15, "null EXECs"] += 1
                    if not watches: self.bad((15,), "a null EXEC with no watch", op); op = None
                    elif answered - watches[0].start > self.setting["retention"] - 0.5: op = None
                elif starts(reply, "-EXECABORT"): op.outcome = "abort"; tally[16, "aborted EXECs"] += 1
                elif op.sure and not (isinstance(reply, list) and len(reply) == len(op.commands)): self.bad((14, 31), "an unexpected reply", op); op = None
                if op and watches:
                    tally[15, "watched EXECs that ran"] += isinstance(reply, list)
                    for w in watches + [op]: w.watch = (name, number)
                    op.lines = watches[0].lines + op.lines
                    self.ops += watches
                multi, watches, unprotected = None, [], False
            elif multi:
                multi.append(line)
                if reply != "+QUEUED" and not starts(reply, "!", "-TRYAGAIN"): self.bad((14, 31), "an unexpected reply", line)
            elif command != "EXEC":
                op = Op("read" if command in READS else "plain", [words], [reply], [line], not doubtful(reply))
                if error and op.kind == "read":
                    if not starts(reply, "!", "-TRYAGAIN", "-INDOUBT"): self.bad((31,), "an unexpected error", line)
                    op = None
                elif starts(reply, "-TRYAGAIN"): self.refused.append((op, refusal(reply))); op = None
                elif error and op.sure:
                    op.outcome = "abort"
                    if words[1][0] != "G": self.bad((31,) + (118,) * (run > 0), "an error for a write that cannot fail", line); op = None
                elif command == "MGET" and not (isinstance(reply, list) and len(reply) == len(words) - 1): self.bad((14,), "a reply that is not its request's", line); op = None
                elif name.startswith("final"):
                    self.read_back(name, line)
                    if words[1][0] not in "GA": op = None
            run = run + 1 if op and command != "EXEC" and op.kind == "plain" and sent - lines[number - 1][2] < 0.002 else 0
            tally[118, "plain writes with eight or more right before them"] += run > 8
            if op:
                if op.kind == "plain" and op.sure: epoch += 2
                op.places = [(name, number, epoch - (op.kind == "plain" and op.sure), True, op.sure)]
                self.ops.append(op)
        for (promise, what), n in tally.items(): self.count(promise, what, n)

    def read_back(self, name, line):
        for key, value in zip(line[4][1:], line[5]):
            if self.final.setdefault(key, value) != value: self.bad((1, 8), "a key changed between two readings at the end", key, self.final[key], value)
        self.count(1, "keys read back" + (" after losing a disk and restarting all" if name.startswith("final2") else ""), len(line[5]))

    def ids(self):
        """Checks the replies about each id, and makes one op of all its copies."""
        retention, wall, tally = self.setting["retention"] - 0.3, self.setting["wall"], collections.Counter()
        for id, copies in self.copies.items():
            asks, first = self.asks.get(id, []), min(line[2] for line, _ in copies)
            every = sorted([line for line, _ in copies] + asks, key=lambda line: line[2]) if asks or len(copies) > 1 else [copies[0][0]]
            told = [line for line in every if decided(line[5])]
            since = min([line[3] for line in told] + [NEVER])
            bodies = {tuple(line[4]) for line, _ in copies}
            winners = {tuple(line[4]) for line in told if line[4][0] == "TXN"}
            if len(told) > 1: tally[4, "ids whose outcome several nodes told"] += len({line[1] for line in told}) > 1; tally[22, "repeated outcomes"] += len(told) - 1
            if len(copies) > 1: tally[21, "ids sent more than once"] += 1; tally[20, "ids with two bodies"] += len(bodies) > 1
            dated, outcome = DATE.search(id), told[0][5] if told else None
            if told: self.told[id] = outcome, since
            if any(line[5] != outcome for line in told): self.bad((111,) if all(isinstance(line[5], list) or line[5] == "+COMMITTED" for line in told) else (4, 22), "one id has two outcomes", *every)
            if isinstance(outcome, list): tally[111, "receipts"] += 1; tally[111, "receipts repeated"] += len(told) - 1
            if len(winners) > 1: self.bad((20, 21), "two transactions got an outcome under one id", *every)
            start, end, expired = first, since, False
            for line in every:
                reply, remembered = line[5], not dated or line[3] < first + retention
                tally[113, "outcomes of dated ids repeated" if dated else "outcomes of undated ids repeated after the retention time"] += decided(reply) and line[2] > since and (bool(dated) or line[2] > first + retention + 1)
                if line[4][0] == "TXN.STATUS":
                    tally[26, "answers"] += starts(reply, "+")
                    if reply in ("+UNKNOWN", "+PENDING"):
                        if remembered and line[2] > since: self.bad((1, 22, 26, 113), "an outcome was forgotten within the retention time, or that of an undated id at all", *every)
                        elif remembered and reply == "+UNKNOWN": start = max(start, line[2])
                    elif not decided(reply) and not starts(reply, "!", "-TRYAGAIN", "-INDOUBT"): self.bad((14, 26), "an unexpected reply", line)
                    continue
                late = line[3] >= first + retention and line is not every[0] and (bool(dated) or line[4][2] == "UNTIL")
                tally[23, "resends after the retention time"] += late and (decided(reply) or starts(reply, "-EXPIRED"))
                if decided(reply) and line is told[0] and len(bodies) == 1 and not self.setting["clocks"] and (deadline := ops_of(line[4])[0]) is not None:
                    tally[114, "outcomes held against their deadline"] += 1
                    if (wall + first) * 1000 > deadline + 1000: self.bad((114,), "a TXN that was first sent over a second after its deadline got an outcome, though all clocks are right", *every)
                if starts(reply, "-EXPIRED"):
                    tally[24, "EXPIRED replies"] += 1
                    end, expired = min(end, line[3]), expired or remembered
                    if (deadline := ops_of(line[4])[0]) is None: self.bad((14, 25), "EXPIRED with no deadline", line)
                    elif line[3] < self.clocks_right_until:
                        tally[25, "EXPIRED replies timed"] += 1
                        if dated and line[4][2] == "UNTIL": tally[114, "dated ids that expired by their " + ("date" if deadline == int(dated[1]) else "UNTIL")] += 1
                        if (wall + line[3]) * 1000 < deadline - 5: self.bad((25,), "EXPIRED before the deadline", line, "%.0f ms early" % (deadline - (wall + line[3]) * 1000))
                    if len(bodies) == 1 and told and (remembered or told[-1][2] > line[3]): self.bad((22, 24), "an id has both an outcome and EXPIRED", *every)
                elif starts(reply, "-IDREUSED"):
                    tally[20, "IDREUSED replies"] += 1
                    if not any(other[4] != line[4] and other[2] < line[3] for other, _ in copies) or tuple(line[4]) in winners: self.bad((20, 22), "IDREUSED for the id's own transaction", *every)
                elif starts(reply, "-ERR") and "UNTIL" in reply and self.setting["clocks"]:
                    if line[2] > since: self.bad((22, 23), "a resend of a decided TXN got an error, since its UNTIL is too far off by that node's clock", *every)
                elif not decided(reply) and not starts(reply, "!", "-TRYAGAIN", "-INDOUBT"): self.bad((14, 31), "an unexpected reply", line)
            possible = 0
            for body in bodies:
                own = [(line, place) for line, place in copies if len(bodies) == 1 or tuple(line[4]) == body]
                live = [(line, place) for line, place in own if decided(line[5]) or doubtful(line[5])]
                op = Op("txn", ops_of(body)[1], None, every, False)
                if not live or winners and body not in winners or expired and not told and len(bodies) == 1:
                    replies = [line[5] for line, _ in own]
                    self.refused.append((op, 24 if any(starts(r, "-EXPIRED") for r in replies) else 20 if winners or any(starts(r, "-IDREUSED") for r in replies) else refusal(*replies)))
                    continue
                possible += 1
                op.start = min(line[2] for line, _ in live)
                op.outcome = outcome[0] if isinstance(outcome, list) else outcome
                self.by_id[id].append(op)
                if starts(op.outcome, "+DECLINED"): self.refused.append((op, 18)); tally[18, "declined ids"] += 1
                else: op.start = max(op.start, start) if start < end else op.start
                if told and (winners or len(bodies) == 1):
                    op.sure, op.end = True, since if len(bodies) > 1 else end
                    if op.outcome == "+COMMITTED":
                        op.replies = outcome[1:] if isinstance(outcome, list) else []
                        if len(op.replies) != sum(c[0] == "GET" for c in op.commands): self.bad((111,), "a receipt does not have one value for each GET", *every); op.replies = None
                    if op.end < op.start: self.bad((19, 24), "an outcome or EXPIRED came before any request that could have taken effect", *every); op.end = max(since, op.start)
                elif starts(op.outcome, "+DECLINED"): continue
                op.places = [(*place, len(live) == 1, decided(line[5])) for line, place in live]
                self.ops.append(op)
            if told and not possible: self.bad((refusal(*[line[5] for line, _ in copies]),), "an id has an outcome, though every request for it was refused", *every)
        for (promise, what), n in tally.items(): self.count(promise, what, n)

    def graph(self, ops):
        """Lists and counters. Each key has a chain of versions; each op sits between two, and the whole must have no cycle."""
        lists = {k: [(v or "$")[i:i + 8] for i in range(1, len(v or "$"), 8)] for k, v in self.final.items() if k[0] == "L"}
        counters = {k: int(v[1:]) if v else 0 for k, v in self.final.items() if k[0] == "D"}
        places = {t: i + 1 for tokens in lists.values() for i, t in enumerate(tokens)}
        for key, tokens in lists.items():
            if len(set(tokens)) < len(tokens): self.bad((21, 9), "a write was applied twice", key, self.final[key])
        for key, value in counters.items():
            if value & ~0x1555555555555555: self.bad((21, 9), "an add was applied twice", key, hex(value))
        def writes(op): return [(c[1], c[2][-8:] if c[1][0] == "L" else int(c[2])) for c in op.commands if c[0] in ("APPEND", "SET", "ADD", "ADDMIN", "INCRBY")]
        def applied(key, what): return what in lists.get(key, ()) if key[0] == "L" else counters.get(key, 0) & what != 0
        for op, promise in self.refused:
            if op.commands[0][1][0] in "LD" and (made := writes(op)):
                self.count(promise, "refused writes sought in lists and counters")
                if any(applied(*w) for w in made): self.bad((promise,), "a refused write took effect", op)
        nodes, reads, wrote, seen, own_reads = [], [], {}, collections.defaultdict(set), []
        for op in ops:
            made = writes(op)
            if starts(op.outcome, "+DECLINED") and [c[0] for c in op.commands[int(op.outcome[10:]):][:1]] not in (["IFEQ"], ["IFABSENT"]): self.bad((18,), "declined by an op that cannot be false", op)
            if starts(op.outcome, "+DECLINED") or any(k not in self.final for k in op.keys()): continue
            if op.outcome == "abort": self.bad((16, 31), "a MULTI was aborted though no command of it can fail", op); continue
            there = [applied(*w) for w in made]
            if len(made) > 1: self.count(2, "transactions with several traceable writes")
            if any(there) and not all(there): self.bad((2,) + (1, 8) * op.sure, "a transaction was applied in part", op, *["%s = %s" % (k, self.final[k]) for k, _ in made]); continue
            if made and not there[0]:
                if op.sure: self.bad((1, 8), "an acknowledged write is gone", op, *["%s = %s" % (k, self.final[k]) for k, _ in made])
                continue
            if made: self.count(1 if op.sure else 4, "acknowledged writes traced" if op.sure else "doubtful writes that took effect")
            elif not op.sure: continue
            op.node = len(nodes); nodes.append(op)
            for w in made: wrote[w] = op
            mine, receipt = {}, iter(op.replies or ())
            try:
                for c, reply in zip(op.commands, op.replies if op.sure and op.kind != "txn" else [None] * 99):
                    if c[0] in ("IFEQ", "IFABSENT"): saw = [(c[1], "$" + c[2] if c[0] == "IFEQ" else None)]
                    elif op.kind == "txn" and c[0] == "GET" and op.replies: saw = [(c[1], next(receipt))]; self.count(111, "values of receipts placed as reads")
                    elif op.kind == "txn": mine.update({c[1]: True} if c[0] != "GET" else {}); continue
                    elif not op.sure: continue
                    else: saw = zip(c[1:], reply) if c[0] == "MGET" else [(c[1], reply)]
                    if c[0] in ("APPEND", "INCRBY"): mine[c[1]] = True
                    for key, value in saw:
                        if (c[0] in ("APPEND", "INCRBY", "STRLEN")) != isinstance(value, int) or isinstance(value, str) and value[0] != "$": raise ValueError
                        if key[0] == "L":
                            version = value // 8 if isinstance(value, int) else len(value or "$") // 8
                            fits = version <= len(lists[key]) and (value % 8 == 0 if isinstance(value, int) else (value or "$")[1:] == "".join(lists[key][:version]))
                        else:
                            version = value if isinstance(value, int) else int(value[1:]) if value else 0
                            fits = version & ~counters[key] == 0
                        own = dict(made).get(key)
                        if not fits: self.bad((1, 3, 9) + (111,) * (op.kind == "txn" and c[0] == "GET"), "a reply showed a value that is not on the way to the last one", op, "%s = %s" % (key, self.final[key]))
                        elif own is None:
                            reads.append((op, key, version))
                            if key[0] == "D": seen[key].add(version)
                        elif (version != places[own] - (key not in mine) if key[0] == "L" else bool(version & own) != (key in mine)): self.bad((9,) + (111,) * (op.kind == "txn" and c[0] == "GET"), "a transaction did not read the value that it wrote on", op, self.final[key])
                        elif key[0] == "D": seen[key] |= {version | own, version & ~own}; own_reads.append((op, key, version & ~own))
            except (ValueError, TypeError): self.bad((14,), "a reply that is not its request's", op)
        self.count(3, "reads of lists and counters placed", len(reads))
        writers = {op.node: made for op in nodes if (made := writes(op))} if self.backups else {}
        for n, (began, ended, values) in self.backups.items():
            has = {k: len(values.get(k, "")) // 8 for k in lists} | {k: int(values.get(k, 0)) for k in counters}
            for key in has:
                if values.get(key, "") != "".join(lists[key][:has[key]]) if key[0] == "L" else has[key] & ~counters[key]: self.bad((96,), "a backup has a value that is not on the way to the last one", "backup %d" % n, key, values[key], self.final[key])
            inside = {node: [places[what] <= has[key] if key[0] == "L" else has[key] & what != 0 for key, what in made] for node, made in writers.items()}
            for node, there in inside.items(): self.in_backup(n, nodes[node], there)
            for op, key, version in reads + own_reads:  # a reader that writes nothing may see another order, as backups.md allows
                if op.node in inside:
                    earlier, later = (version, has[key]) if inside[op.node][0] else (has[key], version)
                    if earlier > later if key[0] == "L" else earlier & ~later: self.bad((96,), "a backup is at no point of a serial order, by what a writer read", "backup %d" % n, op, "%s = %s" % (key, values.get(key)))
        edges, index = [[] for _ in nodes], {}
        def point(): edges.append([]); return len(edges) - 1
        for key in list(lists) + list(counters):
            if key[0] == "L": versions, layers = range(len(lists[key]) + 1), [[t] for t in lists[key]]
            else:
                versions = sorted(seen[key] | {0, counters[key]}, key=lambda v: bin(v).count("1"))
                if any(a & ~b for a, b in zip(versions, versions[1:])): self.bad((3, 9), "reads of one counter saw its adds in different orders", key, *map(hex, versions))
                layers = [[4 ** n for n in range(31) if b & ~a & 4 ** n] for a, b in zip(versions, versions[1:])]
            for i, version in enumerate(versions):
                index[key, version] = begins = point(); ends = point()
                edges[begins].append(ends)
                for what in layers[i - 1] if i else ():
                    edges[begins - 1].append(begins)
                    if op := wrote.get((key, what)): edges[begins - 1].append(op.node); edges[op.node].append(begins)
                    else: self.bad((9,), "a key holds a write that no request accounts for", key, what)
        for op, key, version in reads: edges[index[key, version]].append(op.node); edges[op.node].append(index[key, version] + 1)
        if self.cycle(edges, nodes, (2, 9, 10), "no serial order fits these, whatever their times"): return
        ended, moments = sorted((op for op in nodes if op.sure), key=lambda op: op.end), len(edges)
        for op in ended: edges[op.node].append(point()); edges[-1].append(len(edges))
        point()
        ends = [op.end for op in ended]
        for op in nodes:
            if i := bisect.bisect_left(ends, op.start): edges[moments + i - 1].append(op.node)
        if self.cycle(edges, nodes, (3, 9), "no serial order fits these and their times: a stale read, or a write out of its time"): return
        self.count(9, "operations on lists and counters ordered", len(nodes))
        by_connection = collections.defaultdict(list)
        for op in nodes:
            for place in op.places: by_connection[place[0]].append((place[1], place[2], place[3], place[4], op))
        for entries in by_connection.values():
            entries.sort(key=lambda e: e[0])
            epoch, fence, since, latest = None, point(), [], {}
            for _, its_epoch, follows, followed, op in entries:
                if its_epoch != epoch:
                    edges[fence].append(len(edges)); fence = point()
                    for other in since: edges[other.node].append(fence)
                    self.count(13, "plain commands that overlap what they must follow", any(other.end > op.start for other in since))
                    epoch, since, latest = its_epoch, [], {}
                if follows: edges[fence].append(op.node)
                if followed: since.append(op)
                for key in op.keys() if op.kind != "plain" and followed else ():
                    if op.kind == "read":
                        for other in latest.pop(key, ()): edges[other.node].append(op.node); self.count(13, "reads that overlap what they must follow", other.end > op.start)
                    latest.setdefault(key, []).append(op)
        self.cycle(edges, nodes, (13,), "no serial order fits these and the order of their connections")

    def cycle(self, edges, nodes, promises, what):
        incoming = [0] * len(edges)
        for targets in edges:
            for t in targets: incoming[t] += 1
        free = [n for n, k in enumerate(incoming) if not k]
        for n in free:
            for t in edges[n]:
                incoming[t] -= 1
                if not incoming[t]: free.append(t)
        if len(free) == len(edges): return False
        back = {t: n for n, targets in enumerate(edges) if incoming[n] for t in targets}
        n, met = next(iter(back)), set()
        while n not in met: met.add(n); n = back[n]
        origin, came, queue = n, {}, collections.deque([n])  # the cycle through it with fewest ops
        while origin not in came:
            for t in edges[n := queue.popleft()]:
                if t not in came: came[t] = n; queue.append(t) if t < len(nodes) else queue.appendleft(t)
        path = [came[origin]]
        while path[-1] != origin: path.append(came[path[-1]])
        self.bad(promises, what + " (each must precede the next, and the last the first)", *[nodes[n] for n in reversed(path) if n < len(nodes)][:12])
        return True

    def ledger(self, ops):
        balances, tally, receipts = collections.Counter(), collections.Counter(), {}
        for op, promise in self.refused:
            c = op.commands[0]
            key = c[1] if c[1][0] in "ru" else op.commands[2][1] if c[1][0] == "A" else None
            if key in self.final:
                tally[promise, "refused writes whose receipts were sought"] += 1
                if self.final[key] is None: continue
                self.bad((promise,), "a refused write took effect", op, "%s = %s" % (key, self.final[key]))
                if c[1][0] == "A": balances[c[1]] += int(c[2]); balances[op.commands[1][1]] -= int(c[2])
        for op in ops:
            c = op.commands[0]
            if op.kind == "txn" and c[0] == "ADD":
                tally[14, "replies that name their request"] += op.sure
                tally[112, "IFEXISTS on a key that never is"] += op.sure and op.commands[-1][0] == "IFEXISTS"
                if op.sure and op.outcome != "+DECLINED %d" % (len(op.commands) - 1): self.bad((14, 18) + (112,) * (op.commands[-1][0] == "IFEXISTS"), "the wrong outcome for a TXN whose last op alone is false", op)
            elif op.kind == "txn":
                receipts[key := op.commands[2][1]] = op
                for (_, read), value in zip([c for c in op.commands if c[0] == "GET"], op.replies or ()):
                    tally[111, "receipts of transfers"] += 1
                    if not re.match(r"\$\d+$", str(value)) if read[0] == "A" else value != ("$1" if read[0] == "r" else "$" + read): self.bad((111,), "a receipt has the wrong value", op)
                tally[112, "IFEXISTS on a key that is always there"] += op.sure and op.commands[-1][0] == "IFEXISTS"
                if key not in self.final: continue
                times = int((self.final[key] or "$0")[1:])
                balances[c[1]] += times * int(c[2]); balances[op.commands[1][1]] -= times * int(c[2])
                tally[(1, "acknowledged writes traced") if op.outcome == "+COMMITTED" else (27, "transfers declined at the floor") if op.sure else (4, "doubtful writes that took effect" if times else "doubtful writes that did not")] += 1
                tally[2, "transfers, summed against the balances"] += times
                if times > 1: self.bad((21, 23) if any(l[4][0] == "TXN" and ops_of(l[4])[0] for l in op.lines) else (21,), "a TXN was applied twice", op)
                elif op.outcome == "+COMMITTED" and not times: self.bad((1, 8), "an acknowledged write is gone", op)
                elif op.sure and op.outcome not in ("+COMMITTED", "+DECLINED 0"): self.bad((14, 18) + (112,) * (len(op.commands) > 3), "declined by an op that cannot be false", op)
                elif times and op.start > self.setting["ended"]: self.bad((4, 26), "a TXN took effect, but its status is UNKNOWN", op)
            elif c[0] == "INCRBY" and c[1] in self.final:
                tally[14, "replies that name their request"] += op.sure
                if op.sure and op.replies != [int(c[2])]: self.bad((14,), "a reply that is not its request's", op)
                elif self.final[c[1]] not in ["$" + c[2]] + [None] * (not op.sure): self.bad((1, 8), "a write is gone, or was applied twice", op, self.final[c[1]])
        for op in ops:
            c, reply = op.commands[0], op.replies and op.replies[0]
            if c[0] == "GET" and c[1][0] == "c":
                tally[14, "replies that name their request"] += 1
                if reply != "$" + c[1]: self.bad((3, 14), "a reply that is not its request's", op)
            elif c[0] == "GET" and (t := receipts.get(c[1])) and t.outcome == "+COMMITTED" and t.end < op.start:
                tally[3, "receipts read after COMMITTED"] += 1
                if reply != "$1": self.bad((3,), "a read missed a committed TXN", t, op)
            elif c[0] == "MGET" and c[1][0] == "A":
                tally[10, "snapshots with the right sum"] += 1
                amounts = [int(x[1:]) if re.match(r"\$-?\d+$", str(x)) else NEVER for x in reply]
                if sum(amounts) != 8 * OPENING: self.bad((2, 10), "a snapshot has the wrong sum", op)
                if min(amounts) < 0: self.bad((27,), "a balance is below its floor", op)
        if all(key in self.final for key in receipts):
            for key, value in self.final.items():
                if key[0] == "A" and value != "$%d" % (OPENING + balances[key]): self.bad((2, 10), "a balance is not the sum of the transfers that have receipts", key, value, OPENING + balances[key])
        for n, (_, _, values) in self.backups.items():
            sums = collections.Counter()
            for op in list(receipts.values()) + [op for op in ops if op.commands[0][0] == "INCRBY"]:
                c = op.commands[0]
                key = op.commands[2][1] if op.kind == "txn" else c[1]
                if key in values and bulk(values[key]) != self.final.get(key): self.bad((96,), "a backup has a write that the cluster does not", "backup %d" % n, op)
                if not starts(op.outcome, "+DECLINED"): self.in_backup(n, op, [key in values])
                if key in values and op.kind == "txn": sums[c[1]] += int(c[2]); sums[op.commands[1][1]] -= int(c[2])
            for key in [k for k in self.final if k[0] == "A"]:
                if values.get(key) != str(OPENING + sums[key]) or OPENING + sums[key] < 0: self.bad((96,), "in a backup, a balance is not the sum of the transfers that have receipts, or is below its floor", "backup %d" % n, key, values.get(key), OPENING + sums[key])
        for (promise, what), n in tally.items(): self.count(promise, what, n)

    def in_backup(self, n, op, there):
        """`there` says for each of the op's writes whether backup n has it."""
        began, ended, _ = self.backups[n]
        self.count(96, "writes sought in backups" if op.end < began or op.start > ended else "writes that overlap a backup")
        if any(there) != all(there): self.bad((96,), "a backup has half a transaction", "backup %d" % n, op)
        elif op.end < began and not there[0]: self.bad((96,), "a backup lacks a write that was acknowledged before it began", "backup %d, from %.3f" % (n, began), op)
        elif op.start > ended and there[0]: self.bad((96,), "a backup has a write that was sent after it ended", "backup %d, until %.3f" % (n, ended), op)

    def ranges(self, ops):
        """Each key is made by one op, and removed by at most one, which is sent once the first is acknowledged."""
        made, removed, members = {}, {}, collections.defaultdict(list)
        for op in ops:
            if op.sure and op.outcome not in (None, "+COMMITTED") or op.sure and op.kind == "plain" and op.replies != [1 if op.commands[0][0] == "DEL" else "+OK"]: self.bad((9, 11), "a write to a range had the wrong reply", op)
            for c in op.commands:
                if c[0] in ("DEL", "RENAME"): removed[c[1]] = op
                for key in [] if c[0] == "DEL" else c[2:3] if c[0] == "RENAME" else keys_of(c): made[key] = op; members[key.split("}")[0]].append(key)
        def must(key, since, until): return key in made and made[key].end < since and not (key in removed and removed[key].start < until)
        def may(key, since, until): return key in made and made[key].start < until and not (key in removed and removed[key].end < since)
        for key, value in self.final.items():
            if key[0] == "s" and (must(key, 1e8, NEVER) if value is None else not may(key, 1e8, NEVER)):
                culprit = next((p for op, p in self.refused if op.commands[0][1][0] == "s" and key in op.keys()), None)
                self.bad((culprit,) if culprit else (1, 8, 11), "a key of a range should not be as it is in the end", key, value, *filter(None, [made.get(key), removed.get(key)]))
        for op in ops:
            if (c := op.commands[0])[0] == "RENAME" and c[2] in self.final:
                self.count(116, "renames in ranges")
                if not op.sure and (self.final[c[1]] is None) == (self.final[c[2]] is None): self.bad((2, 11, 116), "half a RENAME", op)
        for (name, command), lines in self.listings.items():
            pages, expired = [], False
            for line in sorted(lines, key=lambda line: line[2]):
                if starts(line[5], "-ERR"):  # a pattern with a class may end its page at a later key, which it does not list
                    last = pages[-1][5][1][-1][1:] if pages and pages[-1][5][1] else ""
                    keys = [key for key in members[name] if key >= last] if pages and "[" in line[4][3] else [last]
                    expired = any(key in removed and removed[key].start + self.setting["retention"] < line[3] for key in keys)
                    if expired: self.count(117, "cursors that expired with their deleted key")
                    else: self.bad((117,), "a cursor was refused, though its key was not deleted a retention time before", *pages[-1:], line)
                    continue
                if expired and line[4][1] == "0": pages, expired = [], False
                pages.append(line)
                if command == "SCAN" and line[5][0] != "$0": continue
                found, pattern = [key[1:] for page in pages for key in (page[5][1] if command == "SCAN" else page[5])], line[4][3 if command == "SCAN" else 1]
                since, until, fitting = pages[0][2], line[3], fnmatch.filter(members[name], pattern)
                self.count(117, "whole listings by " + command); self.count(117, "passes over several nodes", len({page[1] for page in pages}) > 1)
                if any(a >= b for a, b in zip(found, found[1:])): self.bad((117,), "a range is not in the order of its bytes, or repeats keys", *pages[-6:])
                elif lacking := [key for key in set(fitting) - set(found) if must(key, since, until)]: self.bad((117,), "a range lacks a key that was there throughout", lacking[0], made[lacking[0]], *pages[-6:])
                elif extra := [key for key in found if not may(key, since, until) or not fnmatch.fnmatchcase(key, pattern)]: self.bad((117,), "a range has a key that was not there, or does not match", extra[0], *pages[-6:])
                if any(len(page[5][1]) > int((page[4] + ["COUNT", "100"])[5]) for page in pages if command == "SCAN"): self.count(117, "pages above their COUNT")
                pages = []
        for n, (began, ended, values) in self.backups.items():
            for key in set(made) | {k for k in values if k[0] == "s"}:
                if not may(key, began, ended) if key in values else must(key, began, ended): self.bad((96,), "a key of a range is wrongly in a backup, or not in it", "backup %d" % n, key, *filter(None, [made.get(key), removed.get(key)]))

    def backup(self, n):
        """What the other domains have not checked of a backup; the feed, replayed on it; and what a cluster that was restored from it says of ids."""
        began, ended, values = self.backups[n]
        self.count(96, "backups"); self.count(97, "faults and changes during a backup", sum("fault" in e and e["since"] < ended and began < e["t"] for e in self.events))
        if odd := [k for k in values if k not in self.final or k[0] in "ru" and bulk(values[k]) != self.final[k]] + [k for k in self.final if k[0] == "c" and values.get(k) != k]: self.bad((96,), "a backup has a key that nobody wrote, or lacks a constant", "backup %d" % n, odd[:5])
        state, places = dict(values), {}
        for place, (id, ops) in enumerate(self.feeds.get(n, ())):
            shown = "line %d after backup %d: %s %s" % (place, n, id, ops)
            if id is not None:
                op = next((op for op in self.by_id.get(id, ()) if writes_of(op.commands) == writes_of(ops) and len(ops) == len(writes_of(ops))), None)
                if id in places: self.bad((104,), "the feed has a transaction twice", shown)
                elif not op: self.bad((104, 106), "a line of the feed is not the whole of a TXN that may have committed", shown, *[line for line, _ in self.copies.get(id, [])[:4]])
                elif starts(op.outcome, "+DECLINED") or op.end < began: self.bad((104,), "the feed has a TXN that was declined, or is in the backup", shown, op)
                elif false_ops(op.commands, {k: state.get(k) for k in op.keys()}, set(), receipt := []) or op.replies is not None and op.replies != list(map(bulk, receipt)):
                    self.bad((104,), "at its place in the feed, a TXN's floor, condition or receipt does not hold", shown, op, {k: state.get(k) for k in op.keys()})
                places[id] = place
            for c in ops:
                if false_ops([c], state, set(), []) if c[0] in ("ADD", "ADDMIN") else perform(["SET", *c[1:], "XX"] if c[0] == "SETXX" else c, state, set()) == "-":
                    if id is None: self.bad((104,), "at its place in the feed, a write fails", shown)
        goes, read = [e for e in self.events if e.get("feed") == n], 0
        later = [(id, op) for id, ops in self.by_id.items() for op in ops if op.outcome == "+COMMITTED" and op.sure and op.start > ended and writes_of(op.commands)] if goes else []
        for e in goes:
            read += e["lines"]
            if e["code"] == 0:
                self.count(109, "readings that ended by themselves")
                if missing := [op for id, op in later if op.end < e["since"] and places.get(id, NEVER) >= read]: self.bad((104, 109), "the feed ended without a TXN that was acknowledged before it began", "from %.3f" % e["since"], missing[0])
            if e["code"] == 0 and e["last"]:
                self.count(104, "lines replayed", read); self.count(106, "lines compared with their TXN", len(places)); self.count(105, "keys compared after a backup and its feed", len(self.final))
                if wrong := [k for k in set(self.final) | set(state) if bulk(state.get(k)) != self.final.get(k)]:
                    self.bad((105,), "a backup and the feed after it do not give the live state", "backup %d, %d keys" % (n, len(wrong)), *["%s is %s, and replayed %s" % (k, self.final.get(k), state.get(k)) for k in wrong[:3]])
        for line in self.restored if any(e.get("restored") == n for e in self.events) else ():
            id, reply = line[4][1], line[5]
            outcome, since = self.told.get(id, (None, NEVER))
            self.count(102, "ids asked about after a restore"); self.count(102, "receipts among them", isinstance(reply, list))
            in_it = decided(reply) and not starts(reply, "+DECLINED")
            if (since < began if reply == "+UNKNOWN" else not decided(reply) or outcome not in (None, reply)) or id[0] == "f" and in_it != ("r:{%s}" % id in values) or in_it and id in places:
                self.bad((102,), "a restored cluster has the wrong outcome for an id", line, *[line for line, _ in self.copies.get(id, [])[:4]])

    def group(self, name, ops):
        if any("CORRUPT" in str(op.replies) for op in ops): return self.bad((32, 1), "a large value came back changed", *[op for op in ops if "CORRUPT" in str(op.replies)][:1])
        result = search(ops)
        if result is None: return self.count(9, "groups too tangled to search")
        if result is True:
            self.count(9, "operations in closed groups ordered", len(ops))
            self.count(11, "MSET, MSETNX, DEL and UNLINK ordered", sum(op.sure and op.commands[0][0] in ("MSET", "MSETNX", "DEL", "UNLINK") and op.kind == "plain" for op in ops))
            self.count(18, "declines justified", sum(starts(op.outcome, "+DECLINED") for op in ops))
            self.count(31, "replies compared with a model of Redis", sum(op.sure for op in ops))
            for op in ops:
                for c in op.commands if op.sure else ():
                    if c[0] in ("RENAME", "RENAMENX", "SETRANGE", "GETRANGE", "INCRBYFLOAT", "IFEXISTS"): self.count(112 if c[0] == "IFEXISTS" else 116, c[0] + " ordered")
                if op.kind == "txn" and op.sure:
                    self.count(111, "receipts in closed groups ordered", bool(op.replies))
                    if op.outcome != "+COMMITTED": self.count(112, "receipts declined for their size", op.commands[int(op.outcome[10:])][0] == "GET")
            for n, (began, ended, values) in self.backups.items():  # each key has a value that it had during the backup
                looks = [["backup %d" % n, -1, began, ended, ["GET", key], bulk(values.get(key))] for key in (name + "/a", name + "/b", name + "/c")]
                if all(l[5] is None for l in looks) and min(op.start for op in ops) > began or all(l[5] == self.final.get(l[4][1]) for l in looks) and all(op.end < ended for op in ops if op.kind != "read"): continue
                self.count(96, "closed groups that overlap a backup")
                if search(ops + [Op("read", [l[4]], [l[5]], [l], True) for l in looks]) not in (True, None): self.bad((96,), "a backup has a value that its key did not have meanwhile", *looks)
            return self.count(32, "large values read", sum(str(op.replies).count("$<") for op in ops))
        refused = [(op, p) for op, p in self.refused if op.commands[0][1].split("/")[0] == name and p != 18]
        def revived(op):
            again = Op(op.kind, op.commands, None, op.lines, False); again.start = op.lines[0][2]
            return again
        def without_receipt(op):
            same = copy.copy(op); same.replies = None if op.kind == "txn" else op.replies
            return same
        culprit = next(((op, p) for op, p in refused if search(ops + [revived(op)], limit=20000) is True), None)
        if search(ops, watching=False) is True: promises, what = (15,), "EXEC was null with no watched key touched, or ran with one touched"
        elif search(ops, ordered=False) is True: promises, what = (13,), "a group's history fits no order that keeps each connection's"
        elif culprit: promises, what = (culprit[1],), "a group's history fits only if a refused write took effect"
        elif search([op for op in ops if not starts(op.outcome, "+DECLINED")]) is True: promises, what = (18,), "a decline whose op was never false"
        elif search([without_receipt(op) for op in ops]) is True: promises, what = (111,), "a receipt does not have the values of its commit"
        else: promises, what = (9, 11) + (116,) * any(c[0] in ("RENAME", "RENAMENX", "SETRANGE", "GETRANGE", "INCRBYFLOAT") for op in result[1] for c in op.commands), "a group's history fits no serial order"
        if promises in ((18,), (9, 11)) and any(c[0] in ("IFEXISTS", "GET") for op in result[1] if op.kind == "txn" for c in op.commands): promises += (112,)
        self.bad(promises, what, "group %s: the longest order that fits ends with %s, and none of these can follow:" % (name, result[0]), *result[1][-8:], *(culprit or [])[:1])
