package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.Boundary;
import dev.piecewise.checker.conform.Entry;
import dev.piecewise.checker.conform.Guide;
import dev.piecewise.checker.conform.Move;
import dev.piecewise.checker.conform.Steering;
import dev.piecewise.machine.Shelf;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.LogModel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Steers a {@link LogModel}. Two things are hidden there. A leader is deposed as late as possible.
 * And whether a reign is real when it is announced is told by looking ahead, to see if it ever
 * proves anything.
 */
final class LogGuide implements Guide<LogModel> {
  static final Boundary BOUNDARY =
      new Boundary(Log.REPLICA, List.of(Log.REPLICA, Log.CLIENT, Log.OWNER));

  private static final Move DEPOSE = Move.of("depose the leader");

  private enum Reign {
    PROVEN,
    /** It proved nothing, but its proposals may yet commit. */
    HOPEFUL,
    IDLE
  }

  /** An announcement, and what its reign has done so far. */
  private record Unproven(Entry lead, Reign reign) {}

  private final Shelf<Long, Object> committed;
  private final long startingLength;
  private final Map<Integer, Unproven> unproven = new HashMap<>();
  private final Map<Entry, Reign> foreseen = new HashMap<>();

  /** The commands up to the starting length are older than the recording, and not on the shelf. */
  LogGuide(Shelf<Long, Object> committed, long startingLength) {
    this.committed = committed;
    this.startingLength = startingLength;
  }

  @Override
  public void foresee(Entry entry) {
    if (entry.message() instanceof Log.Lead) {
      settle(entry.node(), null);
      unproven.put(entry.node(), new Unproven(entry, Reign.IDLE));
    } else if (!unproven.isEmpty()) {
      switch (entry.message()) {
        case Log.Apply _, Log.Confirmed _, Log.MembersChanged _ ->
            settle(entry.node(), Reign.PROVEN);
        case Log.Propose _, Log.ChangeMembers _ ->
            unproven.computeIfPresent(
                entry.node(), (_, it) -> new Unproven(it.lead, Reign.HOPEFUL));
        case Log.Follow _, Log.Closing _ -> settle(entry.node(), null);
        case null -> settle(entry.node(), null);
        default -> {}
      }
    }
  }

  /** As if every replica crashed here. */
  @Override
  public void foreseeEnd() {
    List.copyOf(unproven.keySet()).forEach(node -> settle(node, null));
  }

  private void settle(int node, Reign proof) {
    Unproven announced = unproven.remove(node);
    if (announced != null) {
      foreseen.put(announced.lead(), proof == null ? announced.reign() : proof);
    }
  }

  @Override
  public boolean isReadyFor(Entry entry) {
    return !(entry.message() instanceof Log.Lead) || foreseen.containsKey(entry);
  }

  @Override
  public void explain(Entry sent, Steering<LogModel> log) {
    int node = sent.node();
    String here = " at " + node;
    switch (sent.message()) {
      case Log.Apply(long position, Object command) -> {
        if (position <= startingLength && committed.get(position) == null) {
          committed.put(position, command);
        }
        Move apply = Move.of("apply" + here, node);
        if (!log.tryTo(apply)) {
          log.tryTo(DEPOSE);
          log.take(apply);
        }
      }
      case Log.Lead _ -> lead(node, foreseen.remove(sent), log);
      case Log.Follow(int hint) ->
          log.take(Move.of("follow " + (hint == Log.NOBODY ? "nobody" : hint) + here, node, hint));
      case Log.Confirmed(_, long id) -> log.take(Move.of("confirm " + id + here, node, id));
      case Log.Fetch(int from, long position) ->
          log.take(Move.of("fetch " + position + " from " + from + here, node, position));
      case Log.MembersChanged _ -> log.take(Move.of("change the members" + here, node));
      case Log.Closing _ -> log.take(Move.of("close" + here, node));
      case Log.Erased _ -> log.take(Move.of("erase" + here, node));
      default -> {}
    }
  }

  private static void lead(int node, Reign reign, Steering<LogModel> log) {
    Move lost = Move.of("announce a lost reign at " + node, node);
    if (reign != Reign.IDLE || !log.tryTo(lost)) {
      log.tryTo(DEPOSE);
      if (!log.tryTo(Move.of("lead at " + node, node))) {
        log.take(lost);
      }
    }
  }
}
