package dev.piecewise.runtime.record;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.net.LamportClock;
import dev.piecewise.runtime.record.RecordingHeader.Ending;
import dev.piecewise.runtime.record.RecordingHeader.Field;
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
public final class Recorder implements LamportClock, AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Recorder.class);
  private static final Duration DRAIN_PAUSE = Duration.ofMillis(20);

  /** Keeps a peer's nonsense from making the clock overflow. */
  private static final long MOST_STAMP = 1L << 62;

  private static final long NOT_MET = -1;

  private final RecordingScope recordingScope;
  private final Codec codec;
  private final ThreadLocal<Encoder> encoders;
  private final RecordRingBuffer recordRingBuffer;
  private final long life = new SecureRandom().nextLong(1, Long.MAX_VALUE);
  private final long earlierBytes;
  private final AtomicInteger machines = new AtomicInteger();
  private final AtomicLongArray livesMet = new AtomicLongArray(RecordingHeader.MOST_NODES);
  private final Thread drainer;
  private volatile boolean closed;

  /** Begins a recording, or adds a life to the one that is in the folder. */
  @SuppressWarnings("ThreadLocalUsage") // Each codec needs encoders of its own.
  public Recorder(int node, RecordingScope recordingScope, Codec codec) throws IOException {
    this.recordingScope = recordingScope;
    this.codec = codec;
    encoders = ThreadLocal.withInitial(codec::newEncoder);
    setAsideUnless(recordingScope.folder(), recordingScope.label());
    DurableFiles.create(recordingScope.folder());
    Files.writeString(recordingScope.folder().resolve("scope"), recordingScope.label());
    earlierBytes = bytesIn(recordingScope.folder());
    List<Path> lives = IncarnationRecording.foldersIn(recordingScope.folder());
    RecordingHeader previous = lives.isEmpty() ? null : closeLife(lives.getLast());

    // A life has its name only once its head is filled in, so a kill cannot leave half of one.
    Path draft = Files.createDirectories(recordingScope.folder().resolve("beginning"));
    try (var beginning = new RecordRingBuffer(draft)) {
      beginning.recordingHeader.set(Field.FORMAT, RecordingHeader.FORMAT_VERSION);
      beginning.recordingHeader.set(Field.NODE, node);
      beginning.recordingHeader.set(Field.LIFE, life);
      beginning.recordingHeader.set(Field.BOOT, boot());
      beginning.recordingHeader.set(
          Field.PREVIOUS_LIFE, previous == null ? NO_LIFE : previous.get(Field.LIFE));
      beginning.recordingHeader.set(
          Field.CLOCK, previous == null ? 0 : previous.get(Field.CLOCK) + 1);
    }
    int number = lives.isEmpty() ? 1 : IncarnationRecording.numberOf(lives.getLast()) + 1;
    recordRingBuffer =
        new RecordRingBuffer(Files.move(draft, recordingScope.folder().resolve("life-" + number)));
    recordRingBuffer.recordingHeader.set(Field.CLOSED, 0);
    recordRingBuffer.recordingHeader.sync();
    for (int peer = 0; peer < RecordingHeader.MOST_NODES; peer++) {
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

  private static RecordingHeader closeLife(Path folder) throws IOException {
    try (var last = new RecordRingBuffer(folder)) {
      if (last.recordingHeader.get(Field.CLOSED) == 0
          && last.recordingHeader.get(Field.BOOT) != boot()) {
        last.end(Ending.REBOOTED);
      }
      return last.recordingHeader;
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
  public MachineRecorder tap(Ref<?> machine, List<Interface<?>> faces) {
    return recordingScope
        .watches()
        .apply(machine)
        .map(watch -> new MachineRecorder(this, machines.getAndIncrement(), machine, faces, watch))
        .orElse(MachineRecorder.NONE);
  }

  @Override
  public long life() {
    return life;
  }

  @Override
  public long now() {
    return recordRingBuffer.recordingHeader.get(Field.CLOCK);
  }

  @Override
  public void heard(int node, long peerLife, long stamp) {
    if (node < 0 || node >= RecordingHeader.MOST_NODES) {
      return;
    }
    if (livesMet.get(node) != peerLife) {
      recordRingBuffer.add(RecordKind.MET, node, Bytes.ofLong(peerLife).unwrap(), Long.BYTES);
      livesMet.set(node, peerLife);
    }
    recordRingBuffer.heard(node, Math.min(stamp, MOST_STAMP));
  }

  void add(RecordKind recordKind, int machine, Envelope envelope) {
    if (recordRingBuffer.hasEnded()) {
      return;
    }
    try {
      Encoder encoder = encoders.get();
      int length = encoder.encode(envelope);
      recordRingBuffer.add(recordKind, machine, encoder.array(), length);
    } catch (IllegalArgumentException failure) {
      fail(Ending.CANNOT_ENCODE, failure);
    }
  }

  void copyOnce(Ref<?> machine, Disk disk) {
    var rows = StartingRows.of(recordingScope.folder(), machine, codec);
    try {
      if (!recordRingBuffer.hasEnded() && !rows.exist()) {
        rows.write(disk);
      }
    } catch (IOException failure) {
      fail(Ending.CANNOT_WRITE, failure);
    }
  }

  private void drain() {
    try {
      while (!closed && !recordRingBuffer.hasEnded()) {
        LockSupport.parkNanos(DRAIN_PAUSE.toNanos());
        recordRingBuffer.drain();
        if (earlierBytes + recordRingBuffer.recordingHeader.get(Field.DRAINED)
            > recordingScope.mostBytes()) {
          recordRingBuffer.end(Ending.LIMIT);
        }
      }
      if (recordRingBuffer.hasEnded()) {
        log.warn(
            "This node records no more: {}.", recordRingBuffer.recordingHeader.ending().reason);
      }
    } catch (IOException failure) {
      fail(Ending.CANNOT_WRITE, failure);
    }
  }

  private void fail(Ending ending, Exception cause) {
    recordRingBuffer.end(ending);
    log.warn("The recording has a gap: {}", cause.toString());
  }

  /** Called once no machine runs, and no frame arrives. */
  @Override
  public void close() {
    closed = true;
    try {
      drainer.join();
      recordRingBuffer.close();
    } catch (IOException failure) {
      log.warn("Cannot close the recording: {}", failure.toString());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
