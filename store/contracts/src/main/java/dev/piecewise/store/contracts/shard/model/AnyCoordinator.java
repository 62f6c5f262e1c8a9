package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard.VoteKind;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Any number of coordinators that keep their side of the contract, and no more: they send each
 * request to any replica at any time, heed no hints but routes, and may stop for good at any point.
 * All that they promise is to decide by the votes, unless the attempt cannot write.
 */
public final class AnyCoordinator implements Machine<Shard.Reply>, Spontaneous {
  /**
   * How much it does.
   *
   * @param copies how often each request may be sent
   * @param withdraws whether it may give up on an attempt
   * @param persists whether it also resends each request until it is answered
   * @param window how many requests to one shard may be unanswered at once
   */
  public record Habits(int copies, boolean withdraws, boolean persists, int window) {}

  private final Habits habits;
  private final List<Call> calls = new ArrayList<>();
  private final Ref<Shard.Reply> self;

  /** The errands that are yet to be made up, by number. */
  private final TreeMap<Integer, RandomWorkItem> undrawn = new TreeMap<>();

  private ShardMap map;

  /** What it has sent to one shard about one attempt, and what it has heard. */
  private static final class Call {
    final AttemptId attemptId;
    final ShardWorkItem.Routed routed;

    /** All the calls of its attempt. */
    final List<Call> parts;

    int requests;
    int decisions;
    boolean withdrawn;
    boolean answered;
    VoteKind voteKind;

    /**
     * The recovery point of the first copy of its vote, or null. A shard only passes the rest of a
     * position on, and to keep it would multiply the states.
     */
    LogDependency position;

    Call(AttemptId attemptId, ShardWorkItem.Routed routed, List<Call> parts) {
      this.parts = parts;
      this.attemptId = attemptId;
      this.routed = routed;
    }

    String name() {
      return attemptId + " at slot " + routed.slot();
    }
  }

  public AnyCoordinator(
      Ref<Shard.Reply> self, ShardMap map, List<ShardWorkItem> errands, Habits habits) {
    this.map = map;
    this.habits = habits;
    this.self = self;
    for (int number = 0; number < errands.size(); number++) {
      if (errands.get(number) instanceof RandomWorkItem randomWorkItem) {
        undrawn.put(number, randomWorkItem);
      } else {
        takeOn(errands.get(number), number);
      }
    }
  }

  private void takeOn(ShardWorkItem shardWorkItem, int number) {
    var attemptId = new AttemptId(shardWorkItem.stamp(), self.node(), number);
    var parts = new ArrayList<Call>();
    shardWorkItem
        .requests(attemptId, self)
        .forEach(it -> parts.add(new Call(attemptId, it, parts)));
    calls.addAll(parts);
  }

  public boolean hasBegun() {
    return calls.stream().anyMatch(call -> call.requests > 0);
  }

  public boolean isAnswered() {
    return calls.stream().allMatch(call -> call.answered);
  }

  /** How many attempts across shards it knows to have committed. */
  public long commits() {
    return calls.stream()
        .filter(call -> call.parts.size() > 1 && allSay(call.parts, VoteKind.YES))
        .map(call -> call.attemptId)
        .distinct()
        .count();
  }

  @Override
  public void receive(Shard.Reply reply, Context context) {
    switch (reply) {
      case Shard.Voted voted -> heard(voted.attempt(), voted.slot(), voted);
      case Shard.Forgotten forgotten -> heard(forgotten.attempt(), forgotten.slot(), null);
      case Shard.Keys keys -> heard(keys.attempt(), null, null);

      case Shard.Counted counted -> heard(counted.attempt(), null, null);
      case Shard.Rerouted(ShardMap.Range route) -> map = map.with(route);
      case Shard.Hint _ -> {}
    }
  }

