package dev.piecewise.runtime.record;

import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Envelope;
import java.util.List;
import java.util.function.Supplier;

/**
 * Records one life of one machine, on that machine's thread. Everything is recorded <em>before</em>
 * it can have an effect, so whenever the process dies, nothing that it did is missing.
 */
public final class MachineRecorder {
  /** For a machine that is not recorded. */
  public static final MachineRecorder NONE = new MachineRecorder(null, 0, null, List.of(), null);

  private final Recorder recorder;
  private final int number;
  private final Ref<?> machine;
  private final List<Interface<?>> faces;
  private final RecordingScope.Watch watch;
  private boolean handlerHasSent;

  MachineRecorder(
      Recorder recorder,
      int number,
      Ref<?> machine,
      List<Interface<?>> faces,
      RecordingScope.Watch watch) {
    this.recorder = recorder;
    this.number = number;
    this.machine = machine;
    this.faces = faces;
    this.watch = watch;
  }

  public void starting(Supplier<Disk> disk) {
    if (recorder != null) {
      if (watch.startingRows()) {
        recorder.copyOnce(machine, disk.get());
      }
      recorder.add(RecordKind.STARTED, number, new Envelope(machine, watch.subject()));
    }
  }

  public void taking(Object message) {
    if (recorder != null) {
      handlerHasSent = false;
      if (watch.messages().test(message)) {
        recorder.add(RecordKind.TOOK, number, new Envelope(addressFor(message), message));
      }
    }
  }

  public void reminding() {
    if (recorder != null) {
      handlerHasSent = false;
    }
  }

  public void sending(Ref<?> to, Object message) {
    if (recorder != null && watch.messages().test(message)) {
      recorder.add(
          handlerHasSent ? RecordKind.SENT_TOO : RecordKind.SENT,
          number,
          new Envelope(to, message));
      handlerHasSent = true;
    }
  }

  public void noting(Object value) {
    if (recorder != null) {
      recorder.add(RecordKind.NOTED, number, new Envelope(machine, value));
    }
  }

  public void stopping() {
    if (recorder != null) {
      recorder.add(RecordKind.STOPPED, number, new Envelope(machine, watch.subject()));
    }
  }

  private Ref<?> addressFor(Object message) {
    for (Interface<?> face : faces) {
      if (face.messages().isInstance(message)) {
        return machine.as(face);
      }
    }
    return machine;
  }
}
