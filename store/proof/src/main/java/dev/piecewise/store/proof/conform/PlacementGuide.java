package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.Boundary;
import dev.piecewise.checker.conform.Entry;
import dev.piecewise.checker.conform.Guide;
import dev.piecewise.checker.conform.Move;
import dev.piecewise.checker.conform.Steering;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Outcome;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.model.PlacementModel;
import dev.piecewise.store.placement.Host;
import dev.piecewise.store.placement.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Steers a {@link PlacementModel}: a change begins and ends when the directory logs its receipt.
 * The model settles a move as soon as it begins, so for that the guide looks ahead to its end. A
 * move that outlasts the recording is left undecided, which changes no other answer.
 */
final class PlacementGuide implements Guide<PlacementModel> {
  static final Boundary BOUNDARY =
      new Boundary(Host.INTERFACES.getFirst(), List.of(Placement.DESK, Placement.CLIENT));

  private final Map<Long, Outcome> foreseen = new HashMap<>();
  private boolean ended;

  @Override
  public void foresee(Entry entry) {
    receiptsIn(entry).forEach(it -> it.outcome().ifPresent(end -> foreseen.put(it.id(), end)));
  }

  @Override
  public void foreseeEnd() {
    ended = true;
  }

  @Override
  public boolean isReadyFor(Entry entry) {
    return ended
        || receiptsIn(entry).stream()
            .allMatch(it -> !(it.change() instanceof Change.Move) || foreseen.containsKey(it.id()));
  }

  @Override
  public void notice(Entry entry, Steering<PlacementModel> placement) {
    for (Receipt receipt : receiptsIn(entry)) {
      long id = receipt.id();
      if (receipt.outcome().isPresent()) {
        foreseen.remove(id);
        decide(id, receipt.outcome().get(), placement);
      } else if (!(receipt.change() instanceof Change.Move)) {
        placement.tryTo(Move.of("begin " + id, id));
      } else if (foreseen.containsKey(id)) {
        decide(id, foreseen.get(id), placement);
      }
    }
  }

  @Override
  public void explain(Entry sent, Steering<PlacementModel> placement) {
    if (sent.message() instanceof Placement.Answer(long id, Outcome outcome)) {
      decide(id, outcome, placement);
      placement.take(Move.of("answer " + id + " to " + sent.to(), id));
    }
  }

  private static void decide(long id, Outcome outcome, Steering<PlacementModel> placement) {
    placement.tryTo(Move.of("begin " + id, id).preferring(Set.of(Optional.of(outcome))));
    placement.tryTo(Move.of("finish " + id, id).choosing(outcome instanceof Outcome.RolledBack));
  }

  private static List<Receipt> receiptsIn(Entry entry) {
    var receipts = new ArrayList<Receipt>();
    if (entry.message() instanceof Committed committed) {
      for (Disk.Change change : committed.changes()) {
        if (change instanceof Disk.Put(_, Receipt receipt)) {
          receipts.add(receipt);
        }
      }
    }
    return receipts;
  }
}
