package dev.piecewise.store.coordinator;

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
    if (include(client)) {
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
    size += resender.isShed ? 0 : 1;
    resender.isShed = true;
  }
}
