"""Loaders send TXN calls with fresh ids and read their replies, as redis-cli --pipe does. One more joins every 0.4 s.
Arguments: [LOADERS [SECONDS_BETWEEN]]"""
from verdict import *
LOADERS, GAP, EACH = int((sys.argv + [8])[1]), float((sys.argv + [.4, .4])[2]), 15_000


def load(name, count, replies):
    s = socket.create_connection(("127.0.0.1", PORT), 120)
    data = b"".join(encode("TXN", "%s.%d" % (name, i), "SET", "%s:%d" % (name, i), i) for i in range(count))
    threading.Thread(target=s.sendall, args=(data,), daemon=True).start()
    lines = s.makefile("rb")
    replies.append(collections.Counter(lines.readline().split()[0].decode() for _ in range(count)))


def run(name, loaders, gap, count):
    replies = []
    threads = [threading.Thread(target=load, args=("%s%d" % (name, i), count, replies)) for i in range(loaders)]
    for t in threads: t.start(); time.sleep(gap)
    for t in threads: t.join()
    need(len(replies) == loaders, "all replies")
    return dict(sum(replies, collections.Counter()))


def main():
    c = Cluster(3, 16)
    need(c.wait(), "a healthy cluster")
    say("control, one loader:", run("warm", 1, 0, 2 * EACH)); time.sleep(3)
    replies = run("load", LOADERS, GAP, EACH)
    return set(replies) != {"+COMMITTED"}, "%d loaders with fresh ids and no fault got %s" % (LOADERS, replies)


judge(main)
