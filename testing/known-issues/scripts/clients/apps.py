"""What the scripts about clients share."""
import queue
from faults import *

HERE, CONTROL = os.path.dirname(os.path.abspath(__file__)), "control" in sys.argv[1:]
SCRATCH = tempfile.mkdtemp(prefix="apps", dir=os.environ.get("WORK"))
atexit.register(shutil.rmtree, SCRATCH, True)


def node_js(source, *args):
    os.environ["NODE_PATH"] = PROJECT + "/testing/system-tests/node_modules:/usr/share/nodejs"
    return ["node", HERE + "/" + source, *map(str, args)]


class Program:
    """A process that answers each line with a line."""
    def __init__(self, command):
        self.p, self.lines = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True), queue.Queue()
        atexit.register(self.p.kill)
        threading.Thread(target=lambda: ([self.lines.put(l.strip()) for l in self.p.stdout], self.lines.put("!ended")), daemon=True).start()

    def line(self, limit=90):
        try: return self.lines.get(timeout=limit)
        except queue.Empty: return "!silent"

    def tell(self, *words): print(*words, file=self.p.stdin, flush=True)

    def ask(self, *words, limit=90):
        self.tell(*words)
        return self.line(limit)


def pipeline_as_redis_py(pieces, login=(), between=lambda: None, before_retry=lambda: None, read_seconds=0):
    """Stands in for default redis-py: it writes all, then reads, and begins again after a broken connection or NOAUTH. None means that it raised."""
    for attempt in range(4):
        client, replies = Client(0, 30), []
        if client.many([*login, ("CLIENT", "SETINFO", "LIB-NAME", "redis-py")])[-1] == "OK":
            try:
                for index, piece in enumerate(pieces):
                    if index and not attempt: between()
                    client.s.sendall(b"".join(encode(*command) for command in piece))
                for _ in range(sum(map(len, pieces))):
                    if client.f.peek(1)[:1] == b"I": return None  # The line that is not RESP.
                    replies.append(str(client.read())[:40])
                    if replies[-1].startswith("-NOAUTH"): raise OSError(replies[-1])
                    time.sleep(read_seconds)
                return replies
            except OSError: pass
            finally: client.f.close(); client.s.close()
        if not attempt: before_retry()
