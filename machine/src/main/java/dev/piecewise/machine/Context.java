package dev.piecewise.machine;

import java.time.Duration;
import java.util.List;

/** All that a handler can do to the world. Valid only while that handler runs. */
public interface Context {
  /** This machine's address. */
  Ref<?> self();

  /** This machine's address under one of the interfaces that it serves. */
  default <M> Ref<M> self(Interface<M> face) {
    return self().as(face);
  }

  /**
   * Sends without waiting. Within a node the link is <em>local</em>: messages from one machine to
   * one {@link Ref} arrive once and in order, unless the node crashes. Between nodes it is
   * <em>remote</em>: they may be reordered, lost or duplicated. A message that finds no machine at
   * its address is dropped.
   */
  <M> void send(Ref<M> to, M message);

  /**
   * Creates a machine on this node, at an address that was never used before. The binding decides
   * which class it is. It dies with the node, and its disk with it.
   */
  <M> Ref<M> create(Interface<M> face);

  /**
   * Creates the machine with this name on this node, unless it is running. After a crash it must be
   * created again, and then finds its disk.
   */
  <M> Ref<M> create(Interface<M> face, String name);

  /** Ends this machine when the handler returns. Its reminders are cancelled. */
  void stop();

  /**
   * Arms a timer, replacing any with an equal reminder. It fires once, at a random time in the
   * range. The checker fires it at any time at all, so safety cannot rest on the delay.
   */
  void setTimer(Object reminder, Duration earliest, Duration latest);

  default void setTimer(Object reminder, Duration delay) {
    setTimer(reminder, delay, delay);
  }

  /**
   * Reminds once when another node seems to be down or cut off. It is a hint that may be false or
   * never come, so progress needs a timer as well. Replaces any timer with an equal reminder.
   */
  void onSuspicion(int node, Object reminder);

  /**
   * Reminds once, as soon as the inputs that are already waiting have been handled. This is how a
   * machine batches. Replaces any timer with an equal reminder.
   */
  void soon(Object reminder);

  /** Cancels a timer, suspicion or {@link #soon}. A cancelled reminder never arrives. */
  void cancel(Object reminder);

  /** This machine's own storage. */
  Disk disk();

  /** A number from 0 to {@code bound - 1}: random in a cluster, each in turn in the checker. */
  int choose(int bound);

  default <T> T choose(List<T> options) {
    return options.get(choose(options.size()));
  }

  default boolean chooseBoolean() {
    return choose(2) == 1;
  }

  /**
   * For models: any number at all from 0 up, such as a statistic that promises nothing. A search
   * tries only those below {@code searched}.
   */
  default long chooseCount(int searched) {
    return choose(searched);
  }

  /** Differs from that of every other start of this machine. Compare it only for equality. */
  long incarnation();

  /**
   * The wall clock, in milliseconds since 1970. It may jump either way: the checker tries each of a
   * check's clock readings at each call. Use it to pace things, never for safety.
   */
  long clockMillis();

  /**
   * Milliseconds since some moment, which is the same for all of a process. They go on during a
   * pause, and ignore a wall clock that is set. The checker has no such clock, and gives the other.
   */
  default long elapsedMillis() {
    return clockMillis();
  }

  /**
   * Asks for more of a pool of memory that the machines of a node share. What is granted counts
   * until the next {@link #nowHolds}. The checker refuses it only in runs that draw their settings.
   */
  default boolean tryToReserve(String pool, long bytes) {
    return true;
  }

  /** Says how much of a pool this machine holds in all, whether or not there is room for that. */
  default void nowHolds(String pool, long bytes) {}

  /**
   * Whether a write to this node's disk has been waiting for seconds. The checker says so only in a
   * check that demands progress despite that.
   */
  default boolean isDiskHung() {
    return false;
  }

  /**
   * Whether this node's disk is about to run out of space. The checker never says so. A machine may
   * therefore use it only to drop a remote message, which the checker's network does too.
   */
  default boolean isDiskFull() {
    return false;
  }

  /**
   * Whether this node has no lease, so that nothing which it sends leaves it. Its peers' silence
   * then says nothing about them. Use it to pace things, never for safety: the checker never says
   * so.
   */
  default boolean lacksLease() {
    return false;
  }

  /**
   * A pool's size, divided by the number of the node's machines that now draw on it. The checker
   * sets a limit only in runs that draw their settings.
   */
  default long evenShareOf(String pool) {
    return Long.MAX_VALUE;
  }

  /** Notes that a named branch was taken. A check can demand it, and a cluster counts it. */
  void mark(String name);

  /**
   * Puts a value in the recording, if this machine is recorded, and has no other effect. It dates a
   * step that sends nothing, for the guide of a model. The value is of a type that can be sent.
   */
  default void note(Object value) {}

  /**
   * Tells the node's monitoring that something has happened to a subject, such as a request. The
   * monitoring reads the clock, so the machine need not. It has no other effect.
   */
  default void observe(Object subject, Object event) {}
}
