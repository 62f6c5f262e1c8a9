// An open-loop ledger client: TXN transfers (Zipf) and a quarter as many GETs. It resends by id,
// with back-off, and audits a sample of the balances. usage: load NODES ACCOUNTS ZIPF RESEND_MS
// PATIENCE_MS BACKOFF_MS CONNECTIONS_PER_NODE [VIA_MASK]. Standard input takes "rate N" and "stop".
// It prints JSON: for each 100 ms of CLOCK_MONOTONIC, what was sent and answered then, and the
// waits of the requests that began then.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <math.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#define TICKS 12000
#define BINS 64
#define Q 4096
#define WHEEL 8192
#define AUDITED 3000

typedef struct {
  long a, b;
  double began;
  int next, ra, rb;
  short amount, tries, node;
  char read, done, sent, outcome;
  unsigned short turn;
} Request;

typedef struct {
  int fd, head, tail, out, in;
  double retry, heard;
  int q[Q];
  unsigned short turn[Q];
  char ob[1 << 18], ib[1 << 16];
} Link;

typedef struct {
  int began, transfers, reads, late, refused, doubt, resent, failed, expired, bins[BINS];
  float worst;
} Tick;

typedef struct {
  int request, next;
  unsigned short turn;
} Timer;

Request *R;
Link *L;
Tick T[TICKS];
Timer *timers;
int wheel[WHEEL], spare, timerCount, count, open_, nodes, per, mask, resend, patience, backoff;
long accounts, wall, delta[AUDITED], before[AUDITED], wrong, salt;
double zipf, zero, t, silent[64];

double now() {
  struct timespec s;
  clock_gettime(CLOCK_MONOTONIC, &s);
  return s.tv_sec + s.tv_nsec / 1e9;
}

Tick *tick(double at) {
  int i = (at - zero) * 10;
  return &T[i < TICKS ? i : TICKS - 1];
}

long draw() {
  double u = drand48(), e = 1 - zipf;
  long r =
      zipf ? pow(u * (pow(accounts + .5, e) - pow(.5, e)) + pow(.5, e), 1 / e) - .5 : u * accounts;
  return r < 0 ? 0 : r < accounts ? r : accounts - 1;
}

long account(long rank) { return (rank * 2654435761L + 12345) % accounts; }

int audited(long rank) { return rank % 32 == 7 && rank / 32 < AUDITED ? rank / 32 : -1; }

int bulk(char *p, char *s) { return sprintf(p, "$%zu\r\n%s\r\n", strlen(s), s); }

void id(int i, char *s) {
  sprintf(s, "{%lx.%x}@%ld", salt, i, wall + (long)((R[i].began - zero) * 1000) + 60000);
}

void later(int i, int ms) {
  int k = spare ? spare : ++timerCount;
  if (spare) spare = timers[k].next;
  int at = ((long)((t - zero) * 200) + 1 + ms / 5) % WHEEL;
  timers[k] = (Timer){i, wheel[at], R[i].turn};
  wheel[at] = k;
}

int dial(int node) {
  int fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), one = 1;
  struct sockaddr_in a = {AF_INET, htons(7400 + node), {htonl(0x7f000001)}};
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &one, 4);
  connect(fd, (void *)&a, sizeof a);
  struct pollfd p = {fd, POLLOUT};
  if (poll(&p, 1, 1) == 1 && p.revents == POLLOUT) return fd;
  close(fd);
  return -1;
}

void finish(int i, int good) {
  Request *r = &R[i];
  Tick *k = tick(r->began);
  double ms = (t - r->began) * 1000;
  r->done = 1;
  open_--;
  if (!good) {
    k->failed++;
    return;
  }
  int bin = ms < 1 ? 0 : 1 + log2(ms) * 4;
  k->bins[bin < BINS ? bin : BINS - 1]++;
  if (ms > k->worst) k->worst = ms;
  if (r->read)
    tick(t)->reads++;
  else
    tick(t)->transfers++;
}

void send_(int i) {
  Request *r = &R[i];
  r->turn++;
  if ((t - r->began) * 1000 > patience) {
    finish(i, 0);
    return;
  }
  for (int n = 0; n < 24; n++) {
    int c = lrand48() % (nodes * per), node = c / per;
    Link *l = &L[c];
    if (l->fd < 0 || l->tail - l->head >= Q || l->out > sizeof l->ob - 600 ||
        (n < 16 && (silent[node] || (r->tries && node == r->node))))
      continue;
    char s[99], *p = l->ob + l->out;
    if (r->read)
      p += sprintf(p, "*2\r\n$3\r\nGET\r\n$16\r\nacct:%011ld\r\n", r->a);
    else {
      p += sprintf(p, "*12\r\n$3\r\nTXN\r\n");
      id(i, s);
      p += bulk(p, s);
      p += sprintf(p, "$6\r\nADDMIN\r\n$16\r\nacct:%011ld\r\n", r->a);
      sprintf(s, "-%d", r->amount);
      p += bulk(p, s);
      p += sprintf(p, "$1\r\n0\r\n$3\r\nADD\r\n$16\r\nacct:%011ld\r\n", r->b);
      p += bulk(p, s + 1);
      sprintf(s, "j:{%lx.%x}", salt, i);
      p += sprintf(p, "$3\r\nSET\r\n");
      p += bulk(p, s);
      p += sprintf(p, "$64\r\n%020ld %020ld %022d\r\n", r->a, r->b, r->amount);
    }
    if (l->head == l->tail) l->heard = t;
    l->out = p - l->ob;
    l->turn[l->tail % Q] = r->turn;
    l->q[l->tail++ % Q] = i;
    r->node = node;
    r->sent = 1;
    if (r->tries) tick(t)->resent++;
    int wait = resend << (r->tries < 3 ? r->tries : 3), left = patience - (t - r->began) * 1000 + 5;
    r->tries++;
    later(i, wait < left ? wait : left);
    return;
  }
  later(i, 100);
}

