package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.Entry;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.Stored;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the votes that the model has to cast before the log commits them.
 *
 * <p>A write within one shard takes effect when it is voted on. A read may then see it and go
 * before a holder of its key, whose vote is told, and even decided, before that write is committed.
 * By then the model would have no moment left at which the read was right.
 */
final class LogAhead {
  /** A decision is logged within a second, unless a fellow shard is down. */
  private static final int MOST_ENTRIES_AHEAD = 20_000;

  /** Those that a replica has dropped are never answered, and have to go some time. */
  private static final int MOST_LOCAL_WRITES = 256;

  /** {@code vote} is null for a decision. */
  record Step(Attempt attempt, Vote vote) {}

  private record Seat(int shard, Bytes row) {}

  /** By shard, the commits that are foreseen and not yet followed. */
  private final Map<Integer, Deque<List<Step>>> coming = new HashMap<>();

  private final Map<Seat, Attempt> seats = new HashMap<>();

  /** The keys of those whose votes are in the log so far, and whose decisions are not. */
  private final Map<Attempt, List<Bytes>> holders = new HashMap<>();

  /** The keys of the attempts within one shard that have been taken, and not answered. */
  private final LinkedHashMap<Attempt, List<Bytes>> local = new LinkedHashMap<>();

  private int ahead;
  private boolean ended;

  void foresee(Entry entry) {
    ahead++;
    if (!(entry.message() instanceof Committed(int shard, List<Disk.Change> changes))) {
      return;
    }
    var steps = new ArrayList<Step>();
    for (Disk.Change change : changes) {
      switch (change) {
        case Disk.Put(Bytes row, Stored.Cast(Vote vote)) when !(vote instanceof Vote.Refused) ->
            steps.add(new Step(RowKeys.attemptIn(row), vote));
        case Disk.Put(Bytes row, Stored.Undecided holder) -> {
          left(seats.put(new Seat(shard, row), holder.attempt()), steps);
          holders.put(holder.attempt(), keysOf(holder.part()));
        }
        case Disk.Delete(Bytes row) -> left(seats.remove(new Seat(shard, row)), steps);
        default -> {}
      }
    }
    coming.computeIfAbsent(shard, _ -> new ArrayDeque<>()).add(steps);
  }

  void foreseeEnd() {
    ended = true;
  }

  private void left(Attempt holder, List<Step> steps) {
    if (holder != null) {
      holders.remove(holder);
      steps.add(new Step(holder, null));
    }
  }

  /** Only the decision's place in the log says which writes came before it. */
  boolean isReadyFor(Entry entry) {
    List<Bytes> keys = holders.get(holderIn(entry));
    return keys == null || ended || ahead > MOST_ENTRIES_AHEAD || !isWrittenLocally(keys);
  }

  /** The votes that were cast before a holder was told or decided, as far as it can matter. */
  List<Step> votesBefore(Entry entry, int shard, ShardModel model) {
    Attempt holder = holderIn(entry);
    if (holder == null || local.isEmpty() || !coming.containsKey(shard)) {
      return List.of();
    }
    var keys = new ArrayList<Bytes>();
    model.preparesOf(holder).forEach(it -> keys.addAll(keysOf(it.part())));
    if (!isWrittenLocally(keys)) {
      return List.of();
    }
    List<Attempt> undecided = model.undecided();
    var votes = new ArrayList<Step>();
    int needed = 0;
    for (List<Step> commit : coming.get(shard)) {
      for (Step step : commit) {
        if (step.vote() == null && undecided.contains(step.attempt())) {
          return votes.subList(0, needed);
        } else if (step.vote() != null) {
          votes.add(step);
          if (local.getOrDefault(step.attempt(), List.of()).stream().anyMatch(keys::contains)) {
            needed = votes.size();
          }
        }
      }
    }
    return ended ? votes.subList(0, needed) : List.of();
  }

  void notice(Entry entry) {
    ahead--;
    switch (entry.message()) {
      case Committed(int shard, _) -> coming.get(shard).removeFirst();
      case Shard.Prepare prepare when prepare.slots().size() == 1 -> {
        local.put(prepare.attempt(), keysOf(prepare.part()));
        if (local.size() > MOST_LOCAL_WRITES) {
          local.pollFirstEntry();
        }
      }
      case Shard.Voted voted -> local.remove(voted.attempt());
      case null, default -> {}
    }
  }

  private boolean isWrittenLocally(List<Bytes> keys) {
    return local.values().stream().anyMatch(written -> !Collections.disjoint(written, keys));
  }

  private static Attempt holderIn(Entry entry) {
    return switch (entry.message()) {
      case Shard.Voted voted -> voted.attempt();
      case Shard.Decide decide -> decide.attempt();
      case Fellow.Resolved resolved -> resolved.attempt();
      case null, default -> null;
    };
  }

  private static List<Bytes> keysOf(Part part) {
    return part.ops().stream().map(Op::key).toList();
  }
}
