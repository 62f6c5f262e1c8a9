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
