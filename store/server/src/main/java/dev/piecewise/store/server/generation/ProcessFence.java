package dev.piecewise.store.server.generation;

import dev.piecewise.store.contracts.placement.DiskMark;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Whether this process is still its node's. A clone puts its start in the witness, and outwaits the
 * lease before it counts. So a process is <em>replaced</em> if the witness has a later start of its
 * id. It is <em>in doubt</em> if it may have missed one: it has been paused for as long as a lease
 * lasts, or a peer reports one. Only a read of the witness that began after that ends the doubt, or
 * after a pause an operator. A try that fails does not, and nor do peers, which may have been
 * replaced too.
 *
 * <p>Any thread may call this, and no question takes a lock.
 */
public final class ProcessFence {
  private static final long PAUSE_MILLIS = NodeLease.VALIDITY.toMillis();
  private static final long NOT_YET = Long.MAX_VALUE / 2;

  private final LongSupplier uptimeMillis;

  private volatile Optional<DiskMark> ownMark = Optional.empty();

  private volatile long latestGeneration;
  private long latestSerial;
  private volatile boolean isReplaced;

  /** Whether another node has started since the witness last confirmed this process. */
  private volatile boolean hasMissedAStart;

  /** When the process was last known to run. Until then, its restart check stands for this. */
  private volatile long runningMillis = NOT_YET;

  private long wokeMillis;
  private volatile boolean wasPaused;

  /** The latest start of this node that a peer has reported, and when. */
  private long reportedSerial;

  private long reportedMillis;

  /** Reports up to this serial have been put to the witness. */
  private long settledSerial;

  private volatile boolean isContradicted;

  ProcessFence(LongSupplier uptimeMillis) {
    this.uptimeMillis = uptimeMillis;
  }

  /** Whether its shards may answer anybody. */
  public boolean isClear() {
    // In this order, since a doubt ends only after what was read is known.
    return !isInDoubt() && !isReplaced;
  }

  /**
   * Whether its logs may talk to their fellows. Those fence one replaced process, but two could
   * elect each other, and overwrite the third. Only starts of the node's present generation count,
   * since a recovery has chosen this process.
   */
  public boolean mayReplicate(long generation) {
    return !isInDoubt() && !(isReplaced && hasMissedAStart && generation == latestGeneration);
  }

  public boolean isReplaced() {
    return isReplaced;
  }

  /** Whether a peer has reported a later start, and the witness has not been read since. */
  public boolean isContradicted() {
    return isContradicted;
  }

  /** True from the first instruction after a pause, until that doubt ends. */
  boolean wasPaused() {
    // In this order, since a tick notes the pause before the time.
    return isAfterAPause(uptimeMillis.getAsLong()) || wasPaused;
  }

  private boolean isInDoubt() {
    return wasPaused() || isContradicted;
  }

  /** The process runs. Returns the time, from which a question that follows counts. */
  public synchronized long tick() {
    long nowMillis = uptimeMillis.getAsLong();
    if (isAfterAPause(nowMillis)) {
      wasPaused = true;
      wokeMillis = nowMillis;
    }
    runningMillis = nowMillis;
    return nowMillis;
  }

  private boolean isAfterAPause(long nowMillis) {
    return nowMillis - runningMillis >= PAUSE_MILLIS;
  }

  /** This process is about to put a mark on record. */
  public synchronized void onOwnMark(DiskMark mark) {
    ownMark = Optional.of(mark);
    compareStarts();
  }

  /** The last of those. There is none until the node's disk and topology have been confirmed. */
  Optional<DiskMark> ownMark() {
    return ownMark;
  }

  /**
   * The witness has a start of this node with that serial. A later generation voids it: that may be
   * a recovered copy's, whose original runs on.
   */
  public synchronized void onStartOnRecord(long generation, long serial) {
    if (generation >= latestGeneration) {
      latestSerial = generation > latestGeneration ? serial : Math.max(latestSerial, serial);
      latestGeneration = generation;
      compareStarts();
    }
  }

  /** The witness has a new start of another node. */
  public void onPeerStarted() {
    hasMissedAStart = true;
  }

  /** A peer has seen a start of this node with that serial in the witness. */
  public synchronized void onStartReported(long serial) {
    if (serial > reportedSerial) {
      reportedSerial = serial;
      reportedMillis = uptimeMillis.getAsLong();
      compareStarts();
    }
  }

  /** The witness has shown every start and recovery from before that moment. */
  synchronized void onConfirmed(long asOfMillis) {
    if (!isReplaced) {
      hasMissedAStart = false;
    }
    onCaughtUp(asOfMillis);
    if (asOfMillis >= reportedMillis) {
      settledSerial = reportedSerial;
      compareStarts();
    }
  }

  /** Ends the doubt about a pause before that moment. A peer's report stands. */
  synchronized void onCaughtUp(long asOfMillis) {
    if (asOfMillis >= wokeMillis) {
      wasPaused = false;
    }
  }

  /** An operator has chosen this process. That is no answer to a later start. */
  synchronized void vouchFor() {
    onCaughtUp(tick());
  }

  private void compareStarts() {
    long own = ownMark.map(DiskMark::serial).orElse(Long.MAX_VALUE);
    isReplaced = latestSerial > own;
    isContradicted = reportedSerial > Math.max(own, settledSerial);
  }
}
