"""A description with "client": "0.0.0.0:7400" for each of three machines is accepted. The cluster serves, but status calls it unavailable.

It passes once --found refuses that, or status is right. With "control" each has its own address.
"""
from scenes import *
from witnesses import witnesses
from private import own_mounts

SCRATCH = tempfile.mkdtemp(dir=os.environ.get("WORK")); atexit.register(shutil.rmtree, SCRATCH, True)
env = {**os.environ, "PIECEWISE_JAVA_OPTIONS": "-Xms256m -Xmx512m -XX:-UsePerfData"}
own_mounts()
sh("mount -t tmpfs none /run && ip link add br0 type bridge && ip addr add 10.0.0.100/24 dev br0 && ip link set br0 up")
for k in (1, 2, 3):
    sh("ip netns add m{0} && ip link add v{0} type veth peer name eth0 netns m{0} && ip link set v{0} master br0 up && ip -n m{0} link set lo up"
       " && ip -n m{0} addr add 10.0.0.{0}/24 dev eth0 && ip -n m{0} link set eth0 up".format(k))
nodes = [{"client": "10.0.0.%d:7400" % k if CONTROL else "0.0.0.0:7400", "peer": "10.0.0.%d:7900" % k} for k in (1, 2, 3)]
json.dump({"name": "books", "shards": 4, "nodes": nodes, "witnesses": witnesses("10.0.0.100")}, open(SCRATCH + "/books.json", "w"))
on = lambda id, *words: ["ip", "netns", "exec", "m%d" % (id + 1), PROJECT + "/piecewise", *words]
node = lambda id, *words: on(id, "node", "--config", SCRATCH + "/books.json", "--id", str(id), "--data", "%s/d%d" % (SCRATCH, id), *words)
for id in range(3):
    p = subprocess.run(node(id, "--found"), env=env, capture_output=True, text=True)
    if p.returncode: finish(0 if "0.0.0.0" in p.stderr else 2, "the founding was refused:", p.stderr.strip()[-300:])
for id in range(3): atexit.register(subprocess.Popen(node(id, "--insecure"), env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
client = Client(0)
for _ in range(60):
    time.sleep(1)
    try: client.s = socket.create_connection(("10.0.0.2", 7400), 5); client.f = client.s.makefile("rb")
    except OSError: continue
    if client.call("MSET", *[word for k in range(50) for word in (k, k)]) == "OK": break
else: say("the cluster does not serve"); sys.exit(2)
time.sleep(5)
status = json.loads(subprocess.run(on(0, "status", "--connect", "10.0.0.1:7400", "--json"), capture_output=True, text=True).stdout)
states = [x["state"] for x in status["shards"]]
if "unavailable" in states:
    sys.exit("BUG: every shard takes writes, but status has %d of 4 unavailable, and NODES gives %s" % (states.count("unavailable"), client.call("NODES")))
say("passes")
