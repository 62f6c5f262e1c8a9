package dev.piecewise.cli.bench;

import dev.piecewise.audit.ledger.Generators;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.node.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** The flags that share a load among several machines. */
final class GeneratorOptions {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Option(
      names = "--generator",
      paramLabel = "K/N",
      description =
          "This is number K, from 0, of N processes that share --rate and --connections. All get"
              + " the same other flags, and number 0 prints the report.")
  private String place;

  @Option(
      names = "--meet",
      paramLabel = "HOST:PORT",
      description = "Where generator 0 listens for the others.")
  private String meet;

  boolean isGiven() {
    return place != null || meet != null;
  }

  Generators meet() throws IOException, InterruptedException {
    if (!isGiven()) {
      return Generators.alone();
    }
    Matcher parts = Pattern.compile("(\\d{1,3})/(\\d{1,3})").matcher(String.valueOf(place));
    if (meet == null || !parts.matches()) {
      throw new Exit(Exit.BAD_INPUT, "give both --generator K/N, such as 0/4, and --meet.");
    }
    try {
      return Generators.meet(
          Address.parse(meet).resolve(),
          Integer.parseInt(parts.group(1)),
          Integer.parseInt(parts.group(2)),
          PATIENCE);
    } catch (IllegalArgumentException rejection) {
      throw new Exit(Exit.BAD_INPUT, rejection.getMessage() + ".");
    }
  }
}
