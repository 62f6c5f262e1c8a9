package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Trial;
import dev.piecewise.machine.Ref;
import java.util.HashMap;
import java.util.Map;

/**
 * The clients whose excess load is refused instead of queued. A wait costs nothing until its client
 * gives up and sends a copy. So it is the copies that show whose patience a backlog has outlasted,
 * whatever that client's timeout is. A bulk load sends none.
 */
final class ShedClients {
  /** A client that has lately sent a copy. */
  private static final class Resender {
    int copies;
    int ticksLeft;
    boolean isShed;

    /** For how long its answers have waited for late requests. */
    int heldUpTicks;
  }

  private final CoordinatorSettings.Shedding settings;
  private final Map<Ref<?>, Resender> resenders = new HashMap<>();
  private int size;

  ShedClients(CoordinatorSettings.Shedding settings) {
    this.settings = settings;
  }

  boolean needTicks() {
    return !resenders.isEmpty();
  }

  int size() {
    return size;
  }

  boolean include(Ref<?> client) {
    Resender resender = size == 0 ? null : resenders.get(client);
    return resender != null && resender.isShed;
  }

  /** Only a client that sends copies is sure to send again what is answered early. */
  void findRequestsInTheWay(DeadlineTracker deadlines, int afterTicks) {
    resenders.forEach(
        (client, resender) -> {
          if (deadlines.findRequestsInTheWay(client, afterTicks, isAnsweredEarly(resender))) {
            resender.heldUpTicks = Math.min(resender.heldUpTicks + 1, settings.heldUpTicks());
          }
        });
  }

  private boolean isAnsweredEarly(Resender resender) {
    return resender.copies == settings.copies() && (Trial.GIVE.on() || resender.heldUpTicks >= Trial.HELD.get() || (Trial.WAY.on() && resender.isShed));
  }

  void noteCopy(Ref<?> client) {
    if (settings.calmTicks() > 0) {
      Resender resender = renew(client);
      resender.copies = Math.min(resender.copies + 1, settings.copies());
    }
  }

  /** The client waits in a queue that does not drain. */
  void noteBacklog(Ref<?> client) {
    Resender resender = resenders.get(client);
    if (resender != null && resender.copies == settings.copies()) {
      shed(resender);
    }
  }

  /** The client found no room to wait at all. */
  void noteOverflow(Ref<?> client) {
    if (settings.calmTicks() > 0) {
      shed(renew(client));
    }
  }

  /** Or each lapse would let the backlog in, until copies showed again. */
  void noteRefusal(Ref<?> client) {
    Resender resender = resenders.get(client);
    if (resender != null && (resender.isShed || isAnsweredEarly(resender))) {
      renew(client);
    }
  }

  void tick() {
    for (var each = resenders.values().iterator(); each.hasNext(); ) {
      Resender resender = each.next();
      if (--resender.ticksLeft == 0) {
        size -= resender.isShed ? 1 : 0;
        each.remove();
      }
    }
  }

  private Resender renew(Ref<?> client) {
    Resender resender = resenders.computeIfAbsent(client, _ -> new Resender());
    resender.ticksLeft = settings.calmTicks();
    return resender;
  }

  private void shed(Resender resender) {
    if (!Trial.SHED.on()) {
      return;
    }
    size += resender.isShed ? 0 : 1;
    resender.isShed = true;
  }
}
