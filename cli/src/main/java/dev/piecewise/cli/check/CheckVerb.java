package dev.piecewise.cli.check;

import dev.piecewise.gate.CheckCommand;
import dev.piecewise.gate.Refusal;
import dev.piecewise.store.admin.CommandLines;
import dev.piecewise.store.admin.Exit;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

/** {@code piecewise check}. */
@Command(name = "check", description = "Runs the proof plan, or the named checks.")
public final class CheckVerb extends CheckCommand implements CommandLines.WithErrorFields {
  @Override
  protected String replayCommand() {
    return "./piecewise replay ";
  }

  @Override
  protected String fullRunCommand() {
    return "./piecewise check";
  }

  /** Scripts go straight to this list. */
  @Override
  public Map<String, Object> errorFields() {
    return Map.of("checks", List.of());
  }

  @Override
  public Integer call() throws IOException {
    try {
      return super.call();
    } catch (Refusal refusal) {
      throw new Exit(refusal.ending().exitCode(), refusal.getMessage());
    }
  }
}
