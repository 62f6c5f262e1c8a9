package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.Entry;
import dev.piecewise.checker.conform.Entry.Kind;
import dev.piecewise.checker.conform.Follower;
import dev.piecewise.checker.conform.Guided;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Shelves;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.shard.Age;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Outcome;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.Stored;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The renewal of an id that is old enough to be forgotten. Each recording is of a right shard. */
class RenewalRecordingTest {
  private static final Ref<?> REPLICA = Shard.REPLICA.at(0, "0");
  private static final Ref<Shard.Reply> CLIENT = Shard.CLIENT.at(0);
  private static final Vote YES = new Vote.Yes(List.of());

  private final Follower shard =
      new Guided<>(
          "shard",
          ShardGuide.BOUNDARY,
          new ShardModel(
              ShardMap.even(List.of(List.of(0, 1, 2))),
              0,
              new ShardModel.Aging(1, 2),
              Shelves.IN_MEMORY),
          new ShardGuide(Shelves.IN_MEMORY));
  private long stamp;

  @BeforeEach
  void commitAnIdAndGrowOld() {
    claim("old", 100, false, YES);
    log(new Disk.Put(Bytes.of("generation"), new Stored.Generation(2, Long.MIN_VALUE)));
  }

  @Test
  void aRenewalExpiresNoDeadline() {
    claim("old", 200, true, YES);
    claim("new", 50, false, YES);
    shard.finish();
  }

  /** The batch does not show the deletion if a later claim in it has written the id again. */
  @Test
  void aRenewalThatHasExpiredShowsThatItsIdWasForgotten() {
    var lookup = new Shard.Read(new Attempt(1, 0, stamp), part("late", 200, false), CLIENT);
    add(REPLICA, Kind.TOOK, REPLICA, new Shard.Expire(lookup));
    claim("old", 200, true, new Vote.Expired());
    shard.finish();
  }

  private static Part part(String id, long untilMillis, boolean renews) {
    var outcome = new Outcome(Bytes.EMPTY, untilMillis, Outcome.COMMITTED);
    return new Part(Optional.of(new Part.Claim(Bytes.of(id), outcome, renews)), List.of());
  }

  private void claim(String id, long untilMillis, boolean renews, Vote vote) {
    Part part = part(id, untilMillis, renews);
    var attempt = new Attempt(1, 0, stamp);
    var prepare = new Shard.Prepare(attempt, new Age(0, stamp), List.of(part.slot()), part, CLIENT);
    add(REPLICA, Kind.TOOK, REPLICA, prepare);
    if (vote instanceof Vote.Yes) {
      add(REPLICA, Kind.NOTED, REPLICA, attempt);
    }
    log(new Disk.Put(RowKeys.vote(attempt), new Stored.Cast(vote, List.of())));
    add(REPLICA, Kind.SENT, CLIENT, new Shard.Voted(attempt, part.slot(), vote));
  }

  private void log(Disk.Change change) {
    var committed = new Committed(0, List.of(change));
    add(Log.REPLICA.at(0, "0"), Kind.SENT, Log.CLIENT.at(0, "0"), committed);
  }

  private void add(Ref<?> machine, Kind kind, Ref<?> to, Object message) {
    shard.follow(new Entry(stamp++, machine, kind, to, message, 20));
  }
}
