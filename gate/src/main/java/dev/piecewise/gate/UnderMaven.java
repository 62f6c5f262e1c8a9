package dev.piecewise.gate;

import java.io.IOException;
import java.util.Locale;
import picocli.CommandLine;

/** The process that the Maven plugin starts, on the class path of a project's tests. */
@CommandLine.Command(name = "piecewise:check")
public final class UnderMaven extends CheckCommand {
  private UnderMaven() {}

  public static void main(String[] arguments) {
    Locale.setDefault(Locale.ROOT);
    System.exit(new CommandLine(new UnderMaven()).execute(arguments));
  }

  @Override
  protected String replayCommand() {
    return "mvn test -Dpiecewise.replay=";
  }

  @Override
  protected String fullRunCommand() {
    return "mvn piecewise:check";
  }

  @Override
  public Integer call() throws IOException {
    try {
      return super.call();
    } catch (Refusal refusal) {
      System.err.println("piecewise: " + refusal.getMessage());
      return refusal.ending().exitCode();
    }
  }
}
