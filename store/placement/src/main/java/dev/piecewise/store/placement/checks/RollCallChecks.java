package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.model.Placements;
import dev.piecewise.store.placement.Host;
import dev.piecewise.store.placement.Post;
import java.util.List;
import java.util.TreeMap;

/**
 * A roll call ends, and by then all nodes but one have the latest chart that they had among them.
 */
final class RollCallChecks {
  private static final Interface<String> VOUCHER = Interface.of("voucher", String.class);
  private static final Sites SITES = PlacementChecks.LARGE;
  private static final int CALLER = 4;

  private RollCallChecks() {}

  private static final class AnyVoucher implements Machine<String>, Spontaneous {
    private int calls;

    @Override
    public void receive(String message, Context context) {}

    @Override
    public void offer(Actions actions) {
      if (calls < 4) {
        actions.may(
            "call the roll",
            context -> {
              calls++;
              context.send(Post.HOST.at(CALLER), new Post.CallTheRoll());
            });
      }
    }
  }

  private static final class Calls implements Monitor {
    /** By node, the epoch that it has said is on its disk. */
    private final TreeMap<Integer, Long> stored = new TreeMap<>();

    /** The same when the roll was called, or null while it is not. */
    private TreeMap<Integer, Long> atTheCall;

    private final TreeMap<Integer, Long> answered = new TreeMap<>();

    @Override
    public void observe(Event event) {
      switch (event) {
        case Event.Sent(_, Post.Report it, _) -> stored.merge(it.node(), it.ready(), Math::max);
        case Event.Sent(_, Post.Present it, _) -> answered.put(it.node(), it.durable());
        case Event.Delivered(_, Post.CallTheRoll _) -> atTheCall = new TreeMap<>(stored);
        case Event.Crashed(int node, _) when node == CALLER -> atTheCall = null;
        default -> {}
      }
    }
  }

  static List<Check> all() {
    return List.of(
        check("placement.roll-call", Faults.lossy().crashing(Crash.INTACT_DISK)),
        check("placement.short-roll-call", Faults.lossy().crashing(Crash.FOR_GOOD).onNodes(0)));
  }

  private static Check check(String name, Faults faults) {
    return Check.named(name)
        .of(SITES.withModels(Sites.RESTLESS, 0, SITES.nodes()).watchedBy("calls", Calls::new))
        .within(Placements.anyOperator(SITES.nodes(), List.of(), 0))
        .within(
            Piece.model("any voucher")
                .bind(_ -> new AnyVoucher(), VOUCHER)
                .start(VOUCHER.at(CALLER)))
        .faults(faults)
        .invariant(
            "a roll call leaves out one node at most", it -> !hasEnded(it) || leftOut(it) <= 1)
        .reaches("it leaves one out", it -> hasEnded(it) && leftOut(it) == 1)
        .patience(30_000)
        .finishes("a roll call ends", it -> it.only(Calls.class).atTheCall == null || hasEnded(it))
        .search(Search.deep(PlacementChecks.STORM, 60, 800));
  }

  private static boolean hasEnded(View view) {
    return view.only(Calls.class).atTheCall != null && caller(view).awaited().isEmpty();
  }

  private static long leftOut(View view) {
    long epoch = caller(view).status().chart().epoch();
    TreeMap<Integer, Long> atTheCall = view.only(Calls.class).atTheCall;
    return SITES.nodes().stream()
        .filter(node -> atTheCall.getOrDefault(node, epoch) > epoch || onDisk(node, view) < epoch)
        .count();
  }

  /** The disk of a node that is gone cannot be read, so its last answer has to do. */
  private static long onDisk(int node, View view) {
    if (view.durableDisk(Post.HOST.at(node)).isEmpty()) {
      return view.only(Calls.class).answered.getOrDefault(node, 0L);
    }
    return view.durableDisk(Post.HOST.at(node)).values().stream()
        .mapToLong(
            row -> row instanceof Group it ? it.epoch() : row instanceof Member it ? it.epoch() : 0)
        .max()
        .orElse(0);
  }

  private static Host caller(View view) {
    return view.at(Post.HOST.at(CALLER), Host.class);
  }
}
