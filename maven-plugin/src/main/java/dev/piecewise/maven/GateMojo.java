package dev.piecewise.maven;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.maven.plugins.annotations.Execute;
import org.apache.maven.plugins.annotations.LifecyclePhase;
import org.apache.maven.plugins.annotations.Mojo;
import org.apache.maven.plugins.annotations.Parameter;
import org.apache.maven.plugins.annotations.ResolutionScope;

/** The gate: for a set time, runs the checks that reach what has changed since the full run. */
@Mojo(name = "gate", requiresDependencyResolution = ResolutionScope.TEST, threadSafe = true)
@Execute(phase = LifecyclePhase.TEST_COMPILE)
public final class GateMojo extends CheckMojo {
  /** For all checks together. */
  @Parameter(property = "piecewise.seconds", defaultValue = "60")
  private int seconds;

  @Override
  List<String> arguments() {
    return Stream.concat(
            Stream.of("--time=" + Duration.ofSeconds(seconds)), super.arguments().stream())
        .toList();
  }
}
