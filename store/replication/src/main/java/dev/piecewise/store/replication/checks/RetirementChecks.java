package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.contracts.log.model.SoleLogOwner;
import dev.piecewise.store.replication.LogId;
import dev.piecewise.store.replication.Membership;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicationSettings;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A log moves away from all its founders and two of them are erased, while the third may have heard
 * of none of it. When those two get new replicas, the three look just like the old group.
 */
final class RetirementChecks {
  private static final String NAME = "0";
  private static final List<Integer> FOUNDERS = List.of(0, 1, 2);
  private static final List<Integer> AWAY = List.of(3);
  private static final List<Integer> BACK = List.of(3, 1, 2);

  private static final Bounds BOUNDS = Bounds.standard().duplicates(4).timers(60);
  private static final ReplicationSettings ONE_BY_ONE =
      RaftPieces.TINY.with(
          new ReplicationSettings.Batching(
              1, RaftPieces.AMPLE_BYTES, 2, Log.PACE, RaftPieces.AMPLE_BYTES, 0));

  private RetirementChecks() {}

  static List<Check> all() {
    Search back =
        Search.deep(BOUNDS, 1_000, 200)
            .from(
                "two founders are back, and the third has missed the move",
                RetirementChecks::looksLikeTheOldGroup,
                Search.deep(BOUNDS, 20_000, 500),
                10);
    return List.of(
        check("replication.returning-replicas").search(back),
        check("replication.refilling-replicas")
            .search(
                Search.deep(BOUNDS, 2_000, 150)
                    .from(
                        "one of them has been sent some entries, but no more than the third has",
                        RetirementChecks::isPartlyRefilled,
                        back,
                        10)));
  }

  private static Check check(String name) {
    List<Ref<?>> addresses =
        IntStream.rangeClosed(0, 3)
            .boxed()
            .<Ref<?>>flatMap(node -> Stream.of(Log.CLIENT.at(node, NAME), Log.OWNER.at(node, NAME)))
            .toList();
    return Check.named(name)
        .of(
            LogPieces.promising(
                RaftPieces.replicas(NAME, FOUNDERS, AWAY, ONE_BY_ONE).hide(Raft.PEER)))
        .within(Piece.model("mover").share(Mover::new, addresses))
        .faults(Faults.lossy());
  }

  private static boolean isPartlyRefilled(View view) {
    if (!looksLikeTheOldGroup(view)
        || !view.all(Replica.class).stream().allMatch(Replica::hasStarted)) {
      return false;
    }
    List<LogId> ends =
        FOUNDERS.stream()
            .map(node -> view.at(Log.REPLICA.at(node, NAME), Replica.class).last())
            .toList();
    return Collections.max(ends).equals(ends.getFirst())
        && ends.get(1).index() + ends.get(2).index() > 0;
  }

  private static boolean looksLikeTheOldGroup(View view) {
    Replica third = view.at(Log.REPLICA.at(0, NAME), Replica.class);
    return view.only(Mover.class).returned == 2
        && third.hasStarted()
        && third.status().members().equals(new Membership(FOUNDERS, List.of(), 0));
  }

  /** The clients and owners of all four replicas. No replica is made anew until both have gone. */
  private static final class Mover implements SharedModel<Object> {
    private static final int MOST_COMMANDS = 8;

    private final TreeSet<Integer> unopened = new TreeSet<>(List.of(0, 1, 2, 3));
    private final TreeMap<Integer, Long> leaderships = new TreeMap<>();
    private final TreeSet<Integer> asked = new TreeSet<>();
    private final TreeSet<Integer> proposed = new TreeSet<>();
    private int commands;
    private boolean moved;
    private boolean retired;
    private int erased;
    private int returned;

    @Override
    public void receive(Object message, Context context) {
      int node = context.self().node();
      switch (message) {
        case Log.BecameLeader(long leadership, _) -> leaderships.put(node, leadership);
        case Log.BecameFollower _ -> endLeadership(node);
        case Log.MembersChanged _ -> moved = true;
        case Log.Closing() -> {
          endLeadership(node);
          unopened.remove(node);
          context.send(context.self(Log.REPLICA), new Log.Closed());
        }
        case Log.Erased() -> erased++;
        case Log.ToOwner request -> SoleLogOwner.answer(request, context);
        default -> {}
      }
    }

    private void endLeadership(int node) {
      leaderships.remove(node);
      asked.remove(node);
      proposed.remove(node);
    }

    @Override
    public void crashed(int node, Crash crash) {}

    @Override
    public void offer(Actions actions) {
      for (int node : unopened) {
        actions.will("open at " + node, step -> open(node, step));
      }
      leaderships.forEach((node, leadership) -> offerAsLeader(node, leadership, actions));
      if (moved && !retired) {
        actions.will("retire", this::retire);
      } else if (erased == 2 && returned < 2) {
        actions.will("make a replica anew", this::bringBack);
      }
    }

    private void offerAsLeader(int node, long leadership, Actions actions) {
      if (!proposed.contains(node) && commands < MOST_COMMANDS) {
        actions.may(
            "propose at " + node,
            step -> {
              proposed.add(node);
              send(node, new Log.Propose(leadership, ++commands), step);
            });
      }
      if (!asked.contains(node) && (!moved || returned == 2)) {
        actions.may(
            "change the members at " + node,
            step -> {
              asked.add(node);
              send(
                  node,
                  new Log.ChangeMembers(leadership, moved ? BACK : AWAY, moved ? 2 : 1),
                  step);
            });
      }
    }

    private void open(int node, ModelContext step) {
      unopened.remove(node);
      send(node, SoleLogOwner.LISTING, step);
      send(node, new Log.Open(0), step);
    }

    private void retire(ModelContext step) {
      retired = true;
      List.of(1, 2).forEach(node -> send(node, new Log.Retire(false), step));
    }

    private void bringBack(ModelContext step) {
      int node = ++returned;
      step.at(Log.OWNER.at(node, NAME)).create(Log.REPLICA, NAME);
      unopened.add(node);
      proposed.clear();
    }

    private static void send(int node, Log.Request request, ModelContext step) {
      step.at(Log.CLIENT.at(node, NAME)).send(Log.REPLICA.at(node, NAME), request);
    }
  }
}
