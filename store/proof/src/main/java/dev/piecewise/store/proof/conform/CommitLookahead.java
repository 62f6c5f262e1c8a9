package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.RecordedStep;
import dev.piecewise.checker.conform.ValidationInconclusive;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.ExpiryIndex;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Says when the model takes the steps that a shard logs: at their commit, or else as soon as reads
 * can see them.
 *
 * <p>A write within one shard takes effect when it is voted on, and its leader notes that moment.
 * If that vote goes on to commit, the model casts it there, after all that comes before it in the
 * log. If its leadership ends before it is told, no read that saw it is answered either.
 */
final class CommitLookahead {
  /** A leader that is cut off or paused may never say what became of a write. */
  private static final int MOST_ENTRIES_AHEAD = 50_000;

  /** A stalled shard's resends fill the recording too, so this many commits must also have come. */
  private static final int MOST_COMMITS_AHEAD = 2_000;

  /** Whatever they are, since all are held in memory. */
  private static final int MOST_ENTRIES_HELD = 400_000;

  /** Some changes of a commit. {@code whole} is all of it if these are its last, or else empty. */
  record Stretch(List<Disk.Change> changes, List<Disk.Change> whole) {}

  /** The changes in the entry of this number, of which the model has been given the first few. */
  private record Commit(long number, List<Disk.Change> changes, int given) {}

  /** It is named by its attempt, or if it ends a key, by that key's row of the index. */
  private record Write(Ref<?> leader, Object name) {
    boolean isLoggedBy(Disk.Change change) {
      return switch (change) {
        case Disk.Put(Bytes row, ShardRow.VoteRecord _) -> RowKeys.attemptIn(row).equals(name);
        case Disk.Delete(Bytes row) -> row.equals(name);
        default -> false;
      };
    }
  }

  private static final class Note {
    /**
     * If the vote was committed for its leadership to see, then before the entry of this number.
     */
    long committedBefore;
  }

  /** By shard, the commits that are foreseen and not yet given. */
  private final Map<Integer, Deque<Commit>> coming = new HashMap<>();

  /** The notes that are foreseen and not yet followed. */
  private final Deque<Note> notes = new ArrayDeque<>();

  /** Those of them whose fate is not yet foreseen. */
  private final Map<Write, Note> open = new HashMap<>();

  /** The writes of running leaderships that were taken to be lost. */
  private final Set<Write> skipped = new HashSet<>();

  /** By shard, the last replica that is foreseen to lead. */
  private final Map<String, Ref<?>> leaders = new HashMap<>();

  private long foreseen;
  private long followed;

  void foresee(RecordedStep recordedStep) {
    foreseen++;
    switch (recordedStep.message()) {
      case CommitHint(int shard, _, List<Disk.Change> changes) -> {
        comingFor(shard).add(new Commit(foreseen, changes, 0));
        settleEnds(shard, changes);
      }
      case AttemptId _, Bytes _ -> {
        notes.add(new Note());
        open.put(writeIn(recordedStep), notes.getLast());
      }
      case Shard.Voted _ -> settle(writeIn(recordedStep));
      case null, default -> {}
    }
    if (endsLeadership(recordedStep)) {
      open.keySet().removeIf(it -> it.leader().equals(recordedStep.machine()));
    }
    if (recordedStep.message() instanceof Table.BecameLeader) {
      // A new leader has applied all that its predecessor will ever commit.
      Ref<?> former = leaders.put(recordedStep.machine().name(), recordedStep.machine());
      List.copyOf(open.keySet()).stream()
          .filter(it -> it.leader().equals(former))
          .forEach(this::settle);
    }
  }

  /** The end of a key is told to nobody. */
  private void settleEnds(int shard, List<Disk.Change> changes) {
    for (Disk.Change change : changes) {
      if (change instanceof Disk.Delete(Bytes row) && ExpiryIndex.isRow(row)) {
        Note note = open.remove(new Write(leaders.get(Integer.toString(shard)), row));
        if (note != null) {
          note.committedBefore = foreseen + 1;
        }
      }
    }
  }

  private void settle(Write write) {
    Note note = open.remove(write);
    if (note != null) {
      note.committedBefore = foreseen;
    }
  }

  void foreseeEnd() {
    open.clear();
  }

  boolean isReadyFor(RecordedStep recordedStep) {
    return recordedStep.kind() != RecordedStep.Kind.NOTED
        || !open.containsKey(writeIn(recordedStep))
        || hasLookedFarEnough();
  }

  private boolean hasLookedFarEnough() {
    long entries = foreseen - followed;
    return entries > MOST_ENTRIES_HELD
        || (entries > MOST_ENTRIES_AHEAD
            && coming.values().stream().mapToInt(Deque::size).sum() > MOST_COMMITS_AHEAD);
  }

  /** Follows the next entry, and returns what the model of this shard has to catch up on. */
  List<Stretch> follow(RecordedStep recordedStep, int shard) {
    followed++;
    if (recordedStep.message() instanceof CommitHint(_, _, List<Disk.Change> changes)) {
      return upTo(comingFor(shard), followed, changes.size());
    } else if (recordedStep.kind() == RecordedStep.Kind.NOTED) {
      return upToVote(writeIn(recordedStep), comingFor(shard));
    } else if (endsLeadership(recordedStep)) {
      skipped.removeIf(it -> it.leader().equals(recordedStep.machine()));
    } else if (recordedStep.message() instanceof Shard.Voted
        && skipped.contains(writeIn(recordedStep))) {
      throw new ValidationInconclusive(
          "the guide gave up too early on the write " + writeIn(recordedStep).name());
    }
    return List.of();
  }

  private List<Stretch> upToVote(Write write, Deque<Commit> commits) {
    long before = notes.removeFirst().committedBefore;
    open.remove(write);
    for (Commit commit : commits) {
      if (commit.number() >= before) {
        break;
      }
      for (int place = commit.given(); place < commit.changes().size(); place++) {
        if (write.isLoggedBy(commit.changes().get(place))) {
          return upTo(commits, commit.number(), place + 1);
        }
      }
    }
    skipped.add(write);
    return List.of();
  }

  /** Takes all that comes before the commit of this number, and so many changes of that one. */
  private List<Stretch> upTo(Deque<Commit> commits, long number, int count) {
    var stretches = new ArrayList<Stretch>();
    while (!commits.isEmpty() && commits.getFirst().number() <= number) {
      Commit commit = commits.removeFirst();
      List<Disk.Change> all = commit.changes();
      if (commit.number() == number && number > followed) {
        stretches.add(new Stretch(all.subList(commit.given(), count), List.of()));
        commits.addFirst(new Commit(number, all, count));
        break;
      }
      stretches.add(new Stretch(all.subList(commit.given(), all.size()), all));
    }
    return stretches;
  }

  private Deque<Commit> comingFor(int shard) {
    return coming.computeIfAbsent(shard, _ -> new ArrayDeque<>());
  }

  private static boolean endsLeadership(RecordedStep recordedStep) {
    return recordedStep.message() instanceof Table.BecameLeader
        || recordedStep.message() instanceof Table.BecameFollower
        || (recordedStep.isEnd() && recordedStep.machine().face().equals(Shard.REPLICA));
  }

  private static Write writeIn(RecordedStep recordedStep) {
    return new Write(
        recordedStep.machine(),
        recordedStep.message() instanceof Shard.Voted voted
            ? voted.attempt()
            : recordedStep.message());
  }
}
