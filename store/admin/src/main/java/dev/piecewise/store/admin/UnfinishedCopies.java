package dev.piecewise.store.admin;

import dev.piecewise.store.contracts.placement.ReplicaGroup;
import java.util.List;
import java.util.stream.Collectors;

/**
 * What becomes of a copy that is not yet exact, if its group has no better survivor. Each choice
 * destroys what the other saves. See journal/bug-468-recover-erases-the-last-copy.md.
 */
enum UnfinishedCopies {
  KEEP,
  UNDO;

  /** Ends a recovery that has been given no choice for these groups. */
  static Exit refusal(List<SurvivingReplicas> groups) {
    return new Exit(
        Exit.BAD_INPUT,
        ("only a copy that is not yet exact survives of %s. Their rows are untouched. If no other"
                + " replica can be started, run recover again with a choice. `--unfinished-copies"
                + " keep` keeps the rows that have come, but some keys are then newer than others"
                + " or missing, and a transaction may be HALF applied without being listed, so"
                + " every id of those slots gets -UNCERTAIN."
                + " `--unfinished-copies undo` leaves no half within a shard, but ERASES those"
                + " rows, which may be the last copy of confirmed writes.")
            .formatted(
                groups.stream().map(UnfinishedCopies::describe).collect(Collectors.joining(", "))));
  }

  private static String describe(SurvivingReplicas replicas) {
    int group = replicas.group().group();
    return "%s (undo %s)"
        .formatted(
            group == ReplicaGroup.DIRECTORY ? "the directory" : "shard " + group,
            replicas.loss() == ForcedRecovery.Loss.EVERYTHING
                ? "leaves it EMPTY"
                : "loses all writes since its replica fell behind");
  }
}
