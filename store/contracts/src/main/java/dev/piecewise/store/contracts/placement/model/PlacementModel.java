package dev.piecewise.store.contracts.placement.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ChangeOutcome.Reason;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Everything that placement may answer. Each id is decided once, between its first request and its
 * first answer, against one table of who owns which slots. A split or a drain takes two steps, and
 * a shard that is being split undergoes nothing else in between.
 *
 * <p>It does not know where replicas are, or which nodes are down: repairs and the balancer change
 * the first at any time, and nobody can be sure of the second. {@link SafeRetirementMonitor} covers
 * those.
 */
public final class PlacementModel implements SharedModel<Placement.Ask> {
  private static final class Request {
    final TopologyChange topologyChange;

    /** Everyone who has asked, and so may be answered at any time. */
    final List<Ref<Placement.Answer>> clients = new ArrayList<>();

    /** What it ends with if it is not rolled back; null until it has begun. */
    ChangeOutcome intended;

    ChangeOutcome changeOutcome;

    Request(TopologyChange topologyChange) {
      this.topologyChange = topologyChange;
    }
  }

  private final ModelTopology modelTopology;
  private final TreeMap<Long, Request> requests = new TreeMap<>();
  private boolean nodesMaySeemDown = true;

  /** Starts from a topology in which no split is under way. Groups have so many replicas. */
  public PlacementModel(Topology topology, int replicas) {
    modelTopology = new ModelTopology(topology, replicas);
  }

  PlacementModel withoutExcuses() {
    nodesMaySeemDown = false;
    return this;
  }

  @Override
  public void receive(Placement.Ask ask, Context context) {
    Require.ofSender(ask.client().node() == context.self().node(), "a client uses its own desk");
    Request request = requests.computeIfAbsent(ask.id(), _ -> new Request(ask.change()));
    Require.ofSender(request.topologyChange.equals(ask.change()), "an id names one change");
    if (!request.clients.contains(ask.client())) {
      request.clients.add(ask.client());
    }
  }

  @Override
  public void crashed(int node, Crash crash) {}

  @Override
  public void offer(Actions actions) {
    for (long id : actions.among(Long.class, requests.keySet())) {
      Request request = requests.get(id);
      if (request.changeOutcome != null) {
        offerAnswers(id, request, actions);
      } else if (request.intended != null) {
        actions.will("finish " + id, step -> finish(request, step));
      } else if (!isHeldUp(request.topologyChange)) {
        actions.will("begin " + id, step -> begin(request, step));
      }
    }
  }

  private static void offerAnswers(long id, Request request, Actions actions) {
    var answer = new Placement.Answer(id, request.changeOutcome);
    for (Ref<Placement.Answer> client : request.clients) {
      actions.will(
          "answer " + id + " to " + client,
          step -> step.at(Placement.DESK.at(client.node())).send(client, answer));
    }
  }

  private boolean isHeldUp(TopologyChange topologyChange) {
    return topologyChange instanceof TopologyChange.OfShard wanted
        && requests.values().stream()
            .anyMatch(
                other ->
                    other.intended != null
                        && other.topologyChange instanceof TopologyChange.Split split
                        && split.shard() == wanted.shard());
  }

