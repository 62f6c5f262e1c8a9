package dev.piecewise.checker.drift;

import java.util.Optional;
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
