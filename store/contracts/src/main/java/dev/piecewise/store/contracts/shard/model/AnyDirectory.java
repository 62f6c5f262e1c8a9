package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Any number of directories, new and stale, that keep their side of {@link Resharding} and no more:
 * they send each order to any replica at any time, even long after a later one.
 */
public final class AnyDirectory implements Machine<Resharding.Report>, Spontaneous {
  /** Something that it wants of a shard. Its epoch is its place in the list, from 1. */
  public sealed interface Change {
    ShardMap.Owner shard();
  }

  /** It is ordered only once its shard owns slots. */
  public record Split(ShardMap.Owner shard, int at, ShardMap.Owner child) implements Change {}

  public record Move(ShardMap.Owner shard, List<Integer> members) implements Change {
    public Move {
      members = members.stream().toList();
    }
  }

  /**
   * How much it does.
   *
   * @param copies how often each order may be sent
   * @param persists whether it also resends each order until it is answered
   * @param wavers whether it may call splits off, weigh the shards and send them its map
   */
  public record Habits(int copies, boolean persists, boolean wavers) {}

  private final ShardMap founding;
  private final Habits habits;
  private final List<Ref<ShardMap>> readers;
  private final List<Task> tasks = new ArrayList<>();

  /** The readers that have not been sent the map since it last changed. */
  private final List<Ref<ShardMap>> uninformed = new ArrayList<>();

  private static final class Task {
    final long epoch;
    final Change change;
    int orders;
    boolean calledOff;
    boolean weighed;

    /** Null until it is answered. */
    Resharding.Report report;

    Task(long epoch, Change change) {
      this.epoch = epoch;
      this.change = change;
    }
  }

  public AnyDirectory(
      ShardMap founding, List<Change> changes, Habits habits, List<Ref<ShardMap>> readers) {
    this.readers = List.copyOf(readers);
    this.founding = founding;
    this.habits = habits;
    changes.forEach(change -> tasks.add(new Task(tasks.size() + 1, change)));
  }

  public boolean isAnswered() {
    return tasks.stream().allMatch(task -> task.report != null || !isDue(task) || isMoot(task));
  }

  /** A shard ignores a move once it has had a later one. */
  private boolean isMoot(Task task) {
    return task.change instanceof Move
        && tasks.stream()
            .anyMatch(
                later ->
                    later.epoch > task.epoch
                        && later.report instanceof Resharding.Moved
                        && later.change.shard().equals(task.change.shard()));
  }

  /** How many changes it has ordered, and not heard the end of. */
  public long unanswered() {
    return tasks.stream().filter(task -> task.orders > 0 && task.report == null).count();
  }

  public long splitsDone() {
    return tasks.stream().filter(task -> task.report instanceof Resharding.SplitDone).count();
  }

  /** The changes that were answered with a report of this kind. */
  public List<Change> answeredWith(Class<? extends Resharding.Report> kind) {
    return tasks.stream().filter(it -> kind.isInstance(it.report)).map(it -> it.change).toList();
  }

  @Override
  public void receive(Resharding.Report report, Context context) {
    switch (report) {
      case Resharding.Moved moved -> answered(moved.epoch(), report);
      case Resharding.SplitDone done -> answered(done.epoch(), report);
      case Resharding.SplitCancelled off -> answered(off.epoch(), report);
      case Resharding.SizeReport _ -> {}
    }
  }

  @Override
  public void offer(Actions actions) {
    for (Ref<ShardMap> reader : uninformed) {
      actions.may(
          "send the map to " + reader,
          context -> {
            uninformed.remove(reader);
            context.send(reader, map());
          });
    }
    for (Task task : tasks.stream().filter(this::isDue).toList()) {
      boolean insists = habits.persists() && task.report == null && !isMoot(task);
      if (insists) {
        actions.will("order change " + task.epoch, context -> insist(task, context));
      }
      if ((!insists || task.calledOff) && task.orders < habits.copies()) {
        actions.may(
            (task.calledOff ? "repeat change " : "order change ") + task.epoch,
            context -> order(task, context));
      }
      if (habits.wavers() && task.orders > 0 && task.change instanceof Split split) {
        offerWavering(actions, task, split);
      }
    }
  }

  private void offerWavering(Actions actions, Task task, Split split) {
    if (!task.calledOff) {
      actions.mishap(
          "call off split " + task.epoch,
          context -> {
            task.calledOff = true;
            insist(task, context);
          });
    }
    if (!task.weighed) {
      actions.may(
          "weigh after split " + task.epoch,
          context -> {
            task.weighed = true;
            ShardMap.Owner shard = context.choose(List.of(split.shard(), split.child()));
            send(shard, new Resharding.QuerySize(self(context)), context);
            send(shard, new Resharding.ShardMapUpdate(map()), context);
          });
    }
  }

  /** Like a directory, it stops ordering a split that it has called off. */
  private void insist(Task task, Context context) {
    if (task.calledOff && task.change instanceof Split split) {
      send(
          split.shard(),
          new Resharding.CancelSplit(task.epoch, split.child().shard(), self(context)),
          context);
    } else {
      order(task, context);
    }
  }

  private void order(Task task, Context context) {
    task.orders = Math.min(task.orders + 1, habits.copies());
    Resharding.Order order =
        switch (task.change) {
          case Split it -> new Resharding.Split(task.epoch, it.at(), it.child(), self(context));
          case Move it -> new Resharding.Move(task.epoch, it.members(), self(context));
        };
    send(task.change.shard(), order, context);
  }

  /** What a split gave depends on those before it, so the map has none that came after a gap. */
  private ShardMap map() {
    ShardMap map = founding;
    for (Task task : tasks) {
      if (task.change instanceof Split && task.report == null) {
        break;
      }
      if (task.change instanceof Split split && task.report instanceof Resharding.SplitDone) {
        int last = map.rangeOf(split.at()).last();
        map = map.with(new ShardMap.Range(split.at(), last, split.child(), task.epoch));
      }
    }
    return map;
  }

  private void answered(long epoch, Resharding.Report report) {
    Task task = tasks.get((int) epoch - 1);
    Require.ofSender(task.report == null || task.report.equals(report), "a change ends one way");
    if (task.report == null && report instanceof Resharding.SplitDone) {
      uninformed.clear();
      uninformed.addAll(readers);
    }
    task.report = report;
  }

  private boolean isDue(Task task) {
    return task.change instanceof Move
        || tasks.stream()
            .filter(
                it -> it.change instanceof Split split && split.child().equals(task.change.shard()))
            .allMatch(it -> it.report instanceof Resharding.SplitDone);
  }

  private static void send(ShardMap.Owner shard, Resharding.Order order, Context context) {
    context.send(Resharding.at(context.choose(shard.nodes()), shard.shard()), order);
  }

  private static Ref<Resharding.Report> self(Context context) {
    return context.self(Resharding.DIRECTOR);
  }
}
