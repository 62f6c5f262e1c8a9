package dev.piecewise.checker.world;

import dev.piecewise.checker.Faults;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.StepInput;
import java.util.ArrayList;
import java.util.List;

/** The messages of a {@link World}, oldest first. */
final class InFlight {
  final List<EnabledStep> all = new ArrayList<>();

  /** Remote messages that are in flight no more because they were delivered. */
  final List<DeliveredMessage> delivered = new ArrayList<>();

  private final boolean sticky;
  private int remoteCount;
  private int mostRemote;

  InFlight(Faults.Network network) {
    sticky = network == Faults.Network.STICKY;
  }

  InFlight(InFlight original) {
    original.all.forEach(message -> all.add(message.copy()));
    delivered.addAll(original.delivered);
    sticky = original.sticky;
    remoteCount = original.remoteCount;
    mostRemote = original.mostRemote;
  }

  /** At least as many as were ever in flight at once. */
  int mostRemote() {
    return mostRemote;
  }

  /** Puts a message back, as if a copy had been in flight ever since. */
  EnabledStep revive(DeliveredMessage old) {
    delivered.remove(old);
    all.add(old.message().copy());
    remoteCount++;
    mostRemote++;
    return all.getLast();
  }

  int remoteCount() {
    return remoteCount;
  }

  void post(Emission emission, int step) {
    InFlightMessage inFlightMessage = emission.envelope();
    var message =
        new EnabledStep(
            new StepInput.Deliver(inFlightMessage),
            emission.target(),
            emission.node(),
            emission.part());
    message.sentAt = step;
    if (!inFlightMessage.isRemote()) {
      message.queuedBehind = firstOnLink(message) != null;
    } else if (sticky
        && all.stream().anyMatch(other -> other.envelope().isExactly(inFlightMessage))) {
      return;
    } else {
      mostRemote = Math.max(mostRemote, ++remoteCount);
    }
    all.add(message);
  }

  /** An equal message, or null. One that is exactly alike is preferred, if it is not queued. */
  @SuppressWarnings("ReferenceEquality") // Schedulers pass the very object, and equality is slow.
  EnabledStep find(InFlightMessage inFlightMessage) {
    for (EnabledStep message : all) {
      if (message.envelope() == inFlightMessage) {
        return message;
      }
    }
    return all.stream()
        .filter(message -> !message.queuedBehind && message.envelope().isExactly(inFlightMessage))
        .findFirst()
        .or(
            () ->
                all.stream()
                    .filter(message -> message.envelope().equals(inFlightMessage))
                    .findFirst())
        .orElse(null);
  }

  void consume(EnabledStep message) {
    if (message.isRemoteMessage()) {
      if (!sticky) {
        all.remove(message);
        remoteCount--;
      }
      return;
    }
    all.remove(message);
    EnabledStep next = firstOnLink(message);
    if (next != null) {
      next.queuedBehind = false;
    }
  }

  void dropLocal(int node) {
    all.removeIf(message -> !message.isRemoteMessage() && message.fromNode == node);
  }

  private EnabledStep firstOnLink(EnabledStep like) {
    for (EnabledStep message : all) {
      if (message.target == like.target && like.envelope().sharesLinkWith(message.envelope())) {
        return message;
      }
    }
    return null;
  }
}
