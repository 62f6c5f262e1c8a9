"""Three nodes share one core, and 64 threads of default Redisson send batches of one INCR and 2,000 SETs. With `control`, four threads do."""
from apps import *

SOURCE = """
void main(String[] args) {
  var config = new org.redisson.config.Config().setCodec(org.redisson.client.codec.StringCodec.INSTANCE);
  config.useSingleServer().setAddress("redis://127.0.0.1:" + args[0]);
  var redisson = org.redisson.Redisson.create(config);
  long end = System.currentTimeMillis() + 25_000;
  String value = "x".repeat(1_000);
  try (var threads = Executors.newCachedThreadPool()) {
    IntStream.range(0, Integer.parseInt(args[1])).forEach(thread -> threads.execute(() -> {
      for (int round = 0; System.currentTimeMillis() < end; round++) {
        var batch = redisson.createBatch();
        batch.getAtomicLong("n" + thread + "-" + round).incrementAndGetAsync();
        for (int index = 0; index < 2_000; index++) batch.getBucket(thread + "-" + index % 50).setAsync(value);
        try { batch.execute(); } catch (org.redisson.client.RedisException _) { LockSupport.parkNanos(50_000_000); }
      }
    }));
  }
  System.exit(0);
}
"""
cores = os.sched_getaffinity(0)
os.sched_setaffinity(0, {min(cores)})
c = Cluster(3, 4)
os.sched_setaffinity(0, cores - {min(cores)})
with open(SCRATCH + "/Batches.java", "w") as file: file.write(SOURCE)
with open(PROJECT + "/testing/system-tests/target/test.classpath") as file: jars = [it for it in file.read().strip().split(":") if not it.startswith(PROJECT)]
java = os.path.join(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
ran = subprocess.run([java, "-Xmx2500m", "-cp", ":".join(jars), SCRATCH + "/Batches.java", str(PORT), "4" if CONTROL else "64"], capture_output=True, text=True)
need(ran.returncode == 0, ran.stderr[-500:])
counts = [int(insist(0, "GET", key)) for key in insist(0, "KEYS", "n*")]
repeated = sum(count > 1 for count in counts)
finish(int(repeated > 0), repeated, "of", len(counts), "batches that ran their INCR ran it more than once")