  private void begin(Request request, ModelContext step) {
    request.changeOutcome = modelTopology.foregone(request.topologyChange).orElse(null);
    if (request.changeOutcome != null) {
      return;
    }
    var excuses = new ArrayList<>(List.of(Optional.<ChangeOutcome>empty()));
    if (nodesMaySeemDown) {
      excusesFor(request.topologyChange).forEach(excuse -> excuses.add(Optional.of(excuse)));
    }
    request.changeOutcome = step.choose(excuses).orElse(null);
    if (request.changeOutcome != null) {
      return;
    }
    switch (request.topologyChange) {
      case TopologyChange.Split split -> request.intended = modelTopology.plan(split);
      case TopologyChange.Drain(int node) ->
          request.intended = modelTopology.assign(node, ClusterMember.Role.DRAINED);
      case TopologyChange.Undrain(int node) ->
          request.changeOutcome = modelTopology.assign(node, ClusterMember.Role.HOLDER);
      case TopologyChange.Remove(int node) ->
          request.changeOutcome =
              isDraining(node)
                  ? new ChangeOutcome.Refused(Reason.NOT_DRAINED, node)
                  : modelTopology.assign(node, ClusterMember.Role.REMOVED);
      case TopologyChange.Join join -> request.changeOutcome = modelTopology.admit(join);
      case TopologyChange.OfUsers change -> request.changeOutcome = modelTopology.change(change);
      case TopologyChange.Fenced(_, var change) ->
          request.changeOutcome = modelTopology.change(change);
      case TopologyChange.Move _,
          TopologyChange.Lead _,
          TopologyChange.SetWitness _,
          TopologyChange.Unpin _,
          TopologyChange.DeclareLost _,
          TopologyChange.SplitAgain _ ->
          request.changeOutcome = new ChangeOutcome.Done();
    }
  }

  private boolean isDraining(int node) {
    return requests.values().stream()
        .anyMatch(
            other ->
                other.intended != null
                    && other.topologyChange.equals(new TopologyChange.Drain(node)));
  }

  /** The ways in which a sound request may fail, since nodes seem down or full, or it is late. */
  private List<ChangeOutcome> excusesFor(TopologyChange topologyChange) {
    var tooFew = new ChangeOutcome.Refused(Reason.TOO_FEW_NODES, modelTopology.groupSize());
    return switch (topologyChange) {
      case TopologyChange.Split(int shard, _) -> {
        var excuses =
            new ArrayList<ChangeOutcome>(
                List.of(new ChangeOutcome.Refused(Reason.SHARD_DOWN, shard), tooFew));
        for (int node = 0; node < modelTopology.nodes(); node++) {
          excuses.add(new ChangeOutcome.Refused(Reason.NO_ROOM, node));
        }
        yield excuses;
      }
      case TopologyChange.Move(int shard, List<Integer> to) -> {
        var excuses = new ArrayList<ChangeOutcome>();
        excuses.add(new ChangeOutcome.RolledBack());
        excuses.add(new ChangeOutcome.Refused(Reason.SHARD_DOWN, shard));
        to.forEach(node -> excuses.add(new ChangeOutcome.Refused(Reason.NODE_DOWN, node)));
        to.forEach(node -> excuses.add(new ChangeOutcome.Refused(Reason.NO_ROOM, node)));
        yield excuses;
      }
      case TopologyChange.Lead(int shard, int node) ->
          List.of(
              new ChangeOutcome.RolledBack(),
              new ChangeOutcome.Refused(Reason.NOT_A_MEMBER, node),
              new ChangeOutcome.Refused(Reason.NODE_DOWN, node),
              new ChangeOutcome.Refused(Reason.SHARD_DOWN, shard));
      case TopologyChange.Drain _ -> List.of(tooFew);
      case TopologyChange.Fenced _ ->
          List.of(
              new ChangeOutcome.Refused(Reason.OVERTAKEN, 0),
              new ChangeOutcome.Refused(Reason.FENCE_TOO_OLD, 0));
      case TopologyChange.Unpin _,
          TopologyChange.SetWitness _,
          TopologyChange.OfUsers _,
          TopologyChange.Undrain _,
          TopologyChange.Remove _,
          TopologyChange.SplitAgain _,
          TopologyChange.DeclareLost _,
          TopologyChange.Join _ ->
          List.of();
    };
  }

  private void finish(Request request, ModelContext step) {
    boolean made =
        request.topologyChange instanceof TopologyChange.Drain(int node)
            ? modelTopology.isDrained(node)
            : !(nodesMaySeemDown && step.chooseBoolean());
    if (made && request.topologyChange instanceof TopologyChange.Split split) {
      modelTopology.divide(split.shard(), (ChangeOutcome.Split) request.intended);
    }
    request.changeOutcome = made ? request.intended : new ChangeOutcome.RolledBack();
    request.intended = null;
  }
}
