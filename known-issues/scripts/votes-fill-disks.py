"""While one shard has no majority, the values that GETSETs return stay with their votes, and fill the disks of the healthy nodes.

Nodes 0-2 get 750 MiB each and hold 180 KB of data. With the argument `control` no node is killed."""
from transactions import *
DISK_MIB, READ_MIB, control = 750, 950, sys.argv[1:] == ["control"]

c, s = one_shard_apart(4)
for node in range(3): c.remount(node, "-t", "tmpfs", "-o", "size=%dm" % DISK_MIB, "tmpfs")
s = healthy(c)
keys = [k for shard in range(3) for k in keys_on(s, shard, 1, "v")]
for k in keys: insist(Client(0), "SET", k, os.urandom(60_000))
used = lambda: [shutil.disk_usage(c.data(n)).used >> 20 for n in range(3)]
refusing = lambda: [n for n in range(3) if Client(n, 3).call("PING") != "PONG"]


def read(mib, seconds):
    """Reads 6 MiB a second until so much has been read. Returns how much that was, and the fullest that a disk has been."""
    done, stop, peak, began = [0] * 6, [], 0, now()
    def work(w):
        client = Client(w % 3)
        while not stop:
            if sum(done) > (now() - began) * (6 << 20) or unsure(client.call("GETSET", keys[w % 3], os.urandom(60_000))): time.sleep(.02)
            else: done[w] += 60_000
    threads = [threading.Thread(target=work, args=(w,), daemon=True) for w in range(6)]
    for t in threads: t.start()
    for second in range(seconds):
        time.sleep(1)
        peak = max(peak, *used())
        if second % 20 == 19: say("read %d MiB; disks hold" % (sum(done) >> 20), used(), "MiB")
        if sum(done) >> 20 >= mib or (peak > DISK_MIB - 60 and refusing()): break
    stop.append(True)
    for t in threads: t.join()
    return sum(done) >> 20, peak


if not control: c.kill(3, 4); say("killed nodes 3 and 4: shard 3 has no majority")
mib, peak = read(READ_MIB, 190)
down = refusing()
if not down: finish(GONE if mib >= READ_MIB else UNDECIDED, "%d MiB were read, and the disks peaked at %d MiB" % (mib, peak))
print(c.log(down[0], 2), end="")
c.start(3); c.start(4)
back = c.wait(int(os.environ.get("PATIENCE", 20)))
finish(SHOWS, "after %d MiB of reads nodes %s had full disks and closed their ports. With all nodes started again the cluster %s, and the disks hold %s MiB"
       % (mib, down, "healed" if back else "did NOT heal", used()))
