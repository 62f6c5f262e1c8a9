package dev.piecewise.store.admin;

import dev.piecewise.store.frontend.acl.AclReport;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "guard",
    description = {
      "Lets only a TXN write the keys that match a pattern, as in: guard add 'ledger:*'.",
      "Any other write of such a key gets -NOPERM, whoever sends it. So a client library that"
          + " resends cannot repeat or tear it. add and remove exit with 0 once every node"
          + " obeys, and with 3 if one does not confirm, such as a stopped one."
    })
public final class GuardCommand implements Callable<Integer> {
  private static final Duration LIMIT = Duration.ofSeconds(20);
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** By then a plain write that a node had let in has ended, or has been withdrawn. */
  private static final Duration LIFE_OF_A_WRITE =
      Duration.ofMillis(ConnectionSettings.STANDARD.backlogMillis());

  @Spec private CommandSpec spec;
  @Mixin private TargetOptions target;

  @Parameters(index = "0", paramLabel = "add|remove|list", description = "What to do.")
  private String action;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "PATTERN",
      description = "As for SCAN's MATCH. Quote it, or the shell may expand it.")
  private String pattern;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!action.matches(pattern == null ? "list" : "add|remove")) {
      throw new Exit(
          Exit.BAD_INPUT, "write guard add PATTERN, guard remove PATTERN or guard list.");
    } else if (pattern != null) {
      KeyArgument.requireText("a pattern", pattern);
    }
    ClusterSnapshot cluster = ClusterSnapshot.of(target.config());
    if (cluster.reports().isEmpty()) {
      throw new Exit(Exit.FAILED, "no node of the cluster answers.");
    }
    var client = new AclClient(cluster, target.secret());
    PrintWriter out = spec.commandLine().getOut();
    if (pattern == null) {
      client.guards().patterns().stream().map(AclLines::format).forEach(out::println);
      return Exit.HELD;
    }
    boolean adds = action.equals("add");
    AclReport report = client.setGuard(AclLines.bytesOf(pattern), adds);
    awaitAllNodes(cluster, client.guards().epoch());
    if (report.state() == AclReport.State.UNWITNESSED) {
      throw new Exit(
          Exit.INCONCLUSIVE,
          "the nodes obey, but a restart or recover may lose the change until the witnesses"
              + " have it: see status, and run this again.");
    } else if (adds) {
      Thread.sleep(LIFE_OF_A_WRITE);
    }
    out.println((adds ? "Only a TXN may write " : "There is no longer a guard on ") + pattern);
    return Exit.HELD;
  }

  /** Each round looks at the cluster anew, since nodes may join and be removed meanwhile. */
  private void awaitAllNodes(ClusterSnapshot cluster, long epoch)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(LIMIT);
    while (true) {
      List<Integer> behind =
          new GuardSurvey(ClusterSnapshot.of(cluster.config()), target.secret()).behind(epoch);
      if (behind.isEmpty()) {
        return;
      } else if (Instant.now().isAfter(deadline)) {
        throw new Exit(
            Exit.INCONCLUSIVE,
            ("the change is stored, but nodes %s have not confirmed it. One that is stopped obeys"
                    + " from its start. One that is paused or cut off obeys within about a second"
                    + " of its return: see status.")
                .formatted(behind));
      }
      Thread.sleep(PAUSE);
    }
  }
}
