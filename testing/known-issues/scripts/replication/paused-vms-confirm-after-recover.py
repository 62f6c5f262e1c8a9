"""The host of nodes 1 and 2 pauses its virtual machines, and `recover --lost 1,2` gives them up. Then the host lets them run.
QEMU with kvm-clock stops all of a guest's clocks during a pause, its uptime too. A small library does that here.
The woken nodes reach the witness and their clients, but not yet node 0. They must confirm no write and answer no read with an old value.
No lease can ensure that, so they do both until their next renewal, and the script cannot tell if they go on for longer.

Arguments: [control]      (in the control their clocks count the pause, as after SIGSTOP)
"""
import struct
from scenes import *

CLOCKS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
static volatile long *hidden;
__attribute__((constructor)) static void begin(void) { hidden = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("TRIGGER"), O_RDONLY), 0); }
static struct timespec shifted(const struct timespec *t, int sign) {
  long n = t->tv_sec * 1000000000L + t->tv_nsec + (hidden ? sign * *hidden : 0);
  return (struct timespec) {n / 1000000000L, n % 1000000000L};
}
int clock_gettime(clockid_t id, struct timespec *t) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  for (;;) {
    long before = hidden ? *hidden : 0;
    int result = real(id, t);
    if (result || id < 0 || id == CLOCK_PROCESS_CPUTIME_ID || id == CLOCK_THREAD_CPUTIME_ID) return result;
    *t = shifted(t, -1);
    if (!hidden || before == *hidden) return 0;
  }
}
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *t) {
  static int (*real)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  struct timespec later = shifted(t, 1);
  return real(c, m, &later);
}
"""
for attempt in range(1 if CONTROL else 4):
    c = Nodes(3, 6, "--no-balance")
    env = {"LD_PRELOAD": c.root + "/clocks.so", "TRIGGER": c.root + "/hidden"}
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", env["LD_PRELOAD"], "-xc", "-", "-ldl"], input=CLOCKS, text=True, check=True)
    clock = os.open(env["TRIGGER"], os.O_RDWR | os.O_CREAT); os.pwrite(clock, bytes(8), 0)
    os.environ.update(env); restart(c, 1, 2)
    for name in env: del os.environ[name]
    need(c.wait(90, lambda s: all(x["state"] == "healthy" for x in s["shards"]) and {1, 2} <= {x["leader"] for x in s["shards"]}), "a healthy cluster")
    status = c.status()
    keys = [(x["leader"], "{%s}" % key_on(status, x["id"])) for x in status["shards"] if x["leader"] != 0]
    readers, writers = ([(Client(node, 20), key) for node, key in keys] for _ in range(2))
    for _, key in keys: need(insist(0, "SET", key, "old") == "OK", "the first writes")
    for _ in range(50):
        for client, key in readers: client.call("GET", key)
        for client, key in writers: client.call("TXN", key + os.urandom(4).hex(), "ADD", key + "warm", 1)
    stopped = time.monotonic_ns(); freeze(c, 1, 2); cut([0], [1, 2])
    time.sleep(3)
    need(c.verb("recover", "--lost", "1,2", "--accept-data-loss", "--timeout", "90s").returncode == 0 and all(insist(0, "SET", key, "new") == "OK" for _, key in keys), "recover, and writes after it")
    reads, writes, stop = [], [], threading.Event()
    def read(client, key):
        while not stop.wait(.002): reads.append(client.call("GET", key))
    def write(client, key):
        while not stop.wait(.002):
            if client.call("TXN", name := key + os.urandom(4).hex(), "SET", name, 1) == "COMMITTED": writes.append((now(), name))
    threads = [threading.Thread(target=work, args=each, daemon=True) for work, all_ in ((read, readers), (write, writers)) for each in all_]
    for t in threads: t.start()
    time.sleep(.2)
    if not CONTROL: os.pwrite(clock, struct.pack("q", time.monotonic_ns() - stopped), 0)
    woke = now(); resume(c, 1); resume(c, 2)
    time.sleep(5); stop.set(); c.kill(1, 2); sh("nft delete table inet t")
    for t in threads: t.join()
    say("reads:", dict(collections.Counter(str(reply)[:12] for reply in reads)))
    lost = [at for at, name in writes if insist(0, "GET", name) is None]
    need(max(lost, default=woke) - woke < 3, "the bound: a woken node stops at its next renewal, a second later")
    if lost or "old" in reads:
        finish(1, "after recover had ended, the woken nodes answered %d reads with the old value, and COMMITTED for %d transactions that are lost, the last %.2f s after they woke" % (
            reads.count("old"), len(lost), max(lost, default=woke) - woke))
    say("this attempt showed nothing\n" + c.log(1, 12)); c.kill(0)
finish(0, "the woken nodes confirmed nothing, and read nothing old")
