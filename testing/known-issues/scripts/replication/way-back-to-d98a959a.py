"""A local cluster of d98a959a is upgraded. That build must then refuse a node's folder with exit code 2, or serve. It goes back to its cold copy,
without erasing the witness, and confirms a write. A second upgrade must serve that. OLD_PROJECT may name the build, which is otherwise made here."""
from scenes import *
import cluster
NEW, OLD = PROJECT, os.environ.get("OLD_PROJECT")
if not OLD:
    OLD = tempfile.mkdtemp(dir=os.environ.get("WORK")); atexit.register(shutil.rmtree, OLD)
    build = "git -C %s archive d98a959a | tar -x && MAVEN_ARGS=-o ./piecewise --help" % NEW
    need(subprocess.run(build, shell=True, cwd=OLD, stdout=subprocess.DEVNULL).returncode == 0, "the build of d98a959a")


def run(project, *verb):
    cluster.PROJECT = project
    return c.verb(*verb).returncode == 0


cluster.PROJECT = OLD
c = Nodes(1, 1)
need(run(OLD, "down"), "the stop"); clone(c.data(0), c.data(0) + ".snapshot"); shutil.copy(c.dir + "/cluster.json", c.root)
need(run(NEW, "up") and insist(0, "SET", "k", "upgraded") == "OK" and run(NEW, "down"), "the upgrade")
shutil.copy(c.root + "/cluster.json", c.dir)
old = subprocess.run(["timeout", "20", OLD + "/piecewise", "node", "--config", c.dir + "/cluster.json", "--id", "0", "--data", c.data(0)], capture_output=True)
faults = ["d98a959a ends with %d on the upgraded folder" % old.returncode] * (old.returncode not in (2, 124))
go_back(c, 0)
need(run(OLD, "up") and insist(0, "SET", "k", "back") == "OK" and run(OLD, "down"), "the way back")
cluster.PROJECT = NEW
c.undo.append(c.begin("up").kill)
faults += ["the second upgrade does not serve"] * (insist(0, "GET", "k", limit=25) != "back")
finish(int(bool(faults)), ", and ".join(faults) or "both ways work")