  @Override
  public void offer(Actions actions) {
    if (!undrawn.isEmpty()) {
      int number = undrawn.firstKey();
      actions.may(
          "think of an errand", it -> takeOn(undrawn.remove(number).draw(number, it), number));
    }
    for (Call call : calls) {
      if (call.requests == 0 && (isWindowFull(call) || isEarly(call))) {
        continue;
      }
      if (habits.persists() && !call.answered) {
        actions.will("ask for " + call.name(), context -> ask(call, context));
      } else if (call.requests < habits.copies()) {
        actions.may("ask for " + call.name(), context -> ask(call, context));
      }
      if (call.routed.request() instanceof Shard.Prepare prepare) {
        if (habits.withdraws() && !call.withdrawn && call.requests > 0 && !call.answered) {
          actions.may("withdraw " + call.name(), context -> withdraw(call, prepare, context));
        }
        if (prepare.slots().size() > 1 && call.decisions < habits.copies() && isDecided(call)) {
          actions.may("decide " + call.name(), context -> decide(call, context));
        }
      } else if (call.routed.request() instanceof Shard.AwaitFunds
          && habits.withdraws()
          && call.requests > 0
          && !call.answered) {
        actions.may("stop waiting for " + call.name(), context -> stopWaiting(call, context));
      }
    }
  }

  private void ask(Call call, Context context) {
    call.requests = Math.min(call.requests + 1, habits.copies());
    send(call, call.routed.request(), context);
  }

  private void withdraw(Call call, Shard.Prepare prepare, Context context) {
    call.withdrawn = true;
    send(call, new Shard.Withdraw(call.attemptId, call.routed.slot(), prepare.client()), context);
  }

  private void stopWaiting(Call call, Context context) {
    call.answered = true;
    send(call, new Shard.Decide(call.attemptId, false, List.of()), context);
  }

  private void decide(Call call, Context context) {
    call.decisions++;
    List<LogDependency> dependencies =
        mayWrite(call.parts)
            ? call.parts.stream().map(it -> it.position).filter(Objects::nonNull).toList()
            : List.of();
    send(
        call,
        new Shard.Decide(call.attemptId, allSay(call.parts, VoteKind.YES), dependencies),
        context);
  }

  private void send(Call call, Shard.Request request, Context context) {
    ShardMap.Owner owner = map.ownerOf(call.routed.slot());
    context.send(Shard.at(context.choose(owner.nodes()), owner.shard()), request);
  }

  private void heard(AttemptId attemptId, Integer slot, Shard.Voted voted) {
    for (Call call : calls) {
      if (call.attemptId.equals(attemptId) && (slot == null || slot == call.routed.slot())) {
        call.answered = true;
        if (voted != null) {
          call.voteKind = VoteKind.of(voted.vote());
          if (call.position == null && call.parts.size() > 1) {
            call.position = voted.position().origin();
          }
        }
      }
    }
  }

  /** An attempt that is cut along a split has to wait for the news of that split. */
  private boolean isEarly(Call call) {
    List<Call> parts = call.parts;
    return parts.size() > 1
        && parts.stream().map(it -> map.ownerOf(it.routed.slot())).distinct().count()
            < parts.size();
  }

  private boolean isWindowFull(Call call) {
    return habits.window() < calls.size() && unansweredBeside(call) >= habits.window();
  }

  private long unansweredBeside(Call call) {
    ShardMap.Owner owner = map.ownerOf(call.routed.slot());
    return calls.stream()
        .filter(
            it -> it.requests > 0 && !it.answered && map.ownerOf(it.routed.slot()).equals(owner))
        .count();
  }

  private boolean isDecided(Call call) {
    return call.parts.stream().anyMatch(part -> part.voteKind == VoteKind.NO)
        || call.parts.stream().allMatch(part -> part.voteKind != null)
        || (habits.withdraws() && call.requests > 0 && cannotWrite(call.parts));
  }

  private static boolean cannotWrite(List<Call> parts) {
    return parts.stream().anyMatch(part -> part.voteKind == VoteKind.DECLINED) || !mayWrite(parts);
  }

  private static boolean mayWrite(List<Call> parts) {
    return parts.stream().anyMatch(it -> ((Shard.Prepare) it.routed.request()).part().mayWrite());
  }

  private static boolean allSay(List<Call> parts, VoteKind voteKind) {
    return parts.stream().allMatch(part -> part.voteKind == voteKind);
  }
}
