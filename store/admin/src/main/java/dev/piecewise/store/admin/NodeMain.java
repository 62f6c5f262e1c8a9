package dev.piecewise.store.admin;

import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** Runs a node or a witness from a class path that holds only the product. */
@Command(
    name = "piecewise",
    mixinStandardHelpOptions = true,
    version = CommandLines.VERSION,
    scope = ScopeType.INHERIT,
    subcommands = {NodeCommand.class, WitnessCommand.class})
public final class NodeMain {
  /** The environment variable in which the launcher names that class path. */
  public static final String CLASS_PATH_VARIABLE = "PIECEWISE_NODE_CLASSPATH";

  private NodeMain() {}

  public static void main(String[] arguments) {
    // Other programs read its numbers, and operators paste the commands that it suggests.
    Locale.setDefault(Locale.ROOT);
    System.setErr(new NonBlockingLog(System.err));
    Runtime.getRuntime().addShutdownHook(new Thread(System.err::close));
    System.exit(CommandLines.of(new NodeMain()).execute(arguments));
  }
}
