package dev.piecewise.store.admin;

import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.recovery.FenceState;
import dev.piecewise.store.recovery.RecoveryState;
import dev.piecewise.store.recovery.RecoveryState.ReplicaLog;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Raises, shows and reopens the {@link IdFence} of every shard. */
final class Fences {
  private final Survivors survivors;
  private IdFence wanted = IdFence.NONE;
  private IdFence seen = IdFence.NONE;

  /** That of the order for the wanted fence. */
  private long name;

  /** The shards whose leaders have shown that order in their tables. */
  private final Set<Integer> confirmed = new HashSet<>();

  private boolean allConfirmed = true;

  Fences(Survivors survivors) {
    this.survivors = survivors;
  }

  void add(IdFence fence) {
    if (!wanted.and(fence).equals(wanted)) {
      wanted = wanted.and(fence);
      name = ThreadLocalRandom.current().nextLong();
      confirmed.clear();
      allConfirmed = false;
    }
  }

  boolean areConfirmed() {
    return allConfirmed;
  }

  /**
   * Tells every replica of every shard, since any may come to own the closed slots. Returns whether
   * each shard has the fence in its table, or on the disks of all its replicas.
   */
  boolean send(List<SurvivingReplicas> groups) {
    if (wanted.equals(IdFence.NONE)) {
      return true;
    }
    boolean stored = true;
    allConfirmed = false;
    List<SurvivingReplicas> shards =
        groups.stream().filter(it -> it.group().slots() != null).toList();
    for (SurvivingReplicas shard : shards) {
      if (!confirmed.contains(shard.group().group())) {
        for (ReplicaLog replica : shard.logs()) {
          stored &= send(replica);
        }
      }
    }
    allConfirmed = shards.stream().allMatch(it -> confirmed.contains(it.group().group()));
    return stored;
  }

  private boolean send(ReplicaLog replica) {
    var words = new ArrayList<Object>(List.of(name, wanted.doubtsOld()));
    wanted
        .closed()
        .forEach(
            it ->
                words.addAll(
                    List.of(it.slots().first(), it.slots().last(), it.deadlinesBelowMillis())));
    FenceState state = ask(replica, "FENCE", words);
    if (state.serving() && state.raised().contains(name)) {
      confirmed.add(replica.group());
    }
    return state.ordersStored();
  }

  /** Looks at the leaders' tables, since a shard also closes its slots by itself. */
  void learn(List<SurvivingReplicas> groups) {
    for (SurvivingReplicas shard : groups) {
      for (ReplicaLog log : shard.logs()) {
        if (log.leading() && shard.group().slots() != null) {
          seen = seen.and(ask(log, "FENCED", List.of()).fence());
        }
      }
    }
  }

  IdFence known() {
    return seen.and(wanted);
  }

  /** Returns the slots that were closed, once no shard has any. */
  List<SlotRange> reopen(Instant deadline) throws InterruptedException {
    var reopened = new ArrayList<SlotRange>();
    var open = new HashSet<Integer>();
    while (true) {
      List<RecoveryState> states =
          survivors.ids().stream()
              .map(node -> survivors.call(node, List.of("RECOVER", "WAITING"), RecoveryState.class))
              .toList();
      List<Integer> awaited =
          states.stream()
              .max(Comparator.comparing(RecoveryState::epoch))
              .orElseThrow()
              .groups()
              .stream()
              .filter(it -> it.slots() != null && !open.contains(it.group()))
              .map(RecoveryState.GroupHosts::group)
              .toList();
      if (awaited.isEmpty()) {
        return reopened.stream().distinct().toList();
      } else if (Instant.now().isAfter(deadline)) {
        throw new Exit(
            Exit.INCONCLUSIVE,
            "the time ran out while waiting for shards "
                + awaited
                + " to serve. Run recover --reopen again.");
      }
      for (ReplicaLog log : states.stream().flatMap(it -> it.replicas().stream()).toList()) {
        if (log.leading() && awaited.contains(log.group())) {
          FenceState before = ask(log, "REOPEN", List.of());
          before.fence().closed().forEach(it -> reopened.add(it.slots()));
          if (before.serving() && before.fence().closed().isEmpty()) {
            open.add(log.group());
          }
        }
      }
      Thread.sleep(ForcedRecovery.PAUSE);
    }
  }

  static List<String> describe(IdFence fence) {
    var lines = new ArrayList<String>();
    if (fence.doubtsOld()) {
      lines.add(
          "FENCED: every id that committed before this cluster was restored, or before it ran"
              + " version 3, gets -UNCERTAIN, since nothing shows which of them have lost parts.");
    }
    for (IdFence.Closed closed : fence.closed()) {
      lines.add(
          ("FENCED: in slots %s, an id that has no outcome gets -UNCERTAIN, even a new one, unless"
               + " it is dated %s or later. Once no client can resend an id from before the loss,"
               + " run recover --reopen.")
              .formatted(closed.slots(), Instant.ofEpochMilli(closed.deadlinesBelowMillis())));
    }
    return lines;
  }

  private FenceState ask(ReplicaLog replica, String step, List<?> words) {
    return survivors.call(
        replica.node(),
        Stream.concat(Stream.of("RECOVER", step, replica.group()), words.stream()).toList(),
        FenceState.class);
  }
}
