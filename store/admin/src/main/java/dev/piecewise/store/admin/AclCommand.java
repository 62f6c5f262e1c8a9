package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.store.frontend.acl.AclReport;
import dev.piecewise.store.frontend.acl.UserAdmin;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "acl",
    description = {
      "Runs Redis's ACL command as the operator, as in: acl list.",
      "With no words it takes a command from each line of standard input, such as SETUSER cards on"
          + " >password ~cards:* +@read +@write, or a line that acl list has printed. It stops at"
          + " the first that fails."
    },
    modelTransformer = AclCommand.RulesMayBeginWithADash.class)
public final class AclCommand implements Callable<Integer> {
  /** How the default user's line of {@code acl list} begins, once it is parsed. */
  private static final List<String> RESET_DEFAULT = List.of("SETUSER", "default", "reset");

  @Spec private CommandSpec spec;
  @Mixin private TargetOptions target;

  @Parameters(
      paramLabel = "WORD",
      description = "SETUSER, DELUSER, LIST or USERS, and what follows it.")
  private List<String> words = new ArrayList<>();

  private boolean lacksWitness;

  static final class RulesMayBeginWithADash implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec acl) {
      acl.parser()
          .unmatchedOptionsArePositionalParams(true)
          .posixClusteredShortOptionsAllowed(false);
      return acl;
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (words.stream().anyMatch(word -> word.startsWith(">") || word.startsWith("<"))) {
      throw new Exit(
          Exit.BAD_INPUT,
          "other users can see a command line, so give passwords on standard input.");
    }
    words.forEach(word -> KeyArgument.requireText("a name or rule", word));
    ClusterSnapshot cluster = ClusterSnapshot.of(target.config());
    if (cluster.reports().isEmpty()) {
      throw new Exit(Exit.FAILED, "no node of the cluster answers.");
    }
    var client = new AclClient(cluster, target.secret());
    if (words.isEmpty()) {
      runInput(client);
    } else {
      run(client, words.stream().map(AclLines::bytesOf).toList());
    }
    if (lacksWitness) {
      throw new Exit(
          Exit.INCONCLUSIVE,
          "every change is in force, but recover may lose some until the witness is back: see"
              + " status.");
    }
    return Exit.HELD;
  }

  private void runInput(AclClient client) throws IOException, InterruptedException {
    var lines = new LineNumberReader(new InputStreamReader(System.in, ISO_8859_1));
    for (String next; (next = lines.readLine()) != null; ) {
      String line = next;
      try {
        List<String> command = Exit.onBadInput(() -> AclLines.parse(line));
        if (command.stream().limit(RESET_DEFAULT.size()).toList().equals(RESET_DEFAULT)) {
          setListedDefault(client, command);
        } else if (!command.isEmpty()) {
          run(client, command);
        }
      } catch (Exit exit) {
        throw new Exit(exit.code(), "in line " + lines.getLineNumber() + ": " + exit.getMessage());
      }
    }
  }

  /** The list may be of a cluster whose clients needed no login, as before a restore. */
  private void setListedDefault(AclClient client, List<String> command)
      throws InterruptedException {
    try {
      run(client, command);
    } catch (Exit refusal) {
      if (!refusal.getMessage().startsWith(UserAdmin.OPEN_DEFAULT)) {
        throw refusal;
      }
      run(client, Stream.concat(command.stream(), Stream.of("off")).toList());
      spec.commandLine()
          .getErr()
          .println(
              "The default user is set, but off, since it has no password and clients must log in."
                  + " To open it, start the nodes with --insecure and run: acl setuser default on");
    }
  }

  private void run(AclClient client, List<String> command) throws InterruptedException {
    AclReport report = client.run(command);
    lacksWitness |= report.state() == AclReport.State.UNWITNESSED;
    report.lines().stream().map(AclLines::format).forEach(spec.commandLine().getOut()::println);
  }
}
