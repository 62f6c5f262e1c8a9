package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.Boundary;
import dev.piecewise.checker.conform.Guide;
import dev.piecewise.checker.conform.ModelAction;
import dev.piecewise.checker.conform.ModelControl;
import dev.piecewise.checker.conform.RecordedStep;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.model.PlacementModel;
import dev.piecewise.store.placement.ChangeRecord;
import dev.piecewise.store.placement.NodeAgent;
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
      new Boundary(NodeAgent.INTERFACES.getFirst(), List.of(Placement.DESK, Placement.CLIENT))
          .withStopsAsCrashes();

  private final Map<Long, ChangeOutcome> foreseen = new HashMap<>();
  private boolean ended;

  @Override
  public void foresee(RecordedStep recordedStep) {
    receiptsIn(recordedStep)
        .forEach(it -> it.outcome().ifPresent(end -> foreseen.put(it.id(), end)));
  }

  @Override
  public void foreseeEnd() {
    ended = true;
  }

  @Override
  public boolean isReadyFor(RecordedStep recordedStep) {
    return ended
        || receiptsIn(recordedStep).stream()
            .allMatch(it -> !isMove(it) || foreseen.containsKey(it.id()));
  }

  @Override
  public void notice(RecordedStep recordedStep, ModelControl<PlacementModel> placement) {
    for (ChangeRecord changeRecord : receiptsIn(recordedStep)) {
      long id = changeRecord.id();
      if (changeRecord.outcome().isPresent()) {
        foreseen.remove(id);
        decide(id, changeRecord.outcome().get(), placement);
      } else if (!isMove(changeRecord)) {
        placement.tryTo(ModelAction.of("begin " + id, id));
      } else if (foreseen.containsKey(id)) {
        decide(id, foreseen.get(id), placement);
      }
    }
  }

  @Override
  public void explain(RecordedStep sent, ModelControl<PlacementModel> placement) {
    if (sent.message() instanceof Placement.Answer(long id, ChangeOutcome changeOutcome)) {
      decide(id, changeOutcome, placement);
      placement.take(ModelAction.of("answer " + id + " to " + sent.to(), id));
    }
  }

  private static boolean isMove(ChangeRecord receipt) {
    return receipt.change() instanceof TopologyChange.Move
        || receipt.change() instanceof TopologyChange.Lead;
  }

  private static void decide(
      long id, ChangeOutcome changeOutcome, ModelControl<PlacementModel> placement) {
    placement.tryTo(
        ModelAction.of("begin " + id, id).preferring(Set.of(Optional.of(changeOutcome))));
    placement.tryTo(
        ModelAction.of("finish " + id, id)
            .choosing(changeOutcome instanceof ChangeOutcome.RolledBack));
  }

  private static List<ChangeRecord> receiptsIn(RecordedStep recordedStep) {
    var receipts = new ArrayList<ChangeRecord>();
    if (recordedStep.message() instanceof CommitHint commitHint) {
      for (Disk.Change change : commitHint.changes()) {
        if (change instanceof Disk.Put(_, ChangeRecord changeRecord)) {
          receipts.add(changeRecord);
        }
      }
    }
    return receipts;
  }
}
