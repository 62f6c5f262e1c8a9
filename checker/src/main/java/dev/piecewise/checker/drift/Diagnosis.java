package dev.piecewise.checker.drift;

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
public record Diagnosis(String blames, Optional<Finding> ownModel, Optional<Finding> neighbours) {
  public Diagnosis blaming(String piece) {
    return new Diagnosis(piece, ownModel, neighbours);
  }

  /**
   * A failure to steer real code is weak evidence. It does not outweigh that the check passed with
   * the same model, and that only real code has changed since.
   *
   * @param code whom the violation itself blames
   */
  public Diagnosis withUnchanged(Set<String> models, String code) {
    return neighbours
        .filter(it -> it.kind() == Finding.Kind.TOO_LOOSE && models.contains(it.blames()))
        .map(
            it ->
                new Finding(
                    Finding.Kind.UNDECIDED,
                    it.text()
                        + "\n"
                        + "But only real code has changed since this check passed, so it is not"
                        + " known to be the model's fault.",
                    code,
                    it.trace()))
        .map(it -> new Diagnosis(code, ownModel, Optional.of(it)))
        .orElse(this);
  }

  /** A report for people, which is empty if there was nothing to find out. */
  public String report() {
    return Stream.concat(ownModel.stream(), neighbours.stream())
        .map(
            finding ->
                finding.text()
                    + finding
                        .trace()
                        .map(file -> "\nreplay: ./piecewise replay " + file)
                        .orElse(""))
        .collect(Collectors.joining("\n"));
  }
}
