package dev.piecewise.checker.step;

import dev.piecewise.checker.Event;
import java.util.List;
import java.util.stream.Collectors;

/**
 * An event, and who can see it.
 *
 * @param seenBy a bit for each monitor by its index, and {@link #REFINEMENT}
 * @param inbound whether it is done to the piece under test, rather than by it
 */
public record ObservedEvent(Event event, int seenBy, boolean inbound) {
  /** The bit of the refinement check. */
  public static final int REFINEMENT = 1 << 30;

  public static ObservedEvent of(StepInput.CrashNode crash) {
    return new ObservedEvent(new Event.Crashed(crash.node(), crash.crash()), -1, true);
  }

  public boolean isSeenBy(int bit) {
    return (seenBy & bit) != 0;
  }

  /** Some events in words, on one line. */
  public static String describe(List<ObservedEvent> sightings) {
    return sightings.stream()
        .map(
            observedEvent ->
                switch (observedEvent.event()) {
                  case Event.Sent sent ->
                      "send " + new InFlightMessage(sent.to(), sent.message(), sent.localSender());
                  case Event.Delivered delivered ->
                      "take " + new InFlightMessage(delivered.to(), delivered.message(), null);
                  case Event.Created created -> "create " + created.machine();
                  case Event.Crashed crashed -> "crash node " + crashed.node();
                })
        .collect(Collectors.joining(", then "));
  }
}
