// Preloaded into a node or a witness, to slow its disk and shift its clock. The file that SLOW_FILE
// names holds the knobs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// In microseconds, but for the clock's seconds. For the first STALL of every PERIOD, syncs stand
// still.
enum { SYNC, READ, STALL, PERIOD, CLOCK };

static volatile long none[8], *knobs = none;

__attribute__((constructor)) static void begin() {
  if (getenv("SLOW_FILE"))
    knobs = mmap(0, 64, PROT_READ, MAP_SHARED,
                 syscall(SYS_openat, AT_FDCWD, getenv("SLOW_FILE"), O_RDONLY), 0);
}

static int named(int fd, char *part) {
  char link[40], path[400] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  return readlink(link, path, 399) > 0 && strstr(path, part);
}

static void wait_(int k) {
  for (long done = 0; done < knobs[k]; done += 50000)
    usleep(knobs[k] - done < 50000 ? knobs[k] - done : 50000);
}

static void disk(int fd) {
  if (!(knobs[SYNC] || knobs[STALL]) || !(named(fd, "/node-") || named(fd, "/witness-"))) return;
  wait_(SYNC);
  struct timespec s;
  clock_gettime(CLOCK_MONOTONIC, &s);
  long period = knobs[PERIOD],
       left = period ? knobs[STALL] - (s.tv_sec * 1000000 + s.tv_nsec / 1000) % period : 0;
  if (left > 0) usleep(left);
}

#define REAL(name)           \
  static typeof(name) *real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

int fsync(int fd) {
  REAL(fsync);
  disk(fd);
  return real(fd);
}

int fdatasync(int fd) {
  REAL(fdatasync);
  disk(fd);
  return real(fd);
}

ssize_t pread(int fd, void *b, size_t n, off_t at) {
  REAL(pread);
  if (knobs[READ] && named(fd, ".sst")) wait_(READ);
  return real(fd, b, n, at);
}

ssize_t pread64(int fd, void *b, size_t n, off64_t at) {
  REAL(pread64);
  if (knobs[READ] && named(fd, ".sst")) wait_(READ);
  return real(fd, b, n, at);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  REAL(clock_gettime);
  int result = real(clock, now);
  Dl_info caller;
  if (clock == CLOCK_REALTIME && knobs[CLOCK] && dladdr(__builtin_return_address(0), &caller) &&
      strstr(caller.dli_fname, "libjvm"))
    now->tv_sec += knobs[CLOCK];
  return result;
}
