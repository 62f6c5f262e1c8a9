package dev.piecewise.maven;

import dev.piecewise.gate.Ending;
import dev.piecewise.gate.UnderMaven;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.maven.artifact.Artifact;
import org.apache.maven.plugin.AbstractMojo;
import org.apache.maven.plugin.MojoExecutionException;
import org.apache.maven.plugin.MojoFailureException;
import org.apache.maven.plugins.annotations.Execute;
import org.apache.maven.plugins.annotations.LifecyclePhase;
import org.apache.maven.plugins.annotations.Mojo;
import org.apache.maven.plugins.annotations.Parameter;
import org.apache.maven.plugins.annotations.ResolutionScope;

/** The full run: makes the declared search of every check, and remembers what each executed. */
@Mojo(name = "check", requiresDependencyResolution = ResolutionScope.TEST, threadSafe = true)
@Execute(phase = LifecyclePhase.TEST_COMPILE)
public class CheckMojo extends AbstractMojo {
  /** A JVM of its own, since the checker instruments classes as they load. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-ea",
          "-XX:+EnableDynamicAgentLoading",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseParallelGC",
          "-XX:MaxRAMPercentage=70");

  @Parameter(defaultValue = "${project.testClasspathElements}", readonly = true)
  private List<String> testClassPath;

  @Parameter(defaultValue = "${plugin.artifacts}", readonly = true)
  private List<Artifact> pluginArtifacts;

  @Parameter(defaultValue = "${basedir}", readonly = true)
  private File folder;

  /** Further arguments of "piecewise check", such as --seed=7 or the name of a check. */
  @Parameter(property = "piecewise.arguments")
  private List<String> arguments = List.of();

  List<String> arguments() {
    return arguments;
  }

  @Override
  public void execute() throws MojoExecutionException, MojoFailureException {
    var classPath = new ArrayList<>(testClassPath);
    pluginArtifacts.forEach(artifact -> classPath.add(artifact.getFile().getPath()));
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    command.add(UnderMaven.class.getName());
    command.addAll(arguments());
    var builder = new ProcessBuilder(command).directory(folder).inheritIO();
    builder.environment().put("CLASSPATH", String.join(File.pathSeparator, classPath));
    int code = exitCodeOf(builder);
    if (code == Ending.FAILED.exitCode()) {
      throw new MojoFailureException("A check has failed. See above.");
    } else if (code == Ending.INCONCLUSIVE.exitCode()) {
      throw new MojoFailureException("The checks were inconclusive. See above.");
    } else if (code != Ending.HELD.exitCode()) {
      throw new MojoExecutionException("The checks could not run. See above.");
    }
  }

  private static int exitCodeOf(ProcessBuilder builder) throws MojoExecutionException {
    try {
      Process process = builder.start();
      // A search would otherwise outlive a build that is cancelled.
      Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
      return process.waitFor();
    } catch (IOException failure) {
      throw new MojoExecutionException("The checker could not be started.", failure);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new MojoExecutionException("The checks were interrupted.", interruption);
    }
  }
}