void again(int i, int turn) {
  Request *r = &R[i];
  if (r->done || r->turn != turn) return;
  r->turn++;
  int ms = backoff > 5 ? backoff << (r->tries < 7 ? r->tries - 1 : 6) : backoff;
  if (ms > 1000) ms = 1000;
  later(i, ms * (.5 + drand48() / 2));
}

void outcome(int i, char *s) {
  Request *r = &R[i];
  int o = s[1] == 'C' ? 1 : 2;
  if (r->outcome) {
    wrong += r->outcome != o;
    return;
  }
  r->outcome = o;
  if (o == 1 && r->ra >= 0) delta[r->ra] -= r->amount;
  if (o == 1 && r->rb >= 0) delta[r->rb] += r->amount;
}

void reply(int i, int turn, char *s) {
  Request *r = &R[i];
  if (*s != '-') {
    if (!r->read) outcome(i, s);
    if (!r->done)
      finish(i, 1);
    else
      tick(t)->late++;
    return;
  }
  if (s[1] == 'I' && s[2] == 'N')
    tick(t)->doubt++;
  else if (s[1] == 'T' || s[1] == 'R')
    tick(t)->refused++;
  else if (s[1] == 'E' && s[2] == 'X')
    tick(t)->expired++;
  else if (wrong++ < 3)
    fprintf(stderr, "%.80s\n", s);
  again(i, turn);
}

void drop(Link *l) {
  close(l->fd);
  l->fd = -1;
  l->retry = t + .2;
  for (; l->head < l->tail; l->head++)
    again(l->q[l->head % Q], l->turn[l->head % Q]);
  l->in = l->out = 0;
}

// Asks in batches until every command has an answer. Gives false if that takes a minute.
int insist(int n, void (*words)(int, char *), void (*take)(int, char *)) {
  char *got = calloc(n + 1, 1), s[999];
  int left = n;
  double end = now() + 60;
  for (int turn = 0; left && now() < end; turn++) {
    int fd = mask >> turn % nodes & 1 ? dial(turn % nodes) : -1;
    if (fd < 0) {
      usleep(20000);
      continue;
    }
    struct timeval limit = {5};
    fcntl(fd, F_SETFL, 0);
    setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
    FILE *in = fdopen(fd, "r"), *out = fdopen(dup(fd), "w");
    for (int at = 0, alive = 1; at < n && alive && now() < end;) {
      int batch[500], k = 0;
      for (; at < n && k < 500; at++)
        if (!got[at]) {
          batch[k++] = at;
          words(at, s);
          fputs(s, out);
        }
      fflush(out);
      for (int j = 0; j < k && (alive = !!fgets(s, 999, in)); j++)
        if (*s != '-' && strncmp(s, "+PENDING", 8)) {
          if (*s == '$' && s[1] != '-') fgets(s, 999, in);
          take(batch[j], s);
          got[batch[j]] = 1;
          left--;
        }
    }
    fclose(in);
    fclose(out);
    if (left) usleep(200000);
  }
  return !left;
}

int *doubts;
long bad;

void get(int k, char *s) { sprintf(s, "GET acct:%011ld\r\n", account(k * 32L + 7)); }

void opening(int k, char *s) { before[k] = atol(s); }

void closing(int k, char *s) { bad += atol(s) != before[k] + delta[k] || atol(s) < 0; }

void status(int k, char *s) {
  char name[99];
  id(doubts[k], name);
  sprintf(s, "TXN.STATUS %s\r\n", name);
}

void settled(int k, char *s) {
  if (s[1] != 'U') outcome(doubts[k], s);
}

