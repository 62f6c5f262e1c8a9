package dev.piecewise.checker.step;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What one handler did to the rest of the world. */
public final class HandlerEffects {
  public record Timer(Object reminder, Duration earliest, Duration latest) {}

  /** What the machine was reminded of, or null. */
  public Object reminder;

  public final List<Emission> emissions = new ArrayList<>();
  public final List<Timer> timers = new ArrayList<>(0);
  public final List<String> marks = new ArrayList<>(0);

  /** Its writes and syncs in words, if it was audited. */
  public final List<String> notes = new ArrayList<>(0);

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
