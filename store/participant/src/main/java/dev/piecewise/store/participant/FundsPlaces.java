package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.TransactionAge;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives each id one place among the debits that await funds, however many copies its client sends.
 * Money that is kept for a second copy is never spent. The balance then stays too high to decline
 * anyone, and too low to pay. See journal/one-place-for-a-debit.md.
 *
 * <p>One copy has the place while it waits, and for a while after its answer: the others learn of
 * its attempt only once that has reached the id's shard.
 */
final class FundsPlaces {
  /** What a read that awaits funds finds. */
  enum Found {
    /** The place is its own now. */
    OWN,
    /** Another copy has it. */
    TAKEN,
    /** This very read has been answered, and was sent again before its coordinator heard that. */
    ANSWERED
  }

  private static final class Place {
    /** That of the first copy that came. It is the place's in the queue, whichever copy waits. */
    final TransactionAge firstAge;

    /** The age of the copy that has it. Null if the last one left without an answer. */
    TransactionAge owner;

    /** Null until a read has been answered. */
    AttemptId answered;

    boolean isQueued;
    int idlePatrols;

    Place(TransactionAge firstAge) {
      this.firstAge = firstAge;
    }
  }

  private final Map<Bytes, Place> places = new HashMap<>();
  private final int patrolsKept;

  FundsPlaces(int patrolsKept) {
    this.patrolsKept = patrolsKept;
  }

  boolean isEmpty() {
    return places.isEmpty();
  }

  Found find(PendingRequest read) {
    Place place = places.get(read.fundsId);
    if (place == null) {
      return Found.OWN;
    }
    if (read.attemptId.equals(place.answered)) {
      return Found.ANSWERED;
    }
    return !place.isQueued && (place.owner == null || place.owner.equals(read.rank.age()))
        ? Found.OWN
        : Found.TAKEN;
  }

  /** While a read is in the queue, it has the rank of its place. */
  void enterQueue(PendingRequest read) {
    Place place = take(read);
    place.isQueued = true;
    read.rank = new Rank(place.firstAge, true, read.attemptId);
  }

  /** Unless it is answered now, any copy may take over. */
  void leaveQueue(PendingRequest read) {
    Place place = places.get(read.fundsId);
    read.rank = new Rank(place.owner, true, read.attemptId);
    place.isQueued = false;
    place.owner = null;
  }

  /** A read has been told to go ahead, or is declined. */
  void noteAnswer(PendingRequest read) {
    if (find(read) == Found.OWN) {
      take(read).answered = read.attemptId;
    }
  }

  /** The coordinator of a read that was answered had stopped waiting for that. */
  void giveUp(PendingRequest read) {
    Place place = places.get(read.fundsId);
    if (place != null && !place.isQueued && read.attemptId.equals(place.answered)) {
      place.owner = null;
    }
  }

  void patrol() {
    places.values().removeIf(place -> !place.isQueued && ++place.idlePatrols >= patrolsKept);
  }

  private Place take(PendingRequest read) {
    Place place = places.computeIfAbsent(read.fundsId, _ -> new Place(read.rank.age()));
    place.owner = read.rank.age();
    place.idlePatrols = 0;
    return place;
  }
}
