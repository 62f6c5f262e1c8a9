"""usage: files-are-misread.py hosts | retention [control]

hosts:     near misses of no-shards pass for a zone, so the node is founded as one that holds shards.
retention: "retention_seconds": "", as a template with an unset variable leaves, founds the cluster with the default, for good.
"""
from scenes import *
from witnesses import witnesses

SCRATCH = tempfile.mkdtemp(dir=os.environ.get("WORK")); atexit.register(shutil.rmtree, SCRATCH, True)


def found(name, text, *flags):
    """The exit code, what was printed, and the folder's record of its cluster."""
    folder = tempfile.mkdtemp(dir=SCRATCH)
    open(folder + "/" + name, "wb").write(text)
    p = subprocess.run([PROJECT + "/piecewise", *flags], cwd=folder, capture_output=True, text=True, env={**os.environ, "PIECEWISE_JAVA_OPTIONS": "-Xms128m -Xmx256m"})
    return p.returncode, (p.stdout + p.stderr).strip(), next(line for line in open(folder + "/d/owner") if "/" in line) if os.path.exists(folder + "/d/owner") else ""


NODE = ["node", "--id", "0", "--data", "d", "--found"]
if sys.argv[1] == "hosts":
    hosts = iter(range(1, 10))

    def layout(word):
        code, said, owner = found("hosts", ("127.0.0.1\n127.0.0.2\n127.0.0.3\n127.0.0.4 %s\n" % word).encode(), *NODE, "--cluster", "books", "--shards", "4", "--hosts", "hosts",
                                   "--witnesses", ",".join(witnesses("127.0.72.%d" % next(hosts))))
        say(word, "->", code, said[-200:], owner)
        return owner.split("/")[2] if code == 0 else None
    holder = layout("")
    assert holder and layout("no-shards") not in (None, holder)
    misread = [word for word in (["noshards"] if CONTROL else ["--no-shards", "[no-shards]", "coordinator_only"]) if layout(word) == holder]
    if misread: sys.exit("BUG: a host that is marked %s is founded as one that holds shards" % " or ".join(misread))
else:
    nodes = [{"client": "127.0.0.%d:7400" % k, "peer": "127.0.0.%d:7900" % k} for k in (1, 2, 3)]
    description = {"name": "books", "shards": 4, "nodes": nodes, "witnesses": witnesses("127.0.72.1"), "tuning": {"retention_seconds": "86400" if CONTROL else ""}}
    code, said, owner = found("books.json", json.dumps(description).encode(), *NODE, "--config", "books.json")
    if code == 0 and "retention-3600s" in owner: sys.exit("BUG: an empty retention time founds the cluster with 3,600 s, and it says only: " + said.splitlines()[0])
    need("retention" in (said if code else owner), "the founding: " + said)
say("passes")
