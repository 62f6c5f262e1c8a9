"""The clients. They write down every request and reply, and judge nothing.

A history line is [connection, node, sent, answered, words, reply]. A reply is "+TEXT", "-ERROR", "$VALUE", a number, null, a list,
"!lost" (the connection broke) or "!never" (no reply came). A line with words ["!close", who] ends a connection.
A request that waited over 0.5 s has a seventh item, [arrived, read, polled]: by the first two times the kernel said that it was in the node's socket,
and that the node had read it (or null), and at the third its reply had not yet come. So a slow client cannot make a reply look late.

The first letter of a key says how it is checked:
  L  a list: every write adds one unique token of 8 bytes, so the last value gives the order of all writes
  D  a counter in base 4: every add is a different power of 4, so each read says which adds it saw, and whether one happened twice
  G  one of three keys of a closed group, on which any command may run; its short history is searched for a serial order
  A  an account, in a group of 8 with a fixed sum      r  a transfer's receipt, which counts how often it was applied
  u  a key that is written once                        c  a key that never changes
  s  a key of a range, which is created once, and deleted or renamed at most once
"""
import collections, hashlib, heapq, json, random, re, selectors, socket, struct, time

PORT, ACCOUNT_GROUPS, OPENING, CONSTANTS = 7400, 40, 300, 300
LARGE = re.compile(r"<\w+:(\d+)>")
OPEN = "flood", "mixed", "shed"  # the kinds of connection that do not wait for replies
STOP, PAUSE, FLOOD, SHIFTS, NODES = 0, 1, 2, 8, 54  # places in the shared array: for node k, its clock's error, and whether it is a member


RESP3 = False


