package dev.piecewise.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.admin.Durations;
import dev.piecewise.store.admin.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "piecewise fuzz",
    mixinStandardHelpOptions = true,
    description = {
      "Fuzzes parsers with Jazzer, one after another, on one core.",
      "A run goes on from where the last one stopped. Copy an input that breaks a parser to"
          + " testing/fuzz/findings/PARSER/, and the tests will replay it."
    })
public final class Fuzz implements Callable<Integer> {
  private static final Pattern DONE = Pattern.compile("#(\\d+)\\s+DONE\\s+cov: (\\d+)");

  @Parameters(paramLabel = "PARSER", description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Parser> parsers = List.of(Parser.values());

  @Option(names = "--time", defaultValue = "60s", description = "For each. Default: 60s.")
  private Duration time;

  @Option(names = "--keep", description = "Renews testing/fuzz/corpus/ from what has been found.")
  private boolean keep;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Fuzz())
            .registerConverter(Duration.class, Durations::parse)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    boolean held = true;
    for (Parser parser : parsers) {
      held &= fuzz(parser, dev.piecewise.store.admin.Folders.home().resolve("fuzz/" + parser));
    }
    return held ? Exit.HELD : Exit.FAILED;
  }

  private boolean fuzz(Parser parser, Path work) throws Exception {
    Path found = Files.createDirectories(work.resolve("found"));
    var inputs = new ArrayList<>(parser.target().seeds());
    inputs.addAll(new Corpus(parser).inputs());
    for (byte[] input : inputs) {
      Files.write(found.resolve("given-%08x".formatted(Arrays.hashCode(input))), input);
    }
    Path log = work.resolve("fuzz.log");
    jazzer(parser, log, "-max_total_time=" + Math.max(1, time.toSeconds()), found.toString());
    var done = DONE.matcher(Files.readString(log, ISO_8859_1));
    if (!done.find()) {
      System.out.printf("%-10s BROKEN: see %s%n", parser, log);
      return false;
    }
    System.out.printf(
        "%-10s held for %,d inputs, which covered %s edges%n",
        parser, Long.parseLong(done.group(1)), done.group(2));
    if (keep) {
      Path least = work.resolve("least");
      DurableFiles.erase(least);
      Files.createDirectory(least);
      jazzer(
          parser,
          work.resolve("merge.log"),
          "-merge=1",
          "-use_counters=0",
          least.toString(),
          found.toString());
      new Corpus(parser).keep(least);
    }
    return true;
  }

  /** The small heap makes a finding of any length that is believed before its bytes have come. */
  private static void jazzer(Parser parser, Path log, String... more)
      throws IOException, InterruptedException {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:+EnableDynamicAgentLoading",
                "--enable-native-access=ALL-UNNAMED",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-Dpiecewise.root=" + System.getProperty("piecewise.root", "."),
                "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"),
                "-cp",
                System.getProperty("java.class.path"),
                "com.code_intelligence.jazzer.Jazzer",
                "--target_class=" + Parser.class.getName(),
                "--target_args=" + parser.name(),
                "--instrumentation_includes=dev.piecewise.**",
                "-max_len=8192",
                "-timeout=20"));
    command.addAll(List.of(more));
    new ProcessBuilder(command)
        .directory(log.getParent().toFile())
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start()
        .waitFor();
  }
}
