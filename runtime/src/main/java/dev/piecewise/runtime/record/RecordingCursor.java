package dev.piecewise.runtime.record;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.codec.MalformedValue;
import dev.piecewise.runtime.net.LamportClock;
import dev.piecewise.runtime.record.RecordingHeader.Ending;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** A place in one node's recording, which moves through its lives and skips other subjects. */
final class RecordingCursor implements Closeable {
  private record Watched(Ref<?> machine, String subject) {
    Sort sort() {
      return new Sort(machine.face(), subject);
    }
  }

  /** The machines that one model stands for. */
  private record Sort(Interface<?> face, String subject) {}

  final int node;

  /** Of what is here, or of the last good record if a gap is. */
  long stamp;

  private final Iterator<IncarnationRecording> lives;
  private final Set<Long> allLives;
  private final Predicate<String> subjects;
  private final Codec codec;
  private final IntObjectMap<Watched> running = new IntObjectHashMap<>();

  /** The last of each sort to stop in this life. It shows the crash if none of its sort runs. */
  private final Map<Sort, Watched> stopped = new LinkedHashMap<>();

  private final Deque<RecordedAction> here = new ArrayDeque<>();
  private IncarnationRecording incarnationRecording;
  private RecordStream recordStream;
  private String gap;

  RecordingCursor(
      List<IncarnationRecording> lives,
      Set<Long> allLives,
      Predicate<String> subjects,
      Codec codec) {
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
        if (recordStream != null) {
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

  RecordedAction take() throws RecordingGap {
    if (here.isEmpty()) {
      throw new RecordingGap(gap);
    }
    return here.removeFirst();
  }

  private void begin(IncarnationRecording next) throws IOException {
    if (next.previousId
        != (incarnationRecording == null ? LamportClock.NO_LIFE : incarnationRecording.id)) {
      gap = "a life of node " + node + " is missing from its recording";
      return;
    }
    incarnationRecording = next;
    recordStream = incarnationRecording.records();
  }

  private void read() throws IOException {
    if (!recordStream.next()) {
      endLife();
      return;
    }
    stamp = recordStream.stamp;
    switch (recordStream.recordKind) {
      case MET -> {
        if (!allLives.contains(ByteBuffer.wrap(recordStream.bytes).getLong(recordStream.offset))) {
          gap =
              "node %d heard from node %d, which recorded nothing of that"
                  .formatted(node, recordStream.number);
        }
      }
      case STARTED -> {
        Envelope start = envelope();
        if (start.message() instanceof String subject && subjects.test(subject)) {
          running.put(recordStream.number, new Watched(start.to(), subject));
          add(running.get(recordStream.number), RecordKind.STARTED, null, null);
        }
      }
      case STOPPED -> {
        Watched watched = running.remove(recordStream.number);
        if (watched != null) {
          stopped.put(watched.sort(), watched);
          add(watched, RecordKind.STOPPED, null, null);
        }
      }
      default -> {
        Watched watched = running.get(recordStream.number);
        if (watched != null) {
          Envelope envelope = envelope();
          add(watched, recordStream.recordKind, envelope.to(), envelope.message());
        }
      }
    }
  }

  private void endLife() throws IOException {
    close();
    if (incarnationRecording.ending != Ending.WITH_THE_LIFE) {
      gap = "node " + node + " stopped recording: " + incarnationRecording.ending.reason;
    } else if (!incarnationRecording.running) {
      stamp = Math.max(stamp, incarnationRecording.clock);
      running.values().forEach(watched -> add(watched, RecordKind.CRASHED, null, null));
      running.values().forEach(watched -> stopped.remove(watched.sort()));
      stopped.values().forEach(watched -> add(watched, RecordKind.CRASHED, null, null));
    }
    running.clear();
    stopped.clear();
  }

  private void add(Watched watched, RecordKind recordKind, Ref<?> to, Object message) {
    int bytes = message == null ? 0 : recordStream.length;
    here.add(
        new RecordedAction(
            stamp, watched.subject(), watched.machine(), recordKind, to, message, bytes));
  }

  private Envelope envelope() throws IOException {
    if (codec.decode(recordStream.bytes, recordStream.offset, recordStream.length)
        instanceof Envelope envelope) {
      return envelope;
    }
    throw new IOException("a record holds no message");
  }

  @Override
  public void close() throws IOException {
    if (recordStream != null) {
      recordStream.close();
      recordStream = null;
    }
  }
}
