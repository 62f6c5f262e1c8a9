package dev.piecewise.runtime.record;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.disk.Folders;
import dev.piecewise.runtime.net.CausalClock;
import dev.piecewise.runtime.record.Head.Ending;
import dev.piecewise.runtime.record.Head.Field;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records one life of a node. Whatever goes wrong, the node serves on, and its recording has a gap.
 */
public final class Recorder implements CausalClock, AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Recorder.class);
  private static final Duration DRAIN_PAUSE = Duration.ofMillis(20);

  /** Keeps a peer's nonsense from making the clock overflow. */
  private static final long MOST_STAMP = 1L << 62;

  private static final long NOT_MET = -1;

  private final Scope scope;
  private final Codec codec;
  private final ThreadLocal<Encoder> encoders;
  private final Ring ring;
  private final long life = new SecureRandom().nextLong(1, Long.MAX_VALUE);
  private final long earlierBytes;
  private final AtomicInteger machines = new AtomicInteger();
  private final AtomicLongArray livesMet = new AtomicLongArray(Head.MOST_NODES);
  private final Thread drainer;
  private volatile boolean closed;

  /** Begins a recording, or adds a life to the one that is in the folder. */
  @SuppressWarnings("ThreadLocalUsage") // Each codec needs encoders of its own.
  public Recorder(int node, Scope scope, Codec codec) throws IOException {
    this.scope = scope;
    this.codec = codec;
    encoders = ThreadLocal.withInitial(codec::newEncoder);
    setAsideUnless(scope.folder(), scope.label());
    Folders.create(scope.folder());
    Files.writeString(scope.folder().resolve("scope"), scope.label());
    earlierBytes = bytesIn(scope.folder());
    List<Path> lives = Life.foldersIn(scope.folder());
    Head previous = lives.isEmpty() ? null : closeLife(lives.getLast());

    // A life has its name only once its head is filled in, so a kill cannot leave half of one.
    Path draft = Files.createDirectories(scope.folder().resolve("beginning"));
    try (var beginning = new Ring(draft)) {
      beginning.head.set(Field.FORMAT, Head.FORMAT_VERSION);
      beginning.head.set(Field.NODE, node);
      beginning.head.set(Field.LIFE, life);
      beginning.head.set(Field.BOOT, boot());
      beginning.head.set(
          Field.PREVIOUS_LIFE, previous == null ? NO_LIFE : previous.get(Field.LIFE));
      beginning.head.set(Field.CLOCK, previous == null ? 0 : previous.get(Field.CLOCK) + 1);
    }
    int number = lives.isEmpty() ? 1 : Life.numberOf(lives.getLast()) + 1;
    ring = new Ring(Files.move(draft, scope.folder().resolve("life-" + number)));
    ring.head.set(Field.CLOSED, 0);
    ring.head.sync();
    for (int peer = 0; peer < Head.MOST_NODES; peer++) {
      livesMet.set(peer, NOT_MET);
    }
    drainer = Thread.ofPlatform().name("recorder").daemon().start(this::drain);
  }

  /**
   * Ends the recording in a folder, unless it has this label, by giving the folder a numbered name.
   * A node that does not record calls this too, or a later start would hide the gap.
   */
  public static void setAsideUnless(Path folder, String label) throws IOException {
    Path file = folder.resolve("scope");
    if (Files.exists(file) && !Files.readString(file).equals(label)) {
      int number = 1;
      while (Files.exists(Path.of(folder + "." + number))) {
        number++;
      }
      Files.move(folder, Path.of(folder + "." + number));
    }
  }

  private static Head closeLife(Path folder) throws IOException {
    try (var last = new Ring(folder)) {
      if (last.head.get(Field.CLOSED) == 0 && last.head.get(Field.BOOT) != boot()) {
        last.end(Ending.REBOOTED);
      }
      return last.head;
    }
  }

  private static long boot() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).hashCode();
    } catch (IOException _) {
      // Where boots cannot be told apart, every unclosed life is in doubt.
      return new SecureRandom().nextLong();
    }
  }

  private static long bytesIn(Path folder) throws IOException {
    try (var files = Files.walk(folder)) {
      return files.filter(it -> !it.endsWith("ring")).mapToLong(it -> it.toFile().length()).sum();
    }
  }

  /** A tap for a new machine, whose main interface comes first. */
  public Tap tap(Ref<?> machine, List<Interface<?>> faces) {
    return scope
        .watches()
        .apply(machine)
        .map(watch -> new Tap(this, machines.getAndIncrement(), machine, faces, watch))
        .orElse(Tap.NONE);
  }

  @Override
  public long life() {
    return life;
  }

  @Override
  public long now() {
    return ring.head.get(Field.CLOCK);
  }

  @Override
  public void heard(int node, long peerLife, long stamp) {
    if (node < 0 || node >= Head.MOST_NODES) {
      return;
    }
    if (livesMet.get(node) != peerLife) {
      ring.add(Kind.MET, node, Bytes.ofLong(peerLife).unwrap(), Long.BYTES);
      livesMet.set(node, peerLife);
    }
    ring.heard(node, Math.min(stamp, MOST_STAMP));
  }

  void add(Kind kind, int machine, Envelope envelope) {
    if (ring.hasEnded()) {
      return;
    }
    try {
      Encoder encoder = encoders.get();
      int length = encoder.encode(envelope);
      ring.add(kind, machine, encoder.array(), length);
    } catch (IllegalArgumentException failure) {
      fail(Ending.CANNOT_ENCODE, failure);
    }
  }

  void copyOnce(Ref<?> machine, Disk disk) {
    var rows = StartingRows.of(scope.folder(), machine, codec);
    try {
      if (!ring.hasEnded() && !rows.exist()) {
        rows.write(disk);
      }
    } catch (IOException failure) {
      fail(Ending.CANNOT_WRITE, failure);
    }
  }

  private void drain() {
    try {
      while (!closed && !ring.hasEnded()) {
        LockSupport.parkNanos(DRAIN_PAUSE.toNanos());
        ring.drain();
        if (earlierBytes + ring.head.get(Field.DRAINED) > scope.mostBytes()) {
          ring.end(Ending.LIMIT);
        }
      }
      if (ring.hasEnded()) {
        log.warn("This node records no more: {}.", ring.head.ending().reason);
      }
    } catch (IOException failure) {
      fail(Ending.CANNOT_WRITE, failure);
    }
  }

  private void fail(Ending ending, Exception cause) {
    ring.end(ending);
    log.warn("The recording has a gap: {}", cause.toString());
  }

  /** Called once no machine runs, and no frame arrives. */
  @Override
  public void close() {
    closed = true;
    try {
      drainer.join();
      ring.close();
    } catch (IOException failure) {
      log.warn("Cannot close the recording: {}", failure.toString());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
