package dev.piecewise.checker.step;

import dev.piecewise.checker.value.Values;
import dev.piecewise.machine.Ref;
import java.util.List;

/**
 * A message on its way.
 *
 * @param localSender who sent it if the link is local, and otherwise null
 */
public record InFlightMessage(Ref<?> to, Object message, Ref<?> localSender) {
  public boolean isRemote() {
    return localSender == null;
  }

  /** Equal messages still differ if one holds {@code List.of} and one a list from a stream. */
  public boolean isExactly(InFlightMessage other) {
    return equals(other) && Values.areEquallyStrict(List.of(this), List.of(other));
  }

  /** Whether both wait in the same local queue. */
  public boolean sharesLinkWith(InFlightMessage other) {
    return !isRemote() && localSender.equals(other.localSender) && to.equals(other.to);
  }

  @Override
  public String toString() {
    return Values.render(message) + " to " + to + (isRemote() ? "" : " from " + localSender);
  }
}
