"""Three machines are described by their names. As Debian's installer and cloud-init leave it, each one's /etc/hosts gives its own name
127.0.1.1. The nodes listen on 0.0.0.0, and each can connect to the others' ports. They must form a cluster, or else say what is wrong.

Arguments: [control]      (in the control each machine's own name has its real address)
"""
from scenes import *
from witnesses import witnesses

sh("ip link add lan type bridge && ip addr add 10.9.0.100/24 dev lan && ip link set lan up")
root = tempfile.mkdtemp(dir=os.environ.get("WORK")); atexit.register(shutil.rmtree, root, True)
open(root + "/list", "w").write("pay0\npay1\npay2\n")
machines = []
for n in range(3):
    address = lambda m: "127.0.1.1" if m == n and not CONTROL else "10.9.0.%d" % (m + 1)
    open("%s/hosts%d" % (root, n), "w").write("127.0.0.1 localhost\n" + "".join("%s pay%d\n" % (address(m), m) for m in range(3)))
    p = subprocess.Popen(["unshare", "-nm", "sh", "-c", "mount --bind %s/hosts%d /etc/hosts && echo && exec sleep 300" % (root, n)], stdout=subprocess.PIPE)
    p.stdout.readline(); atexit.register(p.kill); machines.append(["nsenter", "-n", "-m", "-t", str(p.pid)])
    sh("ip link add v%d type veth peer name eth0 netns %d && ip link set v%d master lan up" % (n, p.pid, n))
    sh(" ".join(machines[n]) + " sh -c 'ip link set lo up && ip addr add 10.9.0.%d/24 dev eth0 && ip link set eth0 up'" % (n + 1))
addresses = ",".join(witnesses("10.9.0.100"))


def node(n, *flags):
    p = subprocess.Popen([*machines[n], PROJECT + "/piecewise", "node", "--cluster", "books", "--shards", "2", "--hosts", root + "/list", "--insecure", "--witnesses", addresses,
                          "--listen", "0.0.0.0:7400,0.0.0.0:7900", "--data", "%s/m%d/data" % (root, n), *flags],
                         stdin=subprocess.DEVNULL, stdout=open("%s/log%d" % (root, n), "a"), stderr=subprocess.STDOUT)
    atexit.register(p.kill)
    return p


def write():
    client = Client(0, 3)
    try: client.s = socket.create_connection(("10.9.0.1", 7400), 3)
    except OSError: return False
    client.f = client.s.makefile("rb")
    return client.call("SET", "alice", 1) == "OK"


log = lambda: open(root + "/log0").read().replace(root, "")
for n in range(3):
    if node(n, "--found").wait():
        finish(0 if "127.0.1.1" in log() or "loopback" in log() else 2, "the founding was refused:", log()[-300:].strip())
nodes = [node(n) for n in range(3)]
serves = until(write, 60, 1)
print("".join("        | " + line[:260] + "\n" for line in log().splitlines()[-6:]), end="")
if serves: finish(0, "the cluster serves")
if "127.0.1.1" in log() or "loopback" in log(): finish(0, "the log names the cause")
need(all(p.poll() is None for p in nodes), "a node has exited")
reach = "import socket; [socket.create_connection((name, 7900), 3) for name in ('pay1', 'pay2')]"
need(subprocess.run([*machines[0], sys.executable, "-c", reach]).returncode == 0, "pay0 reaches the other nodes' peer ports")
finish(1, "no cluster after 60 s, though pay0 reaches both peer ports by name. Its log does not name the cause")
