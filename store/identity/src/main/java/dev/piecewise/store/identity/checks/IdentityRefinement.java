package dev.piecewise.store.identity.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.model.IdentityModel;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.identity.lease.IdentityControl;
import dev.piecewise.store.identity.lease.IdentityRecord;
import dev.piecewise.store.identity.lease.IdentitySettings;
import dev.piecewise.store.identity.lease.NodeIdentity;
import dev.piecewise.store.identity.quorum.Epoch;
import dev.piecewise.store.identity.quorum.Founding;
import dev.piecewise.store.identity.quorum.LeaseTimes;
import dev.piecewise.store.identity.quorum.Mark;
import dev.piecewise.store.identity.quorum.Witness;
import dev.piecewise.store.identity.quorum.WitnessLink;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Call;
import dev.piecewise.store.identity.quorum.WitnessSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Ties {@link IdentityModel}, on which placement's checks rest, to the real identities and
 * witnesses. Here the checker itself orders, loses and repeats their messages, and fires timers at
 * any time.
 */
final class IdentityRefinement {
  private static final List<Integer> NODES = List.of(0, 1);
  private static final List<Integer> WITNESSES = List.of(2, 3, 4);
  private static final Founding FOUNDING = new Founding("founding", "");
  private static final WitnessSet SET =
      new WitnessSet(
          0, 1, WITNESSES.stream().map(node -> new WitnessSet.Member(node, "" + node)).toList());

  /** A node that has stopped does nothing more until it crashes. */
  private static final int STOPS_ONE_IN = 4;

  private enum Reminder {
    MAY_STOP
  }

  private IdentityRefinement() {}

  /**
   * An identity's host, and its link. A witness's address is the number of its node, and so is its
   * name. Timers stand for what a host may say at any time. Only the last node's ever stops.
   */
  private static final class Link implements Machine<Object> {
    @Override
    public void start(Context context) {
      context.setTimer(new IdentityControl.InGeneration(0, List.of()), LeaseTimes.TICK);
      context.setTimer(new IdentityControl.UseSet(SET), LeaseTimes.TICK);
      context.setTimer(new IdentityControl.RenewNow(), LeaseTimes.LEASE);
      context.setTimer(new WitnessLink.Failed(SET.addresses().getFirst()), LeaseTimes.TICK);
      if (context.self().node() == NODES.getLast()) {
        context.setTimer(Reminder.MAY_STOP, LeaseTimes.SILENCE);
      }
    }

    @Override
    public void remind(Object reminder, Context context) {
      int own = context.self().node();
      if (reminder instanceof IdentityControl.Command command) {
        context.send(IdentityControl.CONTROL.at(own), command);
      } else if (reminder instanceof WitnessLink.Failed failed) {
        context.send(WitnessLink.CLIENT.at(own), failed);
      } else if (context.choose(STOPS_ONE_IN) == 0) {
        context.send(IdentityControl.CONTROL.at(own), new IdentityControl.Stop());
      }
    }

    @Override
    public void receive(Object message, Context context) {
      int own = context.self().node();
      if (message instanceof WitnessLink.Send(String address, Call call, _)) {
        context.send(
            WitnessLink.WITNESS.at(Integer.parseInt(address)),
            new WitnessLink.Incoming(call, WitnessLink.CONNECTION.at(own)));
      } else if (message instanceof Answer answer) {
        context.send(
            WitnessLink.CLIENT.at(own), new WitnessLink.Received("" + answer.name(), answer));
      }
    }
  }

  /** Knows which nodes have had their disks damaged, and have not been judged since. */
  private static final class DamagedDisks implements Monitor {
    private final TreeSet<Integer> nodes = new TreeSet<>();

    @Override
    public void observe(Event event) {
      if (event instanceof Event.Crashed(int node, Crash crash) && crash.damagesDisk()) {
        nodes.add(node);
      } else if (event instanceof Event.Sent(Ref<?> to, Identity.Judged _, _)) {
        nodes.remove(to.node());
      }
    }
  }

  /** Disks go back only so far that they lack a mark which a quorum has. */
  static Check check() {
    Piece agents =
        Piece.model("any agents").bind(_ -> new AnyAgent(), Identity.AGENT, Identity.WRITER);
    for (int node : NODES) {
      agents =
          agents.startOn(Identity.AGENT.at(node), Map.of(AnyAgent.ORIGIN, Identity.Origin.FOUNDED));
    }
    return Check.named("identity.refines-model")
        .of(real())
        .refines(PlacementPieces.witnesses(NODES, IdentityModel.Witnesses.SOUND))
        .within(agents.watchedBy("damaged disks", DamagedDisks::new))
        .faults(
            Faults.lossy()
                .crashing(Crash.INTACT_DISK, Crash.EMPTY_DISK, Crash.OLDER_DISK)
                .onNodes(NODES.toArray(Integer[]::new)))
        .onlyWhile("a damaged disk lacks a mark that a quorum has", IdentityRefinement::isBehind)
        .reachesMark(
            "agent told old",
            "agent told current",
            "disk claimed",
            "record written",
            "record superseded",
            "topology copied to a second witness")
        .search(
            Search.deep(
                Bounds.standard().crashes(3).damagedDisks(1).duplicates(2).mishaps(5), 600, 600));
  }

  private static Piece real() {
    var settings =
        new IdentitySettings(
            FOUNDING.id(), SET.addresses(), "", Map.of(), true, 0, Epoch.NONE, false, 0, List.of());
    Piece piece =
        Piece.real("identities and witnesses")
            .bind(NodeIdentity.blueprint(settings))
            .bind(Witness.blueprint())
            .bind(_ -> new Link(), WitnessLink.LINK, WitnessLink.CONNECTION, IdentityControl.HOST);
    for (int node : NODES) {
      piece = piece.start(WitnessLink.LINK.at(node), Identity.NODE.at(node));
    }
    for (int node : WITNESSES) {
      piece =
          piece.startOn(
              WitnessLink.WITNESS.at(node),
              Map.of(
                  Witness.NAME, (long) node, Witness.HEADER, new Witness.Header(FOUNDING, SET, 0)));
    }
    return piece.hide(
        WitnessLink.LINK,
        WitnessLink.CONNECTION,
        WitnessLink.CLIENT,
        WitnessLink.WITNESS,
        IdentityControl.HOST,
        IdentityControl.CONTROL);
  }

  /** Or else the disk has been found old, and stays so. */
  private static boolean isBehind(View view) {
    for (int node : view.only(DamagedDisks.class).nodes) {
      Object stored = view.durableDisk(Identity.NODE.at(node)).get(NodeIdentity.RECORD);
      IdentityRecord record = stored instanceof IdentityRecord it ? it : null;
      long witnessesAhead =
          WITNESSES.stream()
              .map(it -> view.durableDisk(WitnessLink.WITNESS.at(it)).get(Witness.keyOf(node)))
              .map(row -> row instanceof Witness.Row it ? it.row().mark() : Mark.NONE)
              .filter(mark -> mark.isAfter(record == null ? Mark.NONE : record.last()))
              .count();
      if (witnessesAhead < SET.majority()
          && (record == null || record.verdict() != DiskVerdict.OLD)) {
        return false;
      }
    }
    return true;
  }
}
