package dev.piecewise.runtime;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * What each part of the runtime costs, on traffic shaped like a replicated store's. Its arguments
 * are an empty folder and the names of the parts to measure.
 */
final class RuntimeBenchmark {
  record Row(long version, Bytes value) {}

  record Append(Ref<Object> from, long term, long index, List<Disk.Change> changes) {}

  private static final int REPLICAS = 64;
  private static final int WINDOW = 16;
  private static final Interface<Object> FACE = Interface.of("replica", Object.class);
  private static final Codec CODEC = Codec.of(List.of(FACE), List.of(Append.class, Row.class));
  private static final SplittableRandom random = new SplittableRandom(1);

  private RuntimeBenchmark() {}

  public static void main(String[] arguments) throws InterruptedException {
    for (String part : List.of(arguments).subList(1, arguments.length)) {
      Path folder = Path.of(arguments[0], part);
      int steps = 4_000_000;
      long cpu = cpuNanos();
      long collecting = collectingMillis();
      long start = System.nanoTime();
      switch (part) {
        case "codec" -> encodeAndDecode(steps);
        case "local" -> bounce(folder, 0, steps);
        case "remote" -> bounce(folder, 1, steps);
        case "log" -> write(folder, StorageKind.SHARED_LOG, steps, 1, RuntimeBenchmark::logWrite);
        case "table" ->
            write(folder, StorageKind.ROCKS_DB, steps, 20_000, RuntimeBenchmark::applied);
        default -> throw new IllegalArgumentException("codec, local, remote, log or table");
      }
      System.out.printf(
          "%s: %,.0f steps/s, %d ns of CPU each, %d ms in the collector%n",
          part,
          steps * 1e9 / (System.nanoTime() - start),
          (cpuNanos() - cpu) / steps,
          collectingMillis() - collecting);
    }
  }

  private static void encodeAndDecode(int steps) {
    Encoder encoder = CODEC.newEncoder();
    Append message = append(1_000_000);
    for (int i = 0; i < steps; i++) {
      int length = encoder.encode(message);
      message = (Append) CODEC.decode(encoder.array(), 0, length);
    }
  }

  /** Each message is sent back, and resets a timer. */
  private static void bounce(Path folder, int otherNode, int steps) throws InterruptedException {
    var done = new CountDownLatch(1);
    int[] left = {steps / 2};
    Machine<Object> bouncer =
        (message, context) -> {
          Append append = (Append) message;
          context.setTimer("patience", Duration.ofHours(1));
          context.send(append.from(), new Append(context.self(FACE), 1, 1, append.changes()));
          if (context.self().name().startsWith("first") && --left[0] == 0) {
            done.countDown();
          }
        };
    var addresses = Map.of(0, Stage.freeAddress(0), 1, Stage.freeAddress(1));
    List<Node> nodes = new ArrayList<>();
    for (int id = 0; id < 2; id++) {
      var settings =
          new NodeSettings("benchmark", id, folder.resolve("" + id), addresses)
              .secret(Stage.SECRET);
      nodes.add(Node.open(settings, CODEC, List.of(MachineBinding.of(_ -> bouncer, FACE))));
      nodes.get(id).start(List.of());
    }
    for (int i = 0; i < REPLICAS * WINDOW; i++) {
      Ref<Object> second = nodes.get(otherNode).create(FACE, "second" + i % REPLICAS);
      Ref<Object> first = nodes.getFirst().create(FACE, "first" + i % REPLICAS);
      nodes.getFirst().send(first, new Append(second, 1, 1, applied(i)));
    }
    done.await();
    nodes.forEach(Node::close);
  }

  private record Writer(
      long writes, int writesPerSync, LongFunction<List<Disk.Change>> nth, CountDownLatch done)
      implements Machine<Object> {
    @Override
    public void start(Context context) {
      context.soon(1L);
    }

    @Override
    public void receive(Object message, Context context) {}

    @Override
    public void remind(Object reminder, Context context) {
      long number = (Long) reminder;
      context.disk().write(nth.apply(number));
      if (number == writes) {
        done.countDown();
      } else if (number % writesPerSync == 0) {
        context.disk().sync(number + 1);
      } else {
        context.soon(number + 1);
      }
    }
  }

  private static void write(
      Path folder,
      StorageKind storageKind,
      int steps,
      int perSync,
      LongFunction<List<Disk.Change>> nth)
      throws InterruptedException {
    var done = new CountDownLatch(REPLICAS);
    MachineBinding writers =
        MachineBinding.of(_ -> new Writer(steps / REPLICAS, perSync, nth, done), FACE)
            .storing(storageKind);
    var settings = new NodeSettings("benchmark", 0, folder, Map.of(0, Stage.freeAddress(0)));
    try (Node node = Node.open(settings, CODEC, List.of(writers))) {
      node.start(IntStream.range(0, REPLICAS).mapToObj(i -> FACE.at(0, "" + i)).toList());
      done.await();
    }
  }

  /** An entry and the last index, and now and then a truncation. */
  private static List<Disk.Change> logWrite(long index) {
    return index % 20_000 == 0
        ? List.of(new Disk.DeleteRange(key("c", 0), key("c", index)))
        : List.of(new Disk.Put(key("c", index), append(index)), new Disk.Put(key("l", 0), index));
  }

  private static Append append(long index) {
    return new Append(FACE.at(1, "17"), 3, index, applied(index));
  }

  /** A vote, a lock that comes and goes, a skewed account, and the applied position. */
  private static List<Disk.Change> applied(long position) {
    var row = new Row(position, Bytes.wrap(new byte[40]));
    return List.of(
        new Disk.Put(key("v", position), row),
        new Disk.Put(key("u", position % 4), row),
        new Disk.Delete(key("u", (position + 2) % 4)),
        new Disk.Put(key("d", Long.reverse((long) Math.pow(400_000, random.nextDouble()))), row),
        new Disk.Put(key("z", 0), position));
  }

  private static Bytes key(String kind, long number) {
    return Bytes.of(kind).concat(Bytes.ofLong(number));
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long collectingMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }
}
