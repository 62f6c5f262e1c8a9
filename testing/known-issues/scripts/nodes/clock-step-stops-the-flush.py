"""One node's wall clock is set back by ten minutes while RocksDB writes a table file. Clients store 5 MiB of documents a second, and pay
through that node. Wall clocks may jump, so the payments must go on. A library steps the clock for that process, and treats
its deadlines on the wall clock as the kernel would.

Arguments: one | three [control]      (how many nodes; in the control the same step comes while no file is being written)
"""
from preloaded import *
from private import in_memory
import urllib.request

NODES = 3 if "three" in sys.argv else 1
STEP = r'''
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <time.h>
static volatile long back;
static void step(void) { if (!back && unlink(getenv("TRIGGER")) == 0) back = 600; }
int clock_gettime(clockid_t id, struct timespec *t) {
  static int (*real)(clockid_t, struct timespec *); if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(id, t);
  if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) t->tv_sec -= back;
  return result;
}
int gettimeofday(struct timeval *v, void *zone) {
  struct timespec t; clock_gettime(CLOCK_REALTIME, &t); v->tv_sec = t.tv_sec; v->tv_usec = t.tv_nsec / 1000; return 0;
}
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *until) {
  static int (*real)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *); if (!real) real = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  struct timespec t = *until; char name[16];
  int on_the_wall_clock = t.tv_sec > 1000000000;
  prctl(PR_GET_NAME, name);
  if (getenv("AT_ONCE") || (on_the_wall_clock && !strcmp(name, "rocksdb:high"))) step();
  if (on_the_wall_clock) t.tv_sec += back;
  return real(c, m, &t);
}
'''
in_memory()
c = Nodes(NODES, 3)
env = {**preload(c, STEP), **({"AT_ONCE": "1"} if CONTROL else {})}
restart_with(c, env, 0); need(c.wait(60), "a healthy cluster")
need(until(lambda: any(x["leader"] == 0 for x in c.status()["shards"]), 60, 1), "a lead on node 0")
stepped = lambda: not os.path.exists(env["TRIGGER"])
open(env["TRIGGER"], "w").close()
if CONTROL: need(until(stepped, 10), "the step")
payments, stored = [], []


def store():
    client = Client(NODES - 1, 3)
    while True:
        if client.call("SET", "doc:%d" % random.randrange(2000), os.urandom(65536)) == "OK": stored.append(1)
        time.sleep(.02)


def pay():
    client = Client(0, 3)
    while True:
        payments.append((now(), client.call("TXN", os.urandom(8).hex(), "ADD", "a%d" % random.randrange(10**6), -1, "ADD", "b%d" % random.randrange(10**6), 1)[:9]))
        time.sleep(.1)


def probe(path):
    try: return urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.80:%d/%s" % (PORT, path), timeout=5).status
    except urllib.error.HTTPError as refusal: return refusal.code


for job in (store, store, pay, pay, pay): threading.Thread(target=job, daemon=True).start()
need(until(stepped, 60), "the step"); say("node 0's clock is set back")
for _ in range(7):
    began = now(); time.sleep(10)
    replies = collections.Counter(reply for sent, reply in list(payments) if sent >= began)
    say("%d MiB stored; payments: %s; node 0's /ready %d and /health %d" % (len(stored) // 16, dict(replies), probe("ready"), probe("health")))
print(c.log(0, 4), end=""); say(c.brief())
late = collections.Counter(reply for sent, reply in list(payments) if sent >= began - 20)
finish(int(late["COMMITTED"] < .9 * late.total() or not late), "40 to 70 s after the step, %d of %d payments commit" % (late["COMMITTED"], late.total()))
