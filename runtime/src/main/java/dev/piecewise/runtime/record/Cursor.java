package dev.piecewise.runtime.record;

import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.codec.MalformedValue;
import dev.piecewise.runtime.net.CausalClock;
import dev.piecewise.runtime.record.Head.Ending;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** A place in one node's recording, which moves through its lives and skips other subjects. */
final class Cursor implements Closeable {
  private record Watched(Ref<?> machine, String subject) {}

  final int node;

  /** Of what is here, or of the last good record if a gap is. */
  long stamp;

  private final Iterator<Life> lives;
  private final Set<Long> allLives;
  private final Predicate<String> subjects;
  private final Codec codec;
  private final IntObjectMap<Watched> running = new IntObjectHashMap<>();
  private final Deque<Recorded> here = new ArrayDeque<>();
  private Life life;
  private Records records;
  private String gap;

  Cursor(List<Life> lives, Set<Long> allLives, Predicate<String> subjects, Codec codec) {
    this.lives = lives.iterator();
    this.allLives = allLives;
    this.subjects = subjects;
    this.codec = codec;
    node = lives.getFirst().node;
  }

  /** Moves to the next thing that there is to {@link #take}. False at the end. */
  boolean advance() {
    try {
      while (here.isEmpty() && gap == null) {
        if (records != null) {
          read();
        } else if (lives.hasNext()) {
          begin(lives.next());
        } else {
          return false;
        }
      }
    } catch (IOException | MalformedValue failure) {
      gap = "the recording of node " + node + " cannot be read on: " + failure.getMessage();
    }
    return true;
  }

  Recorded take() throws Gap {
    if (here.isEmpty()) {
      throw new Gap(gap);
    }
    return here.removeFirst();
  }

  private void begin(Life next) throws IOException {
    if (next.previousId != (life == null ? CausalClock.NO_LIFE : life.id)) {
      gap = "a life of node " + node + " is missing from its recording";
      return;
    }
    life = next;
    records = life.records();
  }

  private void read() throws IOException {
    if (!records.next()) {
      endLife();
      return;
    }
    stamp = records.stamp;
    switch (records.kind) {
      case MET -> {
        if (!allLives.contains(ByteBuffer.wrap(records.bytes).getLong(records.offset))) {
          gap =
              "node %d heard from node %d, which recorded nothing of that"
                  .formatted(node, records.number);
        }
      }
      case STARTED -> {
        Envelope start = envelope();
        if (start.message() instanceof String subject && subjects.test(subject)) {
          running.put(records.number, new Watched(start.to(), subject));
          add(running.get(records.number), Kind.STARTED, null, null);
        }
      }
      case STOPPED -> add(running.remove(records.number), Kind.STOPPED, null, null);
      default -> {
        Watched watched = running.get(records.number);
        if (watched != null) {
          Envelope envelope = envelope();
          add(watched, records.kind, envelope.to(), envelope.message());
        }
      }
    }
  }

  private void endLife() throws IOException {
    close();
    if (life.ending != Ending.WITH_THE_LIFE) {
      gap = "node " + node + " stopped recording: " + life.ending.reason;
    } else if (!life.running) {
      stamp = Math.max(stamp, life.clock);
      running.values().forEach(watched -> add(watched, Kind.CRASHED, null, null));
    }
    running.clear();
  }

  private void add(Watched watched, Kind kind, Ref<?> to, Object message) {
    if (watched != null) {
      int bytes = message == null ? 0 : records.length;
      here.add(new Recorded(stamp, watched.subject(), watched.machine(), kind, to, message, bytes));
    }
  }

  private Envelope envelope() throws IOException {
    if (codec.decode(records.bytes, records.offset, records.length) instanceof Envelope envelope) {
      return envelope;
    }
    throw new IOException("a record holds no message");
  }

  @Override
  public void close() throws IOException {
    if (records != null) {
      records.close();
      records = null;
    }
  }
}
