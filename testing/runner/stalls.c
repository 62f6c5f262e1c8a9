/* Preloaded by stall-tests, whose head describes the kinds of stall and their settings. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

static int disk, slow, pauses, threads, freeze;
static int64_t least, most, every, slow_ms;
static uint64_t seed;
static char job[256], list[4096];

static int64_t setting(const char *name, int64_t usual) { return getenv(name) ? atoll(getenv(name)) : usual; }

static uint64_t mix(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

/* System calls, since some tests fake the C library's clock. */
static int64_t millis(int clock) {
  struct timespec now;
  syscall(SYS_clock_gettime, clock, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void rest(int64_t ms) {
  struct timespec left = {ms / 1000, ms % 1000 * 1000000};
  while (syscall(SYS_nanosleep, &left, &left) < 0 && errno == EINTR) {}
}

/* Only a job's JVMs stall. The runner gives each job a TMPDIR of its own. */
__attribute__((constructor)) static void begin(void) {
  const char *kinds = getenv("STALL_KINDS"), *folder = getenv("TMPDIR"), *outer = getenv("STALL_OUTER");
  if (!kinds || !folder || !outer || !strcmp(folder, outer) || strcmp(program_invocation_short_name, "java")) return;
  snprintf(job, sizeof job, "%s", folder);
  snprintf(list, sizeof list, "%s", getenv("STALL_LIST"));
  for (; *folder; folder++) seed = mix(seed + *folder);
  least = setting("MIN_MS", 200), most = setting("MAX_MS", 2500), slow_ms = setting("SLOW_MS", 40);
  every = setting("EVERY_MS", 6000);
  if (most < least) most = least;
  if (every <= most) every = most + 1;
  disk = !!strstr(kinds, "disk"), slow = !!strstr(kinds, "slow");
  pauses = !!strstr(kinds, "pause"), threads = !!strstr(kinds, "thread"), freeze = !!strstr(kinds, "freeze");
  cpu_set_t cores;
  if (strstr(kinds, "cpu") && !sched_getaffinity(0, sizeof cores, &cores)) {
    for (int core = CPU_SETSIZE - 1; CPU_COUNT(&cores) > 1; core--) CPU_CLR(core, &cores);
    sched_setaffinity(0, sizeof cores, &cores);
  }
}

/* Processes that have the same key work out the same stalls from the clock. */
static void stall(const char *kind, uint64_t key, int64_t period) {
  static int64_t listed;
  int64_t now = millis(CLOCK_MONOTONIC) + mix(key) % period;
  uint64_t draw = mix(key + now / period);
  int64_t length = least + draw % (most - least + 1);
  int64_t end = now / period * period + mix(draw) % (period - length) + length;
  if (now < end - length || now >= end) return;
  int error = errno;
  if (__atomic_exchange_n(&listed, end, __ATOMIC_RELAXED) != end) {
    char line[400];
    int64_t time = millis(CLOCK_REALTIME) % 86400000;
    int size = snprintf(line, sizeof line, "%02ld:%02ld:%02ld.%03ld UTC %s %ld ms, pid %d of %s\n", time / 3600000,
                        time / 60000 % 60, time / 1000 % 60, time % 1000, kind, end - now, getpid(), job);
    int file = open(list, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644);
    if (file >= 0) syscall(SYS_write, file, line, size), close(file);
  }
  rest(end - now);
  errno = error;
}

static void at_sync(void) {
  static uint64_t count;
  if (slow) rest(mix(seed + getpid() + __atomic_add_fetch(&count, 1 << 20, __ATOMIC_RELAXED)) % (slow_ms + 1));
  if (disk) stall("disk", seed, every);
}

static void at_io(void) {
  if (pauses) stall("pause", mix(seed + getpid()), 4 * every);
  if (threads) stall("thread", mix(~seed + gettid()), 4 * every);
  if (freeze) stall("freeze", mix(seed), every);
}

/* A thread's sleep ends late, so that periodic work falls behind. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *lock, const struct timespec *end) {
  static typeof(pthread_cond_timedwait) *real;
  if (!real) real = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2");
  if (!real) real = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  int result = real(condition, lock, end);
  if (threads && result == ETIMEDOUT) pthread_mutex_unlock(lock), at_io(), pthread_mutex_lock(lock);
  return result;
}

#define WRAP(type, name, before, after, parameters, ...) \
  type name parameters {                                 \
    static typeof(name) *real;                           \
    if (!real) real = dlsym(RTLD_NEXT, #name);           \
    before;                                              \
    type result = real(__VA_ARGS__);                     \
    after;                                               \
    return result;                                       \
  }
WRAP(int, fsync, at_sync(), , (int f), f)
WRAP(int, fdatasync, at_sync(), , (int f), f)
WRAP(ssize_t, write, at_io(), , (int f, const void *b, size_t n), f, b, n)
WRAP(ssize_t, writev, at_io(), , (int f, const struct iovec *v, int n), f, v, n)
WRAP(ssize_t, send, at_io(), , (int f, const void *b, size_t n, int o), f, b, n, o)
WRAP(ssize_t, read, , at_io(), (int f, void *b, size_t n), f, b, n)
WRAP(ssize_t, recv, , at_io(), (int f, void *b, size_t n, int o), f, b, n, o)
WRAP(int, epoll_wait, , at_io(), (int f, struct epoll_event *e, int n, int t), f, e, n, t)
