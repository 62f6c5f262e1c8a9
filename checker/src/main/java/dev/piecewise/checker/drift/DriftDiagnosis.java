package dev.piecewise.checker.drift;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a violation has to do with the models. The check has failed whatever this says.
 *
 * @param blames the piece whose owner should look first
 * @param ownModel for a failed refinement: what the piece's own model cannot do
 * @param neighbours if models stood in for neighbours: how the real ones fared
 */
public record DriftDiagnosis(
    String blames, Optional<DriftFinding> ownModel, Optional<DriftFinding> neighbours) {
  public DriftDiagnosis blaming(String piece) {
    return new DriftDiagnosis(piece, ownModel, neighbours);
  }

  /**
   * Calls a model too loose if real code could not follow it, and it is all that has changed since
   * the check passed.
   */
  public DriftDiagnosis withChanged(Set<String> models) {
    return suspect().filter(models::contains).map(this::tooLoose).orElse(this);
  }

  private DriftDiagnosis tooLoose(String model) {
    String why = "Only the " + model + " has changed since this check passed, so it is too loose.";
    return new DriftDiagnosis(model, ownModel, neighbours.map(it -> it.adding(why)));
  }

  private Optional<String> suspect() {
    return neighbours
        .filter(it -> it.kind() == DriftFinding.Kind.TOO_LOOSE)
        .map(DriftFinding::blames);
  }

  /**
   * A failure to steer real code is weak evidence. It does not outweigh that the check passed with
   * the same model, and that only real code has changed since.
   *
   * @param code whom the violation itself blames
   */
  public DriftDiagnosis withUnchanged(Set<String> models, String code) {
    return neighbours
        .filter(it -> it.kind() == DriftFinding.Kind.TOO_LOOSE && models.contains(it.blames()))
        .map(
            it ->
                new DriftFinding(
                    DriftFinding.Kind.UNDECIDED,
                    it.text()
                        + "\n"
                        + "But only real code has changed since this check passed, so it is not"
                        + " known to be the model's fault.",
                    code,
                    it.trace()))
        .map(it -> new DriftDiagnosis(code, ownModel, Optional.of(it)))
        .orElse(this);
  }

  /**
   * A model or a driver may be the first to notice a mistake in real code. If it is as it was when
   * the check passed, the owners of what has changed should look first.
   */
  public DriftDiagnosis sparing(Set<String> unchangedModels, List<String> changedPieces) {
    return !changedPieces.isEmpty() && unchangedModels.containsAll(List.of(blames.split(" \\+ ")))
        ? blaming(String.join(" + ", changedPieces))
        : this;
  }

  /** A further line about the neighbours if a model is suspected and not blamed, or else empty. */
  public String doubt() {
    return suspect()
        .filter(model -> !model.equals(blames))
        .map(
            model ->
                "\nIt is not known whether the fault is with the %s or with %s."
                        .formatted(model, blames)
                    + " The blame moves only if the check has passed here, and just the model has"
                    + " changed since.")
        .orElse("");
  }

  /** A report for people, which is empty if there was nothing to find out. */
  public String report() {
    return report("./piecewise replay ");
  }

  /** The same, with another command for replaying a trace. */
  public String report(String replayCommand) {
    return Stream.concat(ownModel.stream(), neighbours.stream())
        .map(
            driftFinding ->
                driftFinding.text()
                    + driftFinding
                        .trace()
                        .map(file -> "\nreplay: " + replayCommand + file)
                        .orElse(""))
        .collect(Collectors.joining("\n", "", doubt()));
  }
}