def inflate(value):
    """<token:length> stands for a large value: itself, then padding that depends on the token."""
    m = LARGE.match(value)
    size, pad = int(m[1]), hashlib.shake_128(m[0].encode()).hexdigest(509)
    return (m[0] + pad * (size // len(pad) + 1))[:size] + value[m.end():]


def deflate(value):
    m = LARGE.match(value)
    if not m: return value
    whole = inflate(m[0])
    return m[0] + value[len(whole):] if value.startswith(whole) else "CORRUPT" + m[0] + str(len(value))


def encode(words):
    words = [inflate(w) if w[:1] == "<" else w for w in words]
    return ("*%d\r\n" % len(words) + "".join(["$%d\r\n%s\r\n" % (len(w), w) for w in words])).encode("latin1")


def parse(buffer, at, three=False):
    """One reply and where it ends. IndexError if it is not all there."""
    end = buffer.find(b"\r\n", at)
    if end < 0: raise IndexError
    line, at = buffer[at:end].decode("latin1"), end + 2
    kind = line[:1]
    if kind == ":": return int(line[1:]), at
    if three and line == "_": return None, at
    if three and kind == "%": kind, line = "*", "*%d" % (2 * int(line[1:]))
    if kind not in ("$", "*"): return line, at
    size = int(line[1:])
    if size < 0: return "?a null of RESP2" if three else None, at
    if kind == "$":
        if len(buffer) < at + size + 2: raise IndexError
        return "$" + deflate(buffer[at:at + size].decode("latin1")), at + size + 2
    items = []
    for _ in range(size):
        item, at = parse(buffer, at, three)
        items.append(item)
    return items, at


def unsure(reply): return isinstance(reply, str) and reply.startswith(("!", "-REFUSED", "-TRYAGAIN", "-INDOUBT"))
def page(reply): return isinstance(reply, list) and len(reply) == 2 and str(reply[0])[0] == "$" and isinstance(reply[1], list)
def committed(reply): return reply == "+COMMITTED" or isinstance(reply, list) and reply[:1] == ["+COMMITTED"]


def progress_of(kernel, port, node):
    """How many bytes of a client's connection have reached the node's socket, and how many of them the node has read."""
    home = socket.inet_aton("127.0.0.1") + bytes(12)
    kernel.send(struct.pack("=IHHIIBBBBI", 72, 20, 1, 0, 0, socket.AF_INET, 6, 2, 0, 2) + struct.pack("!HH", PORT + node, port) + home + home + struct.pack("=III", 0, 2 ** 32 - 1, 2 ** 32 - 1))
    got, at = kernel.recv(4096), 88
    while got[4] == 20 and got[17] == 1 and at < len(got):  # an established socket, and its attributes
        size, kind = struct.unpack_from("=HH", got, at)
        if kind == 2: return (arrived := struct.unpack_from("=Q", got, at + 132)[0]), arrived - struct.unpack_from("=I", got, 72)[0]
        at += (size + 3) & ~3
    return 0, 0


class Connection:
    def __init__(self, loop, node, kind):
        self.opened = loop.now()  # first, or a connection to a dying node could be dated after its death
        self.socket = socket.create_connection(("127.0.0.1", PORT + node), 0.05)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.setblocking(False)
        loop.made += 1
        self.loop, self.node, self.kind, self.name = loop, node, kind, "%s.%s.%d" % (kind, loop.name, loop.made)
        self.waiting, self.out, self.got = collections.deque(), bytearray(), bytearray()
        self.due, self.rest, self.cursor, self.open = 0, None, "0", True
        self.port, self.written, self.unread, self.looked, self.polled, self.drained = self.socket.getsockname()[1], 0, collections.deque(), 0, 0, True
        loop.selector.register(self.socket, selectors.EVENT_READ, self)
        loop.connections.append(self)
        self.three = self.greeting = RESP3 and loop.made % 2 == 0
        if self.greeting: self.name += ".library"; self.out += b"HELLO 3\r\n"; self.written += len(self.out)

    def send(self, words, then=None):
        words = [str(w) for w in words]
        data = encode(words)
        self.out += data; self.written += len(data)
        self.waiting.append([self.loop.now(), words, then, self.written, None, None]); self.unread.append(self.waiting[-1])

    def look(self):
        """Asks the kernel which of the requests without a reply have reached the node, and which it has read."""
        arrived, read = progress_of(self.loop.kernel, self.port, self.node)
        self.looked = now = self.loop.now()
        while self.unread and self.unread[0][3] <= read:
            request = self.unread.popleft()
            request[4:] = request[4] or now, now
        for request in reversed(self.unread):
            if request[4]: break
            if request[3] <= arrived: request[4] = now

    def flush(self):
        try: del self.out[:self.socket.send(self.out)]
        except BlockingIOError: pass
        except OSError:
            while self.open and self.read(): pass  # replies may have come before the reset
            self.close("node")

    def read(self):
        try: data = self.socket.recv(1 << 20)
        except BlockingIOError: return False
        except OSError: data = b""
        if not data: return self.close("node")
        if self.drained and not self.got: self.polled = self.loop.polled
        self.got += data; self.drained = len(data) < 1 << 20
        at, now = 0, self.loop.now()
        while at < len(self.got):
            try: reply, at = parse(self.got, at, self.three)
            except IndexError: break
            except ValueError: reply, at = "?" + repr(bytes(self.got[at:at + 60])), len(self.got)
            if self.greeting:  # its reply is not recorded; a node that is starting may refuse HELLO
                self.greeting, self.three = False, isinstance(reply, list)
                continue
            if self.unread and self.unread[0] is self.waiting[0]: self.unread.popleft()
            self.answer(self.waiting.popleft() if self.waiting else [now, ["!nothing"], None, 0, None, None], now, reply)
        del self.got[:at]
        return True

    def answer(self, request, now, reply):
        self.loop.note([self.name, self.node, request[0], now, request[1], reply] + [[request[4], request[5], self.polled]] * (now - request[0] > 0.5 and request[4] is not None))
        if request[2]: request[2](request[1], reply)

    def close(self, who):
        if not self.open: return
        self.open, now = False, self.loop.now()
        self.loop.selector.unregister(self.socket); self.socket.close(); self.loop.connections.remove(self)
        for request in self.waiting: self.answer(request, now, "!never" if who == "patience" else "!lost")
        self.waiting.clear()
        self.loop.note([self.name, self.node, self.opened, now, ["!close", who], None])


class Loop:
    def __init__(self, name, folder, zero):
        self.name, self.zero, self.made, self.connections, self.polled = name, zero, 0, [], 0
        self.kernel = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 4)  # NETLINK_SOCK_DIAG
        self.selector, self.file = selectors.DefaultSelector(), open("%s/clients-%s.jsonl" % (folder, name), "w", 1 << 20)
        self.dump = json.JSONEncoder(separators=(",", ":"), check_circular=False).encode

    def now(self): return round(time.monotonic() - self.zero, 6)
    def note(self, line): self.file.write(self.dump(line) + "\n")

    def connect(self, node, kind):
        try: return Connection(self, node, kind)
        except OSError: return None

    def turn(self, wait):
        old = self.now() - 0.02
        for c in self.connections[:]:
            if c.out: c.flush()
            if c.open and c.unread and c.unread[0][0] < old and c.looked < old: c.look()
        began = self.now()
        for key, _ in self.selector.select(wait):
            if key.data.open: key.data.read()
        self.polled = began

    def insist(self, nodes, kind, commands, patience=60):
        """Sends each command until it has a sure reply, or until none has come for so long. Gives the replies."""
        replies, todo, progress, left = ["!unsent"] * len(commands), collections.deque(range(len(commands))), [self.now()], [len(commands)]
        def done(i, reply):
            replies[i] = reply
            if unsure(reply): todo.append(i)
            else: progress[0], left[0] = self.now(), left[0] - 1
        while left[0] and self.now() - progress[0] < patience:
            for node in set(nodes) - {c.node for c in self.connections}: self.connect(node, kind)
            for c in random.sample(self.connections, len(self.connections)):
                room = 0 if c.waiting else 200
                while todo and room > 0:
                    i = todo.popleft(); room -= max(1, len(commands[i]) // 4) * (8 if commands[i][-1][:1] == "G" else 1)
                    c.send(commands[i], lambda _, reply, i=i: done(i, reply))
            self.turn(0.02)
            if self.now() - progress[0] > 1: time.sleep(0.05)
        for c in self.connections[:]: c.close("client")
        self.file.flush()
        return replies


def canaries(folder, zero, shared):
    """Four connections to each node send ECHO every 50 ms. Each round trip of over 10 ms, and each time without a connection, goes to stalls.jsonl as
    [node, connection, from, to]. It is a time in which one of the node's threads may not have run."""
    selector, links, since, due, now = selectors.DefaultSelector(), {}, {}, {}, lambda: round(time.monotonic() - zero, 6)
    with open(folder + "/stalls.jsonl", "w", 1) as file:
        while shared[STOP] < 2:
            for key in [(node, n) for node in range(len(shared) - NODES) if shared[NODES + node] for n in range(4)]:
                if due.get(key, 0) > now(): continue
                since.setdefault(key, now())
                try:
                    if key not in links: links[key] = socket.create_connection(("127.0.0.1", PORT + key[0]), 0.05); selector.register(links[key], selectors.EVENT_READ, key)
                    due[key] = float("inf"); links[key].send(b"ECHO x\r\n")
                except OSError: due[key] = due[key] if key in links else now() + 0.05
            for entry, _ in selector.select(0.005):
                try: data = entry.fileobj.recv(4096)
                except OSError: data = b""
                due[key := entry.data] = now() + random.uniform(0.03, 0.07)
                if not data: selector.unregister(links[key]); links.pop(key).close(); since.setdefault(key, now())
                elif now() - (began := since.pop(key, now())) > 0.01: file.write(json.dumps([*key, began, now()]) + "\n")
        for key, began in since.items(): file.write(json.dumps([*key, began, now()]) + "\n")


class Range:
    def __init__(self, name): self.prefix, self.left, self.there, self.cursor, self.pattern, self.busy = "s:{%s}:" % name, 150, [], "0", None, False


class Group:
    def __init__(self, name, r):
        self.tag = "{%s}" % name if r.random() < 0.2 else name  # with a tag, its keys and ids share a slot
        self.keys, self.numbers, self.large = ["G%s/%s" % (self.tag, k) for k in "abc"], r.random() < 0.5, r.random() < 0.12
        self.left, self.busy, self.doubts, self.seen = 60, 0, 0, {}


class Worker(Loop):
    """Keeps so many connections of each kind at every node:

    single  one request or transaction at a time       deep   pipelines of up to 40 mixed requests, or 80 plain ones
    probe   reads, without waiting for replies, so that a paused or cut-off node has fresh ones to answer
    scan    whole passes of SCAN                       flood  transfers and reads at the rate given, without waiting
    mixed   the same, with plain writes, MULTI and WATCH among them
    shed    the same rate, with each TXN sent twice so that it is shed, and with statuses of receipts and listings of ranges among them
    watch   one WATCH at a time, held for up to 25 s
    tick    appends to lists that no transaction locks
    look    reads all of those now and then, with nothing ahead, so that a leader that wakes from a pause meets them first
    range   creates, deletes and renames the keys of ranges, and lists them with a cursor that goes from node to node
    """

    def __init__(self, name, folder, zero, shared, seed, retention, kinds):
        super().__init__(name, folder, zero)
        self.shared, self.r, self.kinds, self.count = shared, random.Random("%s/%s" % (seed, name)), kinds, 0
        self.retention, self.short = retention, retention < 600
        self.keys, self.ids, self.later, self.seen, self.committed = [], [], [], {}, collections.deque(maxlen=20)
        self.lists, self.counters, self.old = [self.fresh("L") for _ in range(6)], [self.fresh("D") for _ in range(6)], collections.deque(maxlen=400)
        self.groups, self.uses, self.quiet = [], collections.Counter(), [self.fresh("L") for _ in range(16)]
        self.ranges, self.receipts = [Range(self.token()) for _ in range(4)], collections.deque(maxlen=20)

    def token(self):
        self.count += 1
        return "%s%06x" % (self.name, self.count)

    def fresh(self, letter):
        self.keys.append(letter + self.token())
        return self.keys[-1]

    def use(self, pool, limit, count):
        """Some different keys of a pool, the first being hot, and how often each was written before."""
        for i in {int(len(pool) * self.r.random() ** 2) for _ in range(count)}:
            if self.uses[pool[i]] == limit:
                self.old.append(pool[i]); pool[i] = self.fresh(pool[i][0])
            self.uses[pool[i]] += 1
            yield pool[i], self.uses[pool[i]] - 1

    # Transactions with ids, and their resends.

    def id(self, c, letter, tag=""):
        """Half of the ids are dated."""
        r, id = self.r, letter + self.token() + tag
        if r.random() < 0.5: return id
        ahead = r.choice([r.uniform(-0.2, 0.2) - 2 * (r.random() < 0.2), r.uniform(0, 2)] + [r.uniform(2, 9)] * 6 + ([] if self.short else [600] * 24))
        return "%s@%d" % (id, (time.time() + ahead + (self.shared[SHIFTS + c.node] if r.random() < 0.3 else 0)) * 1000)

    def txn(self, c, id, ops, then=None, eager=0.25):
        r, until = self.r, []
        if r.random() < (0.7 if self.short else 0.3):
            ahead = r.choice([r.uniform(-0.2, 0.2) - 2 * (r.random() < 0.2), r.uniform(0, 2), r.uniform(2, 6), r.uniform(2, 6)] + ([] if self.short else [600] * 4))
            if r.random() < 0.3: ahead += self.shared[SHIFTS + c.node]  # a client that shares its node's wrong clock
            until = ["UNTIL", int((time.time() + ahead) * 1000)]
        words, copies = ["TXN", id] + until + ops, [0]
        def answered(sent, reply):
            if then: then(sent, reply)
            if committed(reply) and id[0] == "f": self.committed.append(id)
            if isinstance(reply, list): self.receipts.append(id)
            if reply == "!lost" or str(reply).startswith("-INDOUBT"): self.ids.append(id)
            if unsure(reply) and copies[0] < 3 and r.random() < 2 * eager:
                copies[0] += 1
                self.after(r.choice([0, 0.005, 0.1, 1]), words, resent)
            elif r.random() < eager / 3: self.after(0, ["TXN.STATUS", id])
        def resent(sent, reply):
            if unsure(reply) and copies[0] < 3 and r.random() < 0.5:
                copies[0] += 1
                self.after(r.random(), words, resent)
            if reply == "!lost" or str(reply).startswith("-INDOUBT"): self.ids.append(id)
        c.send(words, answered)
        if c.kind == "shed": c.send(words, resent)
        if r.random() < eager / 4: self.ids.append(id)
        if r.random() < eager:
            how = r.random()
            if how < 0.5:
                for _ in range(r.randint(1, 3)): self.after(0, words, resent)
            elif how < 0.6: self.after(0, ["TXN.STATUS", id])
            else: self.after(r.uniform(0, 40), words, resent); self.after(r.uniform(0, 12), ["TXN.STATUS", id])
        return words

    def after(self, delay, words, then=None):
        self.count += 1
        heapq.heappush(self.later, (self.now() + delay, self.count, words, then))

    # Lists and counters.

    def saw(self, words, reply):
        for key, value in zip(words[1:], reply if isinstance(reply, list) else [reply]):
            if key[0] == "L" and str(value)[0] == "$": self.seen[key] = value[1:]

    def some(self):
        pool = self.old if self.old and self.r.random() < 0.15 else self.r.choice([self.lists, self.counters])
        return pool[int(len(pool) * self.r.random() ** 2)]

    def graph_read(self, c):
        r, key = self.r, self.some()
        if r.random() < 0.5: c.send(["MGET"] + sorted({self.some() for _ in range(r.randint(2, 6))}), self.saw)
        else: c.send(["STRLEN", key] if key[0] == "L" and r.random() < 0.2 else ["GET", key], self.saw)

    def graph_txn(self, c):
        r, ops = self.r, []
        for key, n in self.use(self.counters, 31, r.randint(1, 3)): ops += ["ADD", key, 4 ** n] if r.random() < 0.7 else ["ADDMIN", key, 4 ** n, 0]
        if r.random() < 0.2:
            for key, _ in self.use(self.lists, 30, 1):
                old = self.seen.get(key, "")
                ops += (["IFEQ", key, old] if old else ["IFABSENT", key]) + ["SET", key, old + self.token() + ","]
        tag, own = "{%s}" % ops[1] if r.random() < 0.25 else "", ops[1]
        for _ in range(r.choice([0, 0, 0, 0, 1, 1, 3])):  # a receipt, perhaps of a key that it writes
            read = ["GET", own if r.random() < 0.3 else self.some()]
            ops = read + ops if r.random() < 0.3 else ops + read
        self.txn(c, self.id(c, "l", tag), ops)

    def plain_write(self, c):
        for key, n in self.use(*self.r.choice([(self.lists, 30), (self.counters, 31)]), 1): c.send(["APPEND", key, self.token() + ","] if key[0] == "L" else ["INCRBY", key, 4 ** n])

    def graph_write(self, c):
        r = self.r
        many = r.random() < 0.4
        commands = [["APPEND", key, self.token() + ","] for key, _ in self.use(self.lists, 30, r.randint(1, 3) if many else 1)] if many or r.random() < 0.7 else []
        if not commands or many and r.random() < 0.4: commands += [["INCRBY", key, 4 ** n] for key, n in self.use(self.counters, 31, 1)]
        if many:
            commands += [["GET", self.some()] for _ in range(r.randint(0, 2))]
            commands = [["MULTI"]] + r.sample(commands, len(commands)) + [["EXEC"]]
        for words in commands: c.send(words)

    def tick(self, c):
        self.r.shuffle(self.quiet)
        for key, _ in self.use(self.quiet, 30, 1): c.send(["APPEND", key, self.token() + ","])

    def look(self, c):
        for key in self.quiet: c.send(["GET", key])

    # Closed groups.

    def group(self):
        self.groups = [g for g in self.groups if g.left > 0 and g.doubts < 5]
        ready = [g for g in self.groups if g.busy < 8][-3:]
        if len(ready) < 2:
            ready.append(Group(self.token(), self.r)); self.groups.append(ready[-1]); self.keys.append(ready[-1].keys)
        g = self.r.choice(ready)
        g.left -= 1; g.busy += 1
        def then(words, reply):
            g.busy -= 1; g.doubts += unsure(reply) and not reply.startswith(("-TRYAGAIN", "-REFUSED"))
            if words[0] in ("GET", "MGET"):
                g.seen.update((k, v[1:]) for k, v in zip(words[1:], reply if isinstance(reply, list) else [reply]) if str(v)[0] == "$")
        return g, then

    def value(self, g):
        r = self.r
        if g.numbers: return r.choice([r.randint(0, 12)] * 12 + [2 ** 63 - r.randint(1, 6), "x" + self.token()])
        if g.large and r.random() < 0.25: return "<%s:%d>" % (self.token(), r.choice([511, 512, 512, 513, 1016, 1023, 1024, 1025]))  # about what a receipt may have
        if g.large and r.random() < 0.6: return "<%s:%d>" % (self.token(), 2 ** 20 - r.choice([0, 7, 8, 100]) if r.random() < 0.03 else 1000 + int(2 ** r.uniform(4, 17.5)))
        return "v" + self.token()

    def group_command(self, g, reading):
        r = self.r
        key, keys = r.choice(g.keys), r.sample(g.keys, r.randint(2, 3))
        if r.random() < 0.2:
            if not reading and (g.large or r.random() < 0.6): return [r.choice(["RENAME", "RENAME", "RENAMENX"]), keys[0], keys[r.random() < 0.95]]
            if not reading and g.numbers and r.random() < 0.6: return ["INCRBYFLOAT", key, r.choice(["0.5", "-0.5", "1.5", "2", "0.1", "1e1"])]
            if not reading: return ["SETRANGE", key, r.choice([0, 0, 1, 2, 7, 11]), r.randint(1, 9) if g.numbers else "s" + self.token()[-4:]]
            if not g.large: return ["GETRANGE", key, r.choice([0, 0, 0, 1, 3, -4, -30]), r.choice([-1, -1, -1, 0, 5, -3, 99])]
        if reading: return r.choice([["GET", key], ["MGET"] + keys, ["MGET"] + g.keys, ["MGET"] + g.keys, ["EXISTS"] + keys, ["STRLEN", key], ["TYPE", key]])
        name = r.choice("SET SET SETNX GETSET GETDEL DEL UNLINK MSET MSET MSETNX".split() + ("INCR DECR INCRBY DECRBY INCRBY" if g.numbers else "APPEND APPEND INCR").split())
        if name == "SET": return [name, key, self.value(g)] + r.choice([[], [], ["NX"], ["XX"], ["GET"], ["XX", "GET"], ["NX", "GET"]])
        if name in ("SETNX", "GETSET"): return [name, key, self.value(g)]
        if name in ("DEL", "UNLINK"): return [name] + keys
        if name in ("MSET", "MSETNX"): return [name] + [w for k in keys for w in (k, self.value(g))]
        return [name, key] + ([r.randint(1, 9)] if name.endswith("BY") else ["+" + self.token()] if name == "APPEND" else [])

    def group_ops(self, g):
        r, ops = self.r, []
        if g.numbers and r.random() < 0.6:
            (a, b), n = r.sample(g.keys, 2), r.randint(1, 9)
            return ["ADDMIN", a, -n, 0] + ["IFEXISTS", b] * (r.random() < 0.2) + ["ADD", b, n + (r.random() < 0.3)] + ["GET", r.choice(g.keys)] * (r.random() < 0.3)
        for _ in range(r.randint(1, 4)):
            name, key = r.choice(["SET", "SET", "DEL", "IFEQ", "IFABSENT", "IFEXISTS", "GET", "GET"] + ["GET"] * 3 * g.large + (["ADD", "ADD", "ADDMIN"] if g.numbers else ["SET"])), r.choice(g.keys)
            ops += [name, key] + {"SET": [self.value(g)], "IFEQ": [g.seen.get(key, "0")], "ADD": [r.randint(1, 9)], "ADDMIN": [-r.randint(1, 6), r.choice([0, 0, 3, -2])]}.get(name, [])
        return ops

    def group_read(self, c):
        g, then = self.group()
        c.send(self.group_command(g, True), then)

    def group_txn(self, c):
        g, then = self.group()
        id = self.id(c, "g", g.tag)
        self.txn(c, id, self.group_ops(g), then)
        self.ids.append(id)
        if not (self.short and "@" in id) and self.r.random() < 0.12: self.after(self.r.choice([0, 0, 0.05]), ["TXN", id] + self.group_ops(g) + ["DEL", g.keys[0]] * 5)

    def group_plain(self, c):
        g, then = self.group()
        c.send(self.group_command(g, self.r.random() < 0.2), then)

    def group_write(self, c):
        (g, then), r = self.group(), self.r
        if r.random() < 0.55: return c.send(self.group_command(g, False), then)
        commands = [["MULTI"]] + [self.group_command(g, r.random() < 0.3) for _ in range(r.randint(1, 3))]
        def finish():
            for words in commands: c.send(words)
            c.send(["EXEC"], then)
        if r.random() < 0.6 and not c.rest:
            c.send(["WATCH"] + r.sample(g.keys, r.randint(1, 2)))
            if c.kind == "single":
                c.rest = finish
                c.due = self.now() + r.choice([0, 0, 0.02, 0.2, 0.2, 3 * r.random() ** 4])
                return
        finish()

    def long_watch(self, c):
        """Watches a key of a group of its own across faults. Others then touch it, its neighbour, or nothing."""
        r, g = self.r, Group(self.token(), self.r)
        self.keys.append(g.keys)
        (key, neighbour, written), wait = g.keys, r.choice([1, 3, 8, 25]) * r.uniform(0.5, 1)
        for words in r.choice([[], [], [["SET", key, "1"]], [["SET", key, "1"], ["DEL", key]]]) + [["WATCH", key]]: c.send(words)
        touch = r.choice([key, neighbour, neighbour])
        for words in r.choice([[["SET", touch, "1"]], [["SET", touch, "2"], ["DEL", touch]], [["TXN", "g" + self.token(), "SET", touch, "3", "DEL", touch]], [["TXN", "g" + self.token(), "ADD", touch, 1, "IFEQ", written, "no"]]]):
            self.after(wait * r.uniform(0, 0.3), words)
        c.rest, c.due = lambda: [c.send(words) for words in (["MULTI"], ["SET", written, "v" + self.token()], ["EXEC"])], self.now() + wait

    # Ranges.

    def range_write(self, c):
        r = self.r
        self.ranges = [x if x.left > 0 else Range(self.token()) for x in self.ranges]
        x, y, how = r.choice(self.ranges), r.choice(self.ranges), r.random()
        def fresh(where):
            where.left -= 1; self.keys.append("%s%s%s" % (where.prefix, r.choice("0129AZaz~"), self.token()))
            return self.keys[-1]
        def made(*pairs): return lambda _, reply: [where.there.append(key) for where, key in pairs if reply == "+OK" or committed(reply)]
        if how < 0.35 and x.there:
            old = x.there.pop(r.randrange(len(x.there)))
            if how < 0.1: c.send(["DEL", old])
            elif how < 0.2: self.txn(c, self.id(c, "s"), ["DEL", old])
            else: c.send(["RENAME", old, new := fresh(y)], made((y, new)))
        elif how < 0.55: c.send(["SET", new := fresh(x), 1], made((x, new)))
        elif how < 0.75: c.send(["MSET", a := fresh(x), 1, b := fresh(y), 1], made((x, a), (y, b)))
        else: self.txn(c, self.id(c, "s"), ["SET", a := fresh(x), 1, "SET", b := fresh(y), 1], made((x, a), (y, b)))

    def range_read(self, c):
        """A range has one pass at a time, so its pages follow each other in the history."""
        r, x = self.r, self.r.choice(self.ranges)
        if x.busy or r.random() < 0.1: return c.send(["KEYS", x.prefix + r.choice(["*", "*", "a*"])])
        if x.cursor == "0": x.pattern = x.prefix + r.choice(["*", "*", "*", "0*", "[0-9]*"])
        def then(_, reply): x.busy, x.cursor = False, reply[0][1:] if page(reply) else "0" if str(reply).startswith("-ERR invalid cursor") else x.cursor
        x.busy = True
        c.send(["SCAN", x.cursor, "MATCH", x.pattern] + r.choice([[], ["COUNT", 3], ["COUNT", 10], ["COUNT", 25]]), then)

    # The ledger, and requests whose replies name them.

    def transfer(self, c):
        r, id = self.r, self.id(c, "f")
        group, (a, b), n = int(ACCOUNT_GROUPS * r.random() ** 3), r.sample(range(8), 2), r.randint(1, 100)
        ops = ["ADDMIN", "A%d/%d" % (group, a), -n, 0, "ADD", "A%d/%d" % (group, b), n, "ADD", "r:{%s}" % id, 1]
        if r.random() < 0.04: ops = ["ADD", "r:{%s}" % id, 1] * r.randint(2, 9) + r.choice([["IFABSENT", "c:%d" % r.randrange(CONSTANTS)], ["IFEXISTS", "c:none"]])
        elif r.random() < 0.12: ops += r.choice([["GET", ops[-2]], ["IFEXISTS", "c:%d" % r.randrange(CONSTANTS)], ["GET", "c:%d" % r.randrange(CONSTANTS), "GET", ops[-2]]] * 3 + [["GET", ops[1]]])
        self.keys.append("r:{%s}" % id)
        self.txn(c, id, ops, eager=0.04 if c.kind in OPEN else 0.25)

    def status(self, c):
        if self.receipts: c.send(["TXN.STATUS", self.r.choice(self.receipts)])

    def ledger_read(self, c):
        r, how = self.r, self.r.random()
        if how < 0.3: c.send(["MGET"] + ["A%d/%d" % (g, k) for g in [int(ACCOUNT_GROUPS * r.random() ** 3)] for k in range(8)])
        elif how < 0.6 and self.committed: c.send(["GET", "r:{%s}" % r.choice(self.committed)])
        else: c.send(["GET", "c:%d" % r.randrange(CONSTANTS)])

    def once(self, c):
        c.send(["ECHO", self.token()] if self.r.random() < 0.2 else ["INCRBY", self.fresh("u"), self.count])

    def scan(self, c):
        def then(_, reply):
            if page(reply): c.cursor = reply[0][1:]
        c.send(["SCAN", c.cursor, "MATCH", "c:*", "COUNT", 1000], then)

    def run(self):
        r, shared = self.r, self.shared
        menu = lambda **weights: [getattr(self, name) for name, n in weights.items() for _ in range(n)]
        careful = menu(graph_read=5, graph_txn=4, graph_write=2, group_read=3, group_txn=3, group_write=4, transfer=2, ledger_read=2, once=1)
        menus = {"single": careful, "deep": careful, "probe": menu(graph_read=4, ledger_read=1), "watch": menu(long_watch=1), "tick": menu(tick=1), "look": menu(look=1), "range": menu(range_write=1, range_read=1),
                 "flood": menu(transfer=180, ledger_read=8, graph_read=5, graph_txn=5, group_read=1, group_txn=1)}
        menus["mixed"] = menus["flood"] + menu(once=2, graph_write=2, group_write=2)
        menus["shed"] = menu(transfer=150, graph_txn=6, status=40, range_write=2, range_read=2)
        overlapping = menu(graph_read=3, graph_txn=3, group_read=1, group_txn=1)
        merged = menu(plain_write=3, once=3, group_plain=2)  # long runs of plain commands, which share commits
        connected, last, owed = -1, self.now(), 0
        while not shared[STOP]:
            now = self.now()
            if now - connected > 0.1:
                connected, have = now, collections.Counter((c.node, c.kind) for c in self.connections)
                for node in [k for k in range(len(shared) - NODES) if shared[NODES + k]]:
                    for kind, wanted in self.kinds.items():
                        if have[node, kind] < (wanted if kind != "scan" else node in (0, 3)) and not self.connect(node, kind): break
            active = [] if shared[PAUSE] else self.connections[:]
            for c in active:
                if c.due > now or c.kind in OPEN or len(c.waiting) > (200 if c.kind == "probe" else 0): continue
                c.due = now + r.expovariate({"single": 25, "deep": 3, "probe": 25, "scan": 20, "watch": 5, "tick": 8, "look": 0.5, "range": 12}[c.kind])
                if c.rest: c.rest(); c.rest = None
                elif c.kind == "scan": self.scan(c)
                else:
                    choices = overlapping if c.kind == "deep" and r.random() < 0.4 else merged if c.kind == "deep" and r.random() < 0.2 else menus[c.kind]
                    for _ in range(r.choice([8, 20, 80] if choices is merged else [2, 4, 8, 16, 40]) if c.kind == "deep" else 1): r.choice(choices)(c)
                    if c.kind == "deep" and r.random() < 0.01: c.flush(); c.close("client")  # a client that walks away
            owed, last = min(owed + (now - last) * shared[FLOOD], shared[FLOOD] / 4), now
            room = [c for c in active if c.kind in OPEN and len(c.waiting) < (2500 if c.kind == "flood" else 200)]
            while owed >= 8 and room:
                c, owed = r.choice(room), owed - 8
                for _ in range(8): r.choice(menus[c.kind])(c)
            able = [c for c in active if c.open and c.kind in ("deep", "single", "flood") and not c.rest and len(c.waiting) < 2500]
            while able and self.later and self.later[0][0] <= now: r.choice(able).send(*heapq.heappop(self.later)[2:])
            self.turn(0.004)
        progress, waiting = self.now(), -1
        while waiting and self.now() - progress < 60:  # the faults are over, so every request must get its reply
            self.turn(0.05)
            before, waiting = waiting, sum(len(c.waiting) for c in self.connections)
            if waiting != before: progress = self.now()
        for c in self.connections[:]: c.close("patience")
        self.file.close()
        with open(self.file.name.replace("clients-", "keys-"), "w") as f: json.dump([self.keys, list(dict.fromkeys(self.ids))], f)
