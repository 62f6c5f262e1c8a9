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
  private final boolean sticky;
  private int remoteCount;

  InFlight(Faults.Network network) {
    sticky = network == Faults.Network.STICKY;
  }

  int remoteCount() {
    return remoteCount;
  }

  void post(Emission emission) {
    Envelope envelope = emission.envelope();
    var message =
        new Ready(new Input.Deliver(envelope), emission.target(), emission.node(), emission.part());
    if (!envelope.isRemote()) {
      message.queuedBehind = firstOnLink(message) != null;
    } else if (sticky && find(envelope) != null) {
      return;
    } else {
      remoteCount++;
    }
    all.add(message);
  }

  /** An equal message, or null. */
  @SuppressWarnings("ReferenceEquality") // Schedulers pass the very object, and equality is slow.
  Ready find(Envelope envelope) {
    for (Ready message : all) {
      if (message.envelope() == envelope) {
        return message;
      }
    }
    return all.stream()
        .filter(message -> message.envelope().equals(envelope))
        .findFirst()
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
