package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.Boundary;
import dev.piecewise.checker.conform.Guide;
import dev.piecewise.checker.conform.ModelAction;
import dev.piecewise.checker.conform.ModelControl;
import dev.piecewise.checker.conform.RecordedStep;
import dev.piecewise.machine.SpillableMap;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.LogModel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Steers a {@link LogModel}. Two things are hidden there. A leader is deposed as late as possible.
 * And whether a leadership is real when it is announced is told by looking ahead, to see if it ever
 * proves anything.
 */
final class LogGuide implements Guide<LogModel> {
  static final Boundary BOUNDARY =
      new Boundary(Log.REPLICA, List.of(Log.REPLICA, Log.CLIENT, Log.OWNER)).withStopsAsCrashes();

  private static final ModelAction DEPOSE = ModelAction.of("depose the leader");

  private enum Leadership {
    PROVEN,
    /** It proved nothing, but its proposals may yet commit. */
    HOPEFUL,
    IDLE
  }

  /** An announcement, and what its leadership has done so far. */
  private record Unproven(RecordedStep lead, Leadership leadership) {}

  private final SpillableMap<Long, Object> committed;
  private final long startingLength;
  private final Map<Integer, Unproven> unproven = new HashMap<>();
  private final Map<RecordedStep, Leadership> foreseen = new HashMap<>();

  /** The commands up to the starting length are older than the recording, and not on the shelf. */
  LogGuide(SpillableMap<Long, Object> committed, long startingLength) {
    this.committed = committed;
    this.startingLength = startingLength;
  }

  @Override
  public void foresee(RecordedStep recordedStep) {
    if (recordedStep.message() instanceof Log.BecameLeader) {
      settle(recordedStep.node(), null);
      unproven.put(recordedStep.node(), new Unproven(recordedStep, Leadership.IDLE));
    } else if (!unproven.isEmpty()) {
      switch (recordedStep.message()) {
        case Log.Apply _, Log.LeadershipConfirmed _, Log.MembersChanged _ ->
            settle(recordedStep.node(), Leadership.PROVEN);
        case Log.Propose _, Log.ChangeMembers _ ->
            unproven.computeIfPresent(
                recordedStep.node(), (_, it) -> new Unproven(it.lead, Leadership.HOPEFUL));
        case Log.BecameFollower _, Log.Closing _ -> settle(recordedStep.node(), null);
        case null -> settle(recordedStep.node(), null);
        default -> {}
      }
    }
  }

  /** As if every replica crashed here. */
  @Override
  public void foreseeEnd() {
    List.copyOf(unproven.keySet()).forEach(node -> settle(node, null));
  }

  private void settle(int node, Leadership proof) {
    Unproven announced = unproven.remove(node);
    if (announced != null) {
      foreseen.put(announced.lead(), proof == null ? announced.leadership() : proof);
    }
  }

  @Override
  public boolean isReadyFor(RecordedStep recordedStep) {
    return !(recordedStep.message() instanceof Log.BecameLeader)
        || foreseen.containsKey(recordedStep);
  }

  @Override
  public void explain(RecordedStep sent, ModelControl<LogModel> log) {
    int node = sent.node();
    String here = " at " + node;
    switch (sent.message()) {
      case Log.Apply(long position, Object command) -> {
        if (position <= startingLength && committed.get(position) == null) {
          committed.put(position, command);
        }
        ModelAction apply = ModelAction.of("apply" + here, node);
        if (!log.tryTo(apply)) {
          log.tryTo(DEPOSE);
          log.take(apply);
        }
      }
      case Log.BecameLeader _ -> lead(node, foreseen.remove(sent), log);
      case Log.BecameFollower(int hint) ->
          log.take(
              ModelAction.of(
                  "follow " + (hint == Log.NOBODY ? "nobody" : hint) + here, node, hint));
      case Log.LeadershipConfirmed(_, long id) ->
          log.take(ModelAction.of("confirm " + id + here, node, id));
      case Log.FetchSnapshot(int from, long position) ->
          log.take(ModelAction.of("fetch " + position + " from " + from + here, node, position));
      case Log.MembersChanged _ -> log.take(ModelAction.of("change the members" + here, node));
      case Log.Closing _ -> log.take(ModelAction.of("close" + here, node));
      case Log.Erased _ -> log.take(ModelAction.of("erase" + here, node));
      default -> {}
    }
  }

  private static void lead(int node, Leadership leadership, ModelControl<LogModel> log) {
    ModelAction lost = ModelAction.of("announce a lost leadership at " + node, node);
    if (leadership != Leadership.IDLE || !log.tryTo(lost)) {
      log.tryTo(DEPOSE);
      if (!log.tryTo(ModelAction.of("lead at " + node, node))) {
        log.take(lost);
      }
    }
  }
}
