package dev.piecewise.machine;

/**
 * A deterministic state machine that talks only by messages.
 *
 * <p>A machine is a plain mutable class, and needs no copy, hash or equals code. Its handlers run
 * one at a time and never block. They reach the world only through the {@link Context}, which must
 * not be kept in a field: no clocks, threads, static state or I/O. What they do must not depend on
 * the order of a {@code HashMap}, {@code HashSet}, {@code Set.of} or {@code Map.of}.
 *
 * <p>Messages, reminders and stored values are <em>values</em>: records, enums, strings, boxed
 * primitives, {@link Bytes}, {@link Ref}, {@code Optional}, and immutable lists, sets and maps of
 * those.
 *
 * @param <M> the messages it takes; {@code Object} if it serves several {@link Interface}s
 */
public interface Machine<M> {
  /** Runs before anything else, on creation and again after each crash: start-up is recovery. */
  default void start(Context context) {}

  /** Handles a message from another machine. */
  void receive(M message, Context context);

  /** Handles a note that this machine left for itself with a timer, a sync or the like. */
  default void remind(Object reminder, Context context) {
    throw new BrokenPromise(getClass().getSimpleName() + " does not handle " + reminder);
  }
}
