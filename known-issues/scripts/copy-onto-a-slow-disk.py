"""An empty node whose disk writes table files at 8 MiB/s must copy one shard of 400 MiB, with no load and no fault.

That should take about a minute. Needs gcc, for a preloaded library that slows those writes down.
Arguments: [MiB a second]
"""
import os, sys
os.environ["PIECEWISE_NODE_OPTIONS"] = "-Xms512m -Xmx2g"  # The standard limit, from which the memtables' size follows.
from cluster import *

MIB, RATE = 400, int(sys.argv[1]) if sys.argv[1:] else 8
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
ssize_t write(int fd, const void *bytes, size_t count) {
  static ssize_t (*real)(int, const void *, size_t);
  char link[40], path[500] = {0};
  if (!real) real = dlsym(RTLD_NEXT, "write");
  sprintf(link, "/proc/self/fd/%d", fd);
  if (count > 4096 && readlink(link, path, 499) > 0 && strstr(path, ".sst")) usleep(count / RATE / 1.048576);
  return real(fd, bytes, count);
}
"""


def finish(code, line):
    print(line)
    sys.exit(code)


def fill(worker):
    client = Client(worker % 3, 30)
    for i in range(worker, MIB * 8, 4):
        for _ in range(100):
            if client.call("SET", "k%d" % i, os.urandom(128 << 10)) == "OK": break
            time.sleep(.2)


def main():
    c = Cluster(3, 1, "--repair-after", 100000)
    subprocess.run(["gcc", "-shared", "-fPIC", "-DRATE=%d" % RATE, "-o", c.root + "/slow.so", "-xc", "-", "-ldl"], input=SHIM, text=True, check=True)
    workers = [threading.Thread(target=fill, args=(w,)) for w in range(4)]
    for w in workers: w.start()
    for w in workers: w.join()
    time.sleep(8)
    if not c.wait(30): finish(2, "UNKNOWN: the cluster is not healthy before the test")
    c.kill(2)
    shutil.rmtree(c.data(2)); os.mkdir(c.data(2))
    c.start(2, env={"LD_PRELOAD": c.root + "/slow.so"})
    began, given_up = now(), 0
    while now() - began < 170 and given_up < 5:
        time.sleep(10)
        report = c.report(2)
        given_up = report["marks"].get("table copy given up", 0)
        say("replica:", [r["state"] for r in report["replicas"]], "copies given up:", given_up)
        if report["complete"]: finish(0, "OK: repaired in %.0f s; %d copies were given up" % (now() - began, given_up))
    if given_up < 5: finish(2, "UNKNOWN: not repaired, but only %d copies were given up" % given_up)
    finish(1, "BUG: not repaired after %.0f s; %d copies were given up, and each began again at the first key" % (now() - began, given_up))


try: main()
except Exception as trouble: finish(2, "UNKNOWN: %r" % trouble)
