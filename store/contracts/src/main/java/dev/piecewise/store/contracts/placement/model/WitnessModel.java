package dev.piecewise.store.contracts.placement.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Everything that the witness may do, behind the stores of all nodes. It never goes back, whatever
 * happens to the nodes' disks. It answers as late as it likes, fails any request, and may carry out
 * a write after it has failed or its node has crashed. Every location has been claimed.
 */
public final class WitnessModel implements SharedModel<Witness.Request> {
  private final List<String> hung;
  private final TreeMap<String, WitnessRecord> latest = new TreeMap<>();
  private final TreeMap<String, List<DiskMark>> starts = new TreeMap<>();
  private final List<Witness.Request> open = new ArrayList<>();

  /** Writes that will get no answer, or have had one, and may yet take effect. */
  private final List<Witness.Request> abandoned = new ArrayList<>();

  /** A request to a {@code hung} location is never carried out, and never answered. */
  public WitnessModel(List<String> hung) {
    this.hung = List.copyOf(hung);
  }

  public Optional<WitnessRecord> latestAt(String location) {
    return Optional.ofNullable(latest.get(location));
  }

  @Override
  public void receive(Witness.Request request, Context context) {
    Require.ofSender(
        request.client().node() == context.self().node(), "a client uses its own node's store");
    Require.ofSender(!request.location().equals(Witness.NONE), "a request names a witness");
    if (!hung.contains(request.location())) {
      open.add(request);
    }
  }

  @Override
  public void crashed(int node, Crash crash) {
    List.copyOf(open).stream().filter(it -> it.client().node() == node).forEach(this::abandon);
  }

  @Override
  public void offer(Actions actions) {
    for (int index = 0; index < open.size(); index++) {
      Witness.Request request = open.get(index);
      actions.will(
          "answer request " + index,
          step -> {
            open.remove(request);
            reply(request, carryOut(request), step);
          });
      actions.mishap(
          "fail request " + index,
          step -> {
            abandon(request);
            reply(request, new Witness.Failed(request.location(), "out of reach"), step);
          });
    }
    for (int index = 0; index < abandoned.size(); index++) {
      Witness.Request request = abandoned.get(index);
      actions.may(
          "write " + index + " lands late",
          _ -> {
            abandoned.remove(request);
            carryOut(request);
          });
    }
  }

  private void abandon(Witness.Request request) {
    open.remove(request);
    if (!(request instanceof Witness.Read)) {
      abandoned.add(request);
    }
  }

  private Witness.Reply carryOut(Witness.Request request) {
    String location = request.location();
    List<DiskMark> kept = starts.computeIfAbsent(location, _ -> new ArrayList<>());
    return switch (request) {
      case Witness.Read(_, var client) ->
          new Witness.Contents(
              location,
              latestAt(location),
              kept.stream().filter(start -> start.node() == client.node()).toList());
      case Witness.RecordStart(_, DiskMark mark, _) -> {
        kept.removeIf(earlier -> earlier.node() == mark.node() && mark.continues(earlier));
        kept.add(mark);
        yield new Witness.StartRecorded(location, mark);
      }
      case Witness.Forward(_, WitnessRecord record, _) -> forward(location, record);
      case Witness.Write(_, WitnessRecord record, _) -> {
        WitnessRecord before = latest.get(location);
        if (before != null && !before.equals(record) && !record.isLaterThan(before)) {
          yield new Witness.Superseded(location, before);
        }
        Require.ofSender(
            before == null || before.topology().epoch() <= record.topology().epoch(),
            "the witness's topology never goes back");
        latest.put(location, record);
        kept.removeIf(start -> record.marks().stream().anyMatch(mark -> replaces(mark, start)));
        yield new Witness.Written(location, record, kept);
      }
    };
  }

  private Witness.Reply forward(String location, WitnessRecord record) {
    WitnessRecord before = latest.get(location);
    if (before == null) {
      latest.put(location, record.after(0));
    } else if (!before.isAfterLeaving(location)) {
      if (before.topology().epoch() > record.topology().epoch()) {
        return new Witness.Failed(location, "in use again");
      }
      latest.put(location, record.after(before.position()));
    }
    return new Witness.Forwarded(location, latest.get(location).topology().witness());
  }

  private static boolean replaces(DiskMark mark, DiskMark start) {
    return mark.node() == start.node() && mark.replaces(start);
  }

  private static void reply(Witness.Request request, Witness.Reply reply, ModelContext step) {
    step.at(Witness.STORE.at(request.client().node())).send(request.client(), reply);
  }
}
