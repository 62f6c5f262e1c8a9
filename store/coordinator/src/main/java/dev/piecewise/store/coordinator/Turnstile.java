package dev.piecewise.store.coordinator;

import java.util.function.Consumer;

/**
 * A {@link Window}, and the requests that wait for room in it. A queue that comes and goes is a
 * burst, and all of it waits. One that stands is overload: then only the patient wait, and the rest
 * are refused unless their turn comes at once.
 */
final class Turnstile {
  final Window window;

  private final Settings settings;
  private final FairQueue patient = new FairQueue();
  private final FairQueue hasty = new FairQueue();

  /** How many more seats the patient have had than the hasty, while both kinds waited. */
  private int patientLead;

  /** Rises while there is a queue, and falls while there is none. */
  private int standingTicks;

  Turnstile(Settings settings, Window window) {
    this.settings = settings;
    this.window = window;
  }

  boolean hasQueue() {
    return !patient.isEmpty() || !hasty.isEmpty();
  }

  boolean isOpen() {
    return window.hasRoom() && !hasQueue();
  }

  boolean isAtRest() {
    return window.isAtRest() && standingTicks == 0 && !hasQueue();
  }

  void add(Pass pass) {
    (pass.request.patient() ? patient : hasty).add(pass);
  }

  /** The request whose turn has come, or null. */
  Pass next() {
    if (!window.hasRoom() || !hasQueue()) {
      return null;
    }
    if (patient.isEmpty() || hasty.isEmpty()) {
      return (patient.isEmpty() ? hasty : patient).next();
    }
    Pass pass = (patientLead < 0 ? patient : hasty).next();
    patientLead += pass.request.patient() ? pass.seats : -pass.seats;
    return pass;
  }

  boolean isOverloaded() {
    return standingTicks >= settings.door().standingTicks();
  }

  /**
   * @param shedding whether to cut the queue short even if it is new. A connection replies in
   *     order, so one request that waits holds up the refusals behind it
   */
  void tick(long nowMillis, boolean shedding, Consumer<Pass> refuse) {
    Settings.Door door = settings.door();
    window.tick(nowMillis);
    standingTicks = Math.clamp(standingTicks + (hasQueue() ? 1 : -1), 0, 2 * door.standingTicks());
    patient.tick(settings.patienceTicks(), refuse);
    hasty.tick(shedding || isOverloaded() ? door.holdTicks() : settings.patienceTicks(), refuse);
  }
}
