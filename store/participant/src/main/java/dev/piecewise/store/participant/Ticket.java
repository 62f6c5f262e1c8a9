package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Age;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;

/** A prepare or a read, from its arrival until it neither waits for keys nor holds any. */
final class Ticket implements Task {
  /** A place in the queues, which is the same on every shard. */
  record Rank(Age age, Attempt attempt) implements Comparable<Rank> {
    static final Rank OLDEST = new Rank(new Age(Long.MIN_VALUE, 0), new Attempt(0, 0, 0));

    @Override
    public int compareTo(Rank other) {
      int byAge = age.compareTo(other.age);
      return byAge != 0 ? byAge : attempt.compareTo(other.attempt);
    }

    Rank orYounger(Rank other) {
      return isOlderThan(other) ? other : this;
    }

    boolean isOlderThan(Rank other) {
      return compareTo(other) < 0;
    }
  }

  final Attempt attempt;
  final Part part;

  /** The slots of all the attempt's parts; none for a read. */
  final List<Integer> slots;

  /** Null if an earlier leader voted. */
  final Ref<Shard.Reply> client;

  final List<Need> needs;
  private final List<Bytes> rows;
  Rank rank;

  /** How many patrols have found it waiting; for a holder, those since its vote was told. */
  int patrols;

  /** How many patrols have found it queueing for {@link Bodies}. */
  int patrolsInLane;

  /** Whether it has been found holding keys that an older ticket needs. */
  boolean wounded;

  /** False only while it holds keys and nobody else can know its vote. See {@link Telling}. */
  boolean told = true;

  /** Null unless this leader has cast a vote whose results it did not log. */
  Vote unabridged;

  /** The only generation in which it may claim its id, if it names one. */
  OptionalLong generation = OptionalLong.empty();

  private Ticket(
      Attempt attempt, Rank rank, List<Integer> slots, Part part, Ref<Shard.Reply> client) {
    this.attempt = attempt;
    this.rank = rank;
    this.slots = slots;
    this.part = part;
    this.client = client;
    needs = Need.of(part, !isRead());
    var all = new ArrayList<Bytes>(needs.size() + 1);
    needs.forEach(need -> all.add(need.row()));
    if (!isRead()) {
      all.add(RowKeys.vote(attempt));
    }
    rows = List.copyOf(all);
  }

  static Ticket of(Shard.Prepare prepare) {
    var rank = new Rank(prepare.age(), prepare.attempt());
    return new Ticket(prepare.attempt(), rank, prepare.slots(), prepare.part(), prepare.client());
  }

  static Ticket of(Shard.Dated dated) {
    Ticket ticket = of(dated.prepare());
    ticket.generation = OptionalLong.of(dated.generation());
    return ticket;
  }

  static Ticket of(Shard.Read read) {
    return new Ticket(read.attempt(), Rank.OLDEST, List.of(), read.part(), read.client());
  }

  static Ticket of(Stored.Undecided undecided) {
    var rank = new Rank(undecided.age(), undecided.attempt());
    return new Ticket(undecided.attempt(), rank, undecided.slots(), undecided.part(), null);
  }

  /** A slot of one of its rows that is not among these, if there is one. */
  OptionalInt slotOutside(Span owned) {
    for (Need need : needs) {
      if (!owned.contains(RowKeys.slotIn(need.row()))) {
        return OptionalInt.of(RowKeys.slotIn(need.row()));
      }
    }
    return OptionalInt.empty();
  }

  /** Whether a whole period between two patrols has passed. */
  boolean isOverdue() {
    return patrols > 1;
  }

  boolean isRead() {
    return slots.isEmpty();
  }

  /** Whether it goes before the untold votes. A look at an id is meant to wait for its twin. */
  boolean isGlance() {
    return isRead() && part.claim().isEmpty();
  }

  /** Only such a ticket holds its keys. Any other is done the moment that it gets them. */
  boolean spansShards() {
    return slots.size() > 1;
  }

  @Override
  public Optional<Attempt> votesOn() {
    return isRead() ? Optional.empty() : Optional.of(attempt);
  }

  @Override
  public List<Bytes> rows() {
    return rows;
  }
}
