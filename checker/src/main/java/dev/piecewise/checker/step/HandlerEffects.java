package dev.piecewise.checker.step;

import dev.piecewise.checker.HandlerListener;
import dev.piecewise.machine.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** What one handler did to the rest of the world. */
public final class HandlerEffects implements HandlerListener.Effects {
  public record Timer(Object reminder, Duration earliest, Duration latest) {}

  /** What the machine was reminded of, or null. */
  public Object reminder;

  /** The message that it took, or null. */
  public Object received;

  public final List<List<Disk.Change>> writes = new ArrayList<>(0);
  public final List<Emission> emissions = new ArrayList<>();
  public final List<Timer> timers = new ArrayList<>(0);
  public final List<String> marks = new ArrayList<>(0);

  /** Its writes and syncs in words, if it was audited. */
  public final List<String> notes = new ArrayList<>(0);

  @Override
  public Object reminder() {
    return reminder;
  }

  @Override
  public void forEachSent(Consumer<Object> visitor) {
    for (Emission emission : emissions) {
      if (emission.envelope() != null) {
        visitor.accept(emission.envelope().message());
      }
    }
  }

  @Override
  public List<String> marks() {
    return marks;
  }

  /** The last message that it sent to another node, or null. */
  public InFlightMessage lastRemote() {
    for (int at = emissions.size() - 1; at >= 0; at--) {
      InFlightMessage inFlightMessage = emissions.get(at).envelope();
      if (inFlightMessage != null && inFlightMessage.isRemote()) {
        return inFlightMessage;
      }
    }
    return null;
  }
}
