package dev.piecewise.store.admin;

import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The flag that tells a node where its cluster's witnesses are. */
final class WitnessesOption {
  static final String THREE =
      "a cluster needs three different witnesses. Only one that is all on loopback may have one.";

  @Option(
      names = "--witnesses",
      paramLabel = "A,B,C",
      description =
          "The HOST:PORT of each witness. --found needs them, and so does a start on an empty"
              + " folder. Default: \"witnesses\" in the description, or else PIECEWISE_WITNESSES.")
  private String given;

  @Option(names = "--witness", hidden = true)
  private String folder;

  /** Throws {@link IllegalArgumentException} unless each is an address. */
  static List<Address> parse(String addresses) {
    return Stream.of(addresses.split(",", -1)).map(Address::parse).toList();
  }

  /** Ends the verb unless this cluster may have these witnesses. */
  static void requireEnough(ClusterConfig config, List<Address> witnesses) {
    boolean mayHaveOne =
        witnesses.size() == 1
            && witnesses.getFirst().isLoopback()
            && config.nodes().stream().allMatch(it -> it.peer().isLoopback());
    if (!mayHaveOne && (witnesses.size() != 3 || witnesses.stream().distinct().count() != 3)) {
      throw new Exit(Exit.BAD_INPUT, THREE);
    }
  }

  /** Ends the verb unless a cluster can be founded with those that are described. */
  void requireForFounding(ClusterConfig config) {
    if (config.witnesses().isEmpty()) {
      throw new Exit(
          Exit.BAD_INPUT,
          System.getenv("PIECEWISE_WITNESS") == null
              ? "name the new cluster's witnesses with --witnesses A,B,C or PIECEWISE_WITNESSES."
                  + " Each is a process of `witness run`."
              : "PIECEWISE_WITNESS is not read: " + WitnessCommand.NO_FOLDER);
    }
    requireEnough(config, config.witnesses());
  }

  ClusterConfig applyTo(ClusterConfig described) {
    String variable = System.getenv().getOrDefault("PIECEWISE_WITNESSES", "");
    if (folder != null) {
      throw new Exit(Exit.BAD_INPUT, WitnessCommand.NO_FOLDER);
    } else if (given != null) {
      return described.withWitnesses(parse(given));
    }
    return described.witnesses().isEmpty() && !variable.isBlank()
        ? described.withWitnesses(parse(variable))
        : described;
  }
}
