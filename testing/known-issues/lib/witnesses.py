"""Witnesses for the scripts that describe their own machines."""
from placement import *


def witnesses(host):
    """Starts three, and returns their addresses."""
    addresses, folder = ["%s:%d" % (host, 7950 + k) for k in range(3)], tempfile.mkdtemp(dir=os.environ.get("WORK"))
    atexit.register(shutil.rmtree, folder, True)
    for k, address in enumerate(addresses):
        atexit.register(subprocess.Popen([PROJECT + "/piecewise", "witness", "run", "--data", "%s/%d" % (folder, k), "--listen", address, "--insecure"],
                                         stdin=subprocess.DEVNULL, stdout=open("%s/%d.log" % (folder, k), "w"), stderr=subprocess.STDOUT).kill)
    need(until(lambda: all("listens on" in open("%s/%d.log" % (folder, k)).read() for k in range(3)), 60), "the witnesses' start")
    return addresses