int main(int n, char **v) {
  nodes = atoi(v[1]);
  accounts = atol(v[2]);
  zipf = atof(v[3]);
  resend = atoi(v[4]);
  patience = atoi(v[5]);
  backoff = atoi(v[6]);
  per = atoi(v[7]);
  mask = n > 8 ? atoi(v[8]) : -1;
  signal(SIGPIPE, SIG_IGN);
  R = calloc(20000000, sizeof *R);
  timers = calloc(20000000, sizeof *timers);
  L = calloc(nodes * per, sizeof *L);
  if (!insist(AUDITED, get, opening)) return 2;
  struct timespec s;
  clock_gettime(CLOCK_REALTIME, &s);
  wall = s.tv_sec * 1000 + s.tv_nsec / 1000000;
  salt = wall & 0xffffff;
  srand48(wall);
  t = zero = now();
  double rate = 0, due = t, stop = 0;
  long turned = 0;
  struct pollfd P[1025];
  for (int c = 0; c < nodes * per; c++)
    L[c].fd = -1;
  puts("ready");
  fflush(stdout);
  while (!stop || (open_ && t < stop + patience / 1000. + 1)) {
    int links = nodes * per;
    t = now();
    for (int k = 0; k < nodes;
         k++) {  // a node is left out while it owes replies and has sent nothing for 300 ms
      double heard = 0, owed = 1e18;
      for (Link *l = L + k * per; l < L + (k + 1) * per; l++)
        if (l->fd >= 0) {
          if (l->retry > heard) heard = l->retry;
          if (l->head < l->tail && l->heard < owed) owed = l->heard;
        }
      silent[k] = t - owed > .3 && t - heard > .3;
    }
    for (int c = 0; c < links; c++)
      if (L[c].fd < 0 && t > L[c].retry && mask >> c / per & 1) {
        L[c].fd = dial(c / per);
        L[c].retry = L[c].fd < 0 ? t + .2 : t;
      }
    for (; rate && due < t && count < 19999000; due -= log(1 - drand48()) / rate / 1.25) {
      long a = draw(), b = draw();
      while (a == b)
        b = draw();
      R[++count] = (Request){account(a),
                             account(b),
                             due,
                             .ra = audited(a),
                             .rb = audited(b),
                             .amount = 1 + lrand48() % 100,
                             .read = drand48() < .2};
      open_++;
      tick(due)->began++;
      send_(count);
    }
    for (; turned <= (long)((t - zero) * 200); turned++) {
      int k = wheel[turned % WHEEL];
      wheel[turned % WHEEL] = 0;
      while (k) {
        Timer x = timers[k];
        timers[k].next = spare;
        spare = k;
        k = x.next;
        if (!R[x.request].done && R[x.request].turn == x.turn) send_(x.request);
      }
    }
    for (int c = 0; c < links; c++) {
      Link *l = &L[c];
      if (l->fd >= 0 && l->out) {
        int w = write(l->fd, l->ob, l->out);
        if (w > 0)
          memmove(l->ob, l->ob + w, l->out -= w);
        else if (errno != EAGAIN)
          drop(l);
      }
      P[c] = (struct pollfd){l->fd, POLLIN};
    }
    usleep(1000);
    P[links] = (struct pollfd){stop ? -1 : 0, POLLIN};
    poll(P, links + 1, 0);
    t = now();
    if (P[links].revents) {
      char line[99] = {0};
      for (int k = 0; k < 98 && read(0, line + k, 1) == 1 && line[k] != '\n'; k++)
        ;
      if (*line == 'r') {
        if (!rate) due = t;
        rate = atof(line + 5);
      } else
        rate = 0, stop = t;
    }
    for (int c = 0; c < links; c++)
      if (P[c].revents) {
        Link *l = &L[c];
        int got = read(l->fd, l->ib + l->in, sizeof l->ib - l->in);
        if (got <= 0) {
          if (!got || errno != EAGAIN) drop(l);
          continue;
        }
        char *p = l->ib, *end = p + (l->in += got), *e;
        l->heard = l->retry = t;
        while (l->head < l->tail && (e = memchr(p, '\n', end - p)) &&
               (*p != '$' || p[1] == '-' || (e = memchr(e + 1, '\n', end - e - 1)))) {
          int at = l->head++ % Q;
          reply(l->q[at], l->turn[at], p);
          p = e + 1;
        }
        memmove(l->ib, p, l->in = end - p);
      }
  }
  int ticks = (t - zero) * 10 + 1, k = 0;
  for (int c = 0; c < nodes * per; c++)
    if (L[c].fd >= 0) {
      struct linger hard = {1, 0};
      setsockopt(L[c].fd, SOL_SOCKET, SO_LINGER, &hard, sizeof hard);
      close(L[c].fd);
    }
  doubts = calloc(count + 1, 4);
  for (int i = 1; i <= count; i++)
    if (!R[i].read && R[i].sent && !R[i].outcome && (R[i].ra >= 0 || R[i].rb >= 0)) doubts[k++] = i;
  if (k) sleep(3);
  int told = insist(k, status, settled) && insist(AUDITED, get, closing);
  printf("{\"zero\": %f, \"requests\": %d, \"audit\": \"%s\", \"wrong\": %ld, \"ticks\": [", zero,
         count,
         wrong || bad ? "FAILED"
         : told       ? "passed"
                      : "not possible",
         wrong + bad);
  for (int i = 0; i < ticks; i++) {
    Tick *x = &T[i];
    printf("%s[%d,%d,%d,%d,%d,%d,%d,%d,%d,%.0f,[", i ? "," : "", x->began, x->transfers, x->reads,
           x->late, x->refused, x->doubt, x->resent, x->failed, x->expired, x->worst);
    for (int b = 0; b < BINS; b++)
      printf("%s%d", b ? "," : "", x->bins[b]);
    printf("]]");
  }
  puts("]}");
}
