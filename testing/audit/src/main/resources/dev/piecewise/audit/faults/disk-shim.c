/*
 * Stands between a process and its disk (LD_PRELOAD), and makes some files slow, full, hung or unable
 * to sync. It takes its orders from a file that the audit has mapped too: see DiskShim.java.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

enum { NONE, SLOW, FULL, FAILING_SYNC, HUNG };

static struct orders {
  int32_t trouble;
  int32_t delay_micros;
  int64_t hits;
  char pattern[PATH_MAX];
} *orders;

__attribute__((constructor)) static void map_orders(void) {
  const char *path = getenv("PIECEWISE_DISK_ORDERS");
  int file = path ? open(path, O_RDWR | O_CLOEXEC) : -1;
  if (file >= 0) {
    void *mapped = mmap(NULL, sizeof *orders, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    orders = mapped == MAP_FAILED ? NULL : mapped;
    close(file);
  }
}

/* If this trouble is upon this file now, how many calls it has hit, this one included; else 0. */
static int64_t hit(int trouble, int file) {
  if (!orders || __atomic_load_n(&orders->trouble, __ATOMIC_ACQUIRE) != trouble) return 0;
  char link[32], path[PATH_MAX];
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  ssize_t length = readlink(link, path, sizeof path - 1);
  if (length < 0) return 0;
  path[length] = 0;
  if (fnmatch(orders->pattern, path, 0) != 0) return 0;
  return __atomic_add_fetch(&orders->hits, 1, __ATOMIC_RELAXED);
}

static int fail(int error) {
  errno = error;
  return -1;
}

/* A hung disk holds up each write and sync until the trouble ends, and then carries it out. */
static void wait_while_hung(int file) {
  if (hit(HUNG, file)) {
    while (__atomic_load_n(&orders->trouble, __ATOMIC_ACQUIRE) == HUNG) usleep(10000);
  }
}

/* The write that fills the disk gets half way, and later ones nowhere. */
static int has_room(int file, size_t *count) {
  wait_while_hung(file);
  int64_t hits = hit(FULL, file);
  if (hits == 1 && *count > 1) *count /= 2;
  return hits <= 1;
}

static int can_sync(int file) {
  wait_while_hung(file);
  if (hit(SLOW, file)) usleep(orders->delay_micros);
  return !hit(FAILING_SYNC, file);
}

#define REAL(name)                        \
  ({                                      \
    static typeof(name) *real;            \
    if (!real) real = dlsym(RTLD_NEXT, #name); \
    real;                                 \
  })

int fsync(int file) { return can_sync(file) ? REAL(fsync)(file) : fail(EIO); }

int fdatasync(int file) { return can_sync(file) ? REAL(fdatasync)(file) : fail(EIO); }

ssize_t write(int file, const void *bytes, size_t count) {
  return has_room(file, &count) ? REAL(write)(file, bytes, count) : fail(ENOSPC);
}

ssize_t pwrite(int file, const void *bytes, size_t count, off_t at) {
  return has_room(file, &count) ? REAL(pwrite)(file, bytes, count, at) : fail(ENOSPC);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
  return has_room(file, &count) ? REAL(pwrite64)(file, bytes, count, at) : fail(ENOSPC);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
  wait_while_hung(file);
  return hit(FULL, file) ? fail(ENOSPC) : REAL(writev)(file, parts, count);
}

int fallocate(int file, int mode, off_t at, off_t length) {
  wait_while_hung(file);
  return hit(FULL, file) ? fail(ENOSPC) : REAL(fallocate)(file, mode, at, length);
}
