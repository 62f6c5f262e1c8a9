package dev.piecewise.store.contracts.placement.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Outcome;
import dev.piecewise.store.contracts.placement.Outcome.Reason;
import dev.piecewise.store.contracts.placement.Placement;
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
 * the first at any time, and nobody can be sure of the second. {@link NeededReplicas} covers those.
 */
public final class PlacementModel implements SharedModel<Placement.Ask> {
  private static final class Request {
    final Change change;

    /** Everyone who has asked, and so may be answered at any time. */
    final List<Ref<Placement.Answer>> clients = new ArrayList<>();

    /** What it ends with if it is not rolled back; null until it has begun. */
    Outcome intended;

    Outcome outcome;

    Request(Change change) {
      this.change = change;
    }
  }

  private final Estate estate;
  private final TreeMap<Long, Request> requests = new TreeMap<>();
  private boolean nodesMaySeemDown = true;

  /** Starts from a chart in which no split is under way. Groups have so many replicas. */
  public PlacementModel(Chart chart, int replicas) {
    estate = new Estate(chart, replicas);
  }

  PlacementModel withoutExcuses() {
    nodesMaySeemDown = false;
    return this;
  }

  @Override
  public void receive(Placement.Ask ask, Context context) {
    Require.ofSender(ask.client().node() == context.self().node(), "a client uses its own desk");
    Request request = requests.computeIfAbsent(ask.id(), _ -> new Request(ask.change()));
    Require.ofSender(request.change.equals(ask.change()), "an id names one change");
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
      if (request.outcome != null) {
        offerAnswers(id, request, actions);
      } else if (request.intended != null) {
        actions.will("finish " + id, step -> finish(request, step));
      } else if (!isHeldUp(request.change)) {
        actions.will("begin " + id, step -> begin(request, step));
      }
    }
  }

  private static void offerAnswers(long id, Request request, Actions actions) {
    var answer = new Placement.Answer(id, request.outcome);
    for (Ref<Placement.Answer> client : request.clients) {
      actions.will(
          "answer " + id + " to " + client,
          step -> step.at(Placement.DESK.at(client.node())).send(client, answer));
    }
  }

  private boolean isHeldUp(Change change) {
    return change instanceof Change.OfShard wanted
        && requests.values().stream()
            .anyMatch(
                other ->
                    other.intended != null
                        && other.change instanceof Change.Split split
                        && split.shard() == wanted.shard());
  }

  private void begin(Request request, ModelContext step) {
    request.outcome = estate.foregone(request.change).orElse(null);
    if (request.outcome != null) {
      return;
    }
    var excuses = new ArrayList<>(List.of(Optional.<Outcome>empty()));
    if (nodesMaySeemDown) {
      excusesFor(request.change).forEach(excuse -> excuses.add(Optional.of(excuse)));
    }
    request.outcome = step.choose(excuses).orElse(null);
    if (request.outcome != null) {
      return;
    }
    switch (request.change) {
      case Change.Split split -> request.intended = estate.plan(split);
      case Change.Drain(int node) -> request.intended = estate.assign(node, Member.Role.DRAINED);
      case Change.Undrain(int node) -> request.outcome = estate.assign(node, Member.Role.HOLDER);
      case Change.Remove(int node) ->
          request.outcome =
              isDraining(node)
                  ? new Outcome.Refused(Reason.NOT_DRAINED, node)
                  : estate.assign(node, Member.Role.REMOVED);
      case Change.Join join -> request.outcome = estate.admit(join);
      case Change.Move _, Change.Unpin _, Change.DeclareLost _, Change.SplitAgain _ ->
          request.outcome = new Outcome.Done();
    }
  }

  private boolean isDraining(int node) {
    return requests.values().stream()
        .anyMatch(other -> other.intended != null && other.change.equals(new Change.Drain(node)));
  }

  /** The ways in which a sound request may fail, since nodes seem to be down. */
  private List<Outcome> excusesFor(Change change) {
    var tooFew = new Outcome.Refused(Reason.TOO_FEW_NODES, estate.groupSize());
    return switch (change) {
      case Change.Split(int shard, _) ->
          List.of(new Outcome.Refused(Reason.SHARD_DOWN, shard), tooFew);
      case Change.Move(int shard, List<Integer> to) -> {
        var excuses = new ArrayList<Outcome>();
        excuses.add(new Outcome.RolledBack());
        excuses.add(new Outcome.Refused(Reason.SHARD_DOWN, shard));
        to.forEach(node -> excuses.add(new Outcome.Refused(Reason.NODE_DOWN, node)));
        yield excuses;
      }
      case Change.Drain _ -> List.of(tooFew);
      case Change.Unpin _,
          Change.Undrain _,
          Change.Remove _,
          Change.SplitAgain _,
          Change.DeclareLost _,
          Change.Join _ ->
          List.of();
    };
  }

  private void finish(Request request, ModelContext step) {
    boolean made =
        request.change instanceof Change.Drain(int node)
            ? estate.isDrained(node)
            : !(nodesMaySeemDown && step.chooseBoolean());
    if (made && request.change instanceof Change.Split split) {
      estate.divide(split.shard(), (Outcome.Split) request.intended);
    }
    request.outcome = made ? request.intended : new Outcome.RolledBack();
    request.intended = null;
  }
}
