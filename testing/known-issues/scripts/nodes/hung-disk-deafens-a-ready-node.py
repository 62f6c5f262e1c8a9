"""One node's disk hangs while the others take writes. Some seconds later that node reads no request and hears no leader, for as long as the hang lasts, and /ready stays 200.

Every request must get a reply, and after 4 s with no leader /ready must be 503. A library hangs the syncs of that one process. With `control`, they do not hang.
"""
from preloaded import *
from private import in_memory
import urllib.request

HUNG, VALUE_BYTES = 2, 50000
in_memory()
c = Nodes(3, 16)
env = preload(c, "".join('int %s(int fd) { char link[40], path[400] = {0}; sprintf(link, "/proc/self/fd/%%d", fd); if (readlink(link, path, 399) > 0 && strstr(path, "/node-")) hang();'
                         ' return ((int (*)(int)) dlsym(RTLD_NEXT, "%s"))(fd); }\n' % (name, name) for name in ("fsync", "fdatasync")))
restart_with(c, env, HUNG)
hang, thaw = lambda: open(env["TRIGGER"], "w").close(), lambda: os.path.exists(env["TRIGGER"]) and os.remove(env["TRIGGER"])
c.undo.append(thaw)
need(c.wait(90), "a healthy cluster")
address = json.load(open(c.dir + "/cluster.json"))["nodes"][HUNG]["http"]


def http(path):
    try: return urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://" + address + path, timeout=3).status
    except urllib.error.HTTPError as e: return e.code


written, stop = collections.Counter(), threading.Event()
def load(node):
    client = Client(node)
    while not stop.wait(.04): written.update(client.many([["SET", "k%d" % random.randrange(1000), os.urandom(VALUE_BYTES)] for _ in range(2)]))
for n in range(4): threading.Thread(target=load, args=(n % 2,), daemon=True).start()

time.sleep(3)
if not CONTROL: hang()
began, before, client = now(), written["OK"], Client(HUNG, 20)
while now() - began < 60:
    asked = now(); reply = client.call("GET", "absent"); waited = now() - asked
    if reply is not None: say("GET: %s after %.1f s; /ready %s, /health %s; %d MB written since" % (reply, waited, http("/ready"), http("/health"), (written["OK"] - before) * VALUE_BYTES / 1e6))
    if reply == "!lost": break
    time.sleep(1)
else: finish(0, "the node answered every request")

stop.set(); time.sleep(5)
print(c.log(HUNG, 2), end="")
client = Client(HUNG, 20)
replies, ready = [client.call("PING"), client.call("PING")], http("/ready")
say("with no load, two PINGs on a new connection got", replies, "and /ready is", ready, "; another node answers", Client(0).call("SET", "x", 1))
if "!lost" in replies and ready == 200: finish(1, "a node whose disk hangs left GET and PING without a reply for 20 s each, and its /ready was 200")
finish(0, "the node answers again, or says that it is not ready")
