"""Four nodes, so one is spare, and repair after 15 s. Needs gcc.

  sector  every read of one sector in one table file of node 0 fails with EIO. It holds 300 MB. Any other file, and any new one, is well
  hung    every sync of node 0 blocks
"""
from faults import *
import glob
FAULT = r"""
static int is_bad(int fd, off_t from, size_t count) {
  struct stat file, bad;
  if (from < 0 || !getenv("SECTOR") || from >= atol(getenv("SECTOR")) + 512 || from + count <= atol(getenv("SECTOR"))) return 0;
  return fstat(fd, &file) == 0 && stat(getenv("TRIGGER"), &bad) == 0 && file.st_ino == bad.st_ino && file.st_dev == bad.st_dev;
}
ssize_t pread64(int fd, void *to, size_t count, off_t from) {
  static ssize_t (*real)(int, void *, size_t, off_t);
  if (!real) real = dlsym(RTLD_NEXT, "pread64");
  if (is_bad(fd, from, count)) { errno = EIO; return -1; }
  return real(fd, to, count, from);
}
ssize_t pread(int fd, void *to, size_t count, off_t from) { return pread64(fd, to, count, from); }
ssize_t read(int fd, void *to, size_t count) {
  static ssize_t (*real)(int, void *, size_t);
  if (!real) real = dlsym(RTLD_NEXT, "read");
  if (count >= 4096 && is_bad(fd, lseek(fd, 0, SEEK_CUR), count)) { errno = EIO; return -1; }
  return real(fd, to, count);
}
static void hang(void) { while (!getenv("SECTOR") && access(getenv("TRIGGER"), F_OK) == 0) usleep(100000); }
int fdatasync(int fd) { hang(); return ((int (*)(int)) dlsym(RTLD_NEXT, "fdatasync"))(fd); }
int fsync(int fd) { hang(); return ((int (*)(int)) dlsym(RTLD_NEXT, "fsync"))(fd); }
"""
how = mode("sector")
c = Nodes(4, 4, "--no-balance", "--repair-after", 15)
env = preload(c, FAULT)
keys = fill(1, tag_in(0, 4095), 10, 10)
if how == "sector":
    for tag in tag_in(8192, 12287), tag_in(12288, 16383): fill(1, tag, 1500, 100000, 40)
    c.kill(0); c.spawn(0); need(c.wait(), "a restart"); time.sleep(10)
c.kill(0)
if how == "sector":
    # A hard link names the bad file wherever it is moved, and keeps its inode from being used again.
    os.link(max(glob.glob(c.data(0) + "/table/*.sst"), key=os.path.getsize), env["TRIGGER"])
    os.environ["SECTOR"] = str(os.path.getsize(env["TRIGGER"]) * 9 // 10); say("bad sector at", os.environ["SECTOR"], "; folder of", c.disk(0), "MiB")
os.environ.update(env); c.spawn(0)
for name in [*env, "SECTOR"]: os.environ.pop(name, None)
if how == "hung":
    need(c.wait(), "a healthy cluster"); open(env["TRIGGER"], "w").close()
end, client, slow = now() + 75, Client(1), 0
while now() < end:
    began = now(); client.call("SET", keys[0], 1); slow = max(slow, now() - began); time.sleep(.1)
seen, text = c.status(), open(c.data(0) + ".log").read()
need("serves again" in text or "aside" in text if how == "sector" else seen["nodes"][0].get("disk_hung"), "the fault is met")
ill = [x["id"] for x in seen["shards"] if 0 in x["replicas"] and seen["nodes"][0]["state"] != "up"]
print(c.log(0, 4), end=""); c.show(c.verb("status"))
say("longest wait %.1f s" % slow)
c.kill(1); c.spawn(1); c.answer(1)
reply = insist(2, "GET", keys[1], limit=20)
finish(int(bool(ill)), "after 75 s node 0 is %s and has restarted %d times; shards %s are unrepaired beside a spare node; after a restart of node 1 a read gets %r"
       % (seen["nodes"][0]["state"], text.count("serves again"), ill, reply[:9]))
