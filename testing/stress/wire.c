// A delay line for the packets between peers, on the device tun0. The file argv[1] has four ints
// for each pair (from * 16 + to): delay and jitter in microseconds, loss in parts of 10,000, and
// kbit/s (0 for no cap).
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

typedef struct Packet {
  struct Packet *next;
  long due;
  int size;
  unsigned char bytes[];
} Packet;

long now() {
  struct timespec s;
  clock_gettime(CLOCK_MONOTONIC, &s);
  return s.tv_sec * 1000000 + s.tv_nsec / 1000;
}

int main(int n, char **v) {
  volatile int (*link)[4] = mmap(0, 4096, PROT_READ, MAP_SHARED, open(v[1], O_RDONLY), 0);
  int fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK), size;
  struct ifreq r = {.ifr_name = "tun0", .ifr_flags = IFF_TUN | IFF_NO_PI};
  if (ioctl(fd, TUNSETIFF, &r)) return 1;
  static Packet *head[256], *tail[256];
  static long busy[256];
  static unsigned char b[65536];
  for (;;) {
    for (int k = 0; k < 64 && (size = read(fd, b, sizeof b)) > 0; k++) {
      int pair = ((b[15] - 1) & 15) * 16 + ((b[19] - 1) & 15);
      long t = now();
      if (b[0] >> 4 != 4 || lrand48() % 10000 < link[pair][2]) continue;
      if (link[pair][3]) {
        if (busy[pair] > t + 100000) continue;
        t = busy[pair] = (busy[pair] > t ? busy[pair] : t) + size * 8000L / link[pair][3];
      }
      Packet *p = malloc(sizeof *p + size);
      *p = (Packet){0, t + link[pair][0] + lrand48() % (link[pair][1] + 1), size};
      memcpy(p->bytes, b, size);
      if (head[pair])
        tail[pair]->next = p;
      else
        head[pair] = p;
      tail[pair] = p;
    }
    long t = now(), next = t + 100000;
    for (int k = 0; k < 256; k++) {
      for (Packet *p; (p = head[k]) && p->due <= t; free(p)) {
        write(fd, p->bytes, p->size);
        head[k] = p->next;
      }
      if (head[k] && head[k]->due < next) next = head[k]->due;
    }
    ppoll(&(struct pollfd){fd, POLLIN}, 1, &(struct timespec){0, (next - t) * 1000}, 0);
  }
}
