package dev.piecewise.checker.world;

import dev.piecewise.checker.Faults;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.Envelope;
import dev.piecewise.checker.step.Input;
import java.util.ArrayList;
import java.util.List;

/** The messages of a {@link World}, oldest first. */
final class InFlight {
  final List<Ready> all = new ArrayList<>();

  /** Remote messages that are in flight no more because they were delivered. */
  final List<Delivered> delivered = new ArrayList<>();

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
  Ready revive(Delivered old) {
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
    Envelope envelope = emission.envelope();
    var message =
        new Ready(new Input.Deliver(envelope), emission.target(), emission.node(), emission.part());
    message.sentAt = step;
    if (!envelope.isRemote()) {
      message.queuedBehind = firstOnLink(message) != null;
    } else if (sticky && all.stream().anyMatch(other -> other.envelope().isExactly(envelope))) {
      return;
    } else {
      mostRemote = Math.max(mostRemote, ++remoteCount);
    }
    all.add(message);
  }

  /** An equal message, or null. One that is exactly alike is preferred, if it is not queued. */
  @SuppressWarnings("ReferenceEquality") // Schedulers pass the very object, and equality is slow.
  Ready find(Envelope envelope) {
    for (Ready message : all) {
      if (message.envelope() == envelope) {
        return message;
      }
    }
    return all.stream()
        .filter(message -> !message.queuedBehind && message.envelope().isExactly(envelope))
        .findFirst()
        .or(() -> all.stream().filter(message -> message.envelope().equals(envelope)).findFirst())
        .orElse(null);
  }

  void consume(Ready message) {
    if (message.isRemoteMessage()) {
      if (!sticky) {
        all.remove(message);
        remoteCount--;
      }
      return;
    }
    all.remove(message);
    Ready next = firstOnLink(message);
    if (next != null) {
      next.queuedBehind = false;
    }
  }

  void dropLocal(int node) {
    all.removeIf(message -> !message.isRemoteMessage() && message.fromNode == node);
  }

  private Ready firstOnLink(Ready like) {
    for (Ready message : all) {
      if (message.target == like.target && like.envelope().sharesLinkWith(message.envelope())) {
        return message;
      }
    }
    return null;
  }
}
