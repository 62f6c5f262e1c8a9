package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.identity.version.Release;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "recover",
    sortOptions = false,
    description = {
      "Brings a cluster back after machines or disks are lost for good. Confirmed writes may be"
          + " lost, so first start every node that can be started, on an empty folder if need be.",
      "It removes the lost nodes, restarts each shard that cannot elect a leader from its best"
          + " surviving replica, and lists what it gives up, or says that it cannot know."
    })
public final class RecoverCommand implements Callable<Integer> {

  private static final String USERS_MAY_GO_BACK =
      "USERS: a change of users or guards that neither a survivor nor a witness has is undone, so a"
          + " deleted user or a revoked password may work again. Check acl list.";

  @Spec private CommandSpec spec;

  @Option(
      names = "--lost",
      paramLabel = "A,B",
      split = ",",
      description = "The nodes that will never run again. Make sure that they are switched off.")
  private List<Integer> lost = List.of();

  @Option(names = "--accept-data-loss", description = "Without this, nothing is changed.")
  private boolean accepted;

  @Option(
      names = "--unfinished-copies",
      paramLabel = "keep|undo",
      description =
          "For a shard of which only an unfinished copy survives. keep may leave any transaction"
              + " half applied, so its ids get -UNCERTAIN. undo erases what was copied, which may"
              + " be all of the shard. Without this, recover stops at such a shard.")
  private UnfinishedCopies unfinishedCopies;

  @Option(
      names = {"--witness", "--witnesses"},
      paramLabel = "A,B,C",
      split = ",",
      description =
          "Empty witnesses to use from now on, each HOST:PORT: for a copy of a cluster, or if most"
              + " witnesses are lost. The former ones are left as they are.")
  private List<String> witnesses = List.of();

  @Option(
      names = "--lost-are-off",
      description =
          "Your word that the lost nodes are switched off. It is needed with --witness, since new"
              + " witnesses cannot stop them.")
  private boolean areLostOff;

  @Option(names = "--list", description = "Only prints again what earlier runs have given up.")
  private boolean list;

  @Option(
      names = "--reopen",
      description =
          "Only has FENCED slots take new ids again. Give it once no client can resend an id from"
              + " before the loss.")
  private boolean reopen;

  @Mixin private TargetOptions target;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "1h",
      description = "Stops waiting, with exit code 3. It may then be run again. Default: 1h.")
  private Duration timeout;

  @Option(names = "--json", description = "Prints what was done as one JSON document.")
  private boolean json;

  private record Report(
      List<Integer> removed,
      List<ForcedRecovery.Forced> forced,
      List<Losses.Transaction> atRisk,
      List<Losses.Unknown> unknown,
      IdFence fenced,
      ShardReconciliation.Report reconciliation) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterSnapshot cluster = ClusterSnapshot.of(target.config()).withUnreached();
    if (cluster.reports().isEmpty()) {
      throw new Exit(Exit.FAILED, "no node of the cluster answers.");
    } else if (list || reopen) {
      if (accepted
          || !lost.isEmpty()
          || !witnesses.isEmpty()
          || unfinishedCopies != null
          || (list && reopen)) {
        throw new Exit(
            Exit.BAD_INPUT,
            (list ? "--list" : "--reopen") + " recovers nothing, so give it alone.");
      }
      var survivors = new Survivors(cluster, target.secret());
      return list ? printEarlierRuns(survivors) : reopen(survivors);
    }
    requireThisRelease(cluster);
    requireAccountedFor(cluster);
    if (!accepted) {
      throw new Exit(
          Exit.BAD_INPUT,
          "recover may lose confirmed writes, and removes the lost nodes for good. Nothing has"
              + " changed: read status, and then add --accept-data-loss.");
    }

    PrintWriter out = spec.commandLine().getOut();
    PrintWriter progress = json ? spec.commandLine().getErr() : out;
    ClusterSecret clusterSecret = target.secret();
    var survivors = new Survivors(cluster, clusterSecret);
    var stored = new StoredReport(survivors, spec.commandLine().getErr()::println);
    // No step follows a line that was not written, since the survivors may be unable to store it.
    Consumer<StoredReport.Line> print =
        line -> {
          stored.add(line);
          progress.println(line.sentence());
          WatchedOutput.requireWritten(progress);
        };
    Consumer<String> say =
        sentence -> {
          print.accept(new StoredReport.Line(sentence, null));
          stored.flush();
        };
    var forced = new ArrayList<ForcedRecovery.Forced>();
    Instant deadline = Instant.now().plus(timeout);
    var atRisk = new ArrayList<Losses.Transaction>();
    var unknown = new ArrayList<Losses.Unknown>();
    var listener =
        new ForcedRecovery.Listener() {
          @Override
          public void forcing(ForcedRecovery.Forced group) {
            forced.add(group);
            say.accept(describe(group));
            if (group.group() == ReplicaGroup.DIRECTORY
                && (!witnesses.isEmpty() || group.loss() != ForcedRecovery.Loss.NONE_EXPECTED)) {
              say.accept(USERS_MAY_GO_BACK);
            }
          }

          @Override
          public void restoringTopology(int from) {
            say.accept(
                ("No node has a topology, so it is taken from the directory's replica on node %d."
                        + " If that has lost its log, the latest moves and splits may be missing.")
                    .formatted(from));
          }

          @Override
          public void atRisk(Losses.Transaction transaction) {
            atRisk.add(transaction);
            print.accept(new StoredReport.Line(transaction.sentence(), transaction));
          }

          @Override
          public void unknown(Losses.Unknown writes) {
            unknown.add(writes);
            writes.sentences().forEach(say);
          }
        };
    Optional<LocalCluster> local = target.local();
    List<Address> newWitnesses = witnesses.stream().map(target::witnessAt).toList();
    if (!newWitnesses.isEmpty()) {
      WitnessesOption.requireEnough(cluster.config(), newWitnesses);
      if (local.isPresent()) {
        local.get().witnesses().start(newWitnesses);
      }
    }
    var generation =
        new GenerationChange(survivors, newWitnesses, areLostOff || lost.isEmpty(), say);
    var recovery =
        new ForcedRecovery(
            survivors, generation, lost, Optional.ofNullable(unfinishedCopies), deadline, listener);
    recovery.run();
    if (local.isPresent() && !newWitnesses.isEmpty()) {
      local.get().witnesses().become(newWitnesses);
    }
    for (int node : lost) {
      if (local.isPresent()) {
        local.get().recordRemoval(node);
      }
      progress.printf("Node %d is removed.%n", node);
    }
    progress.println("Every shard has a leader.");
    progress.flush();
    ShardReconciliation.Report reconciliation =
        ShardReconciliation.run(cluster, clusterSecret, recovery, deadline, say);
    IdFence fenced = recovery.fence();
    Fences.describe(fenced).forEach(say);
    if (!unknown.isEmpty() || generation.hasBeenRecovered()) {
      progress.println(
          "This run may not have listed all that is lost or half applied: see any UNKNOWN lines,"
              + " here and in recover --list.");
      progress.flush();
    }
    if (json) {
      out.println(Json.write(new Report(lost, forced, atRisk, unknown, fenced, reconciliation)));
    } else if (reconciliation.done()) {
      out.println(reconciliation.conclusion());
    }
    if (!reconciliation.done()) {
      throw new Exit(Exit.INCONCLUSIVE, reconciliation.obstacle() + ". Run recover again.");
    }
    recovery.awaitUncertainOutcomes();
    awaitDropOfRemoved(cluster, deadline);
    return Exit.HELD;
  }

  private int reopen(Survivors survivors) throws InterruptedException {
    List<SlotRange> slots = new Fences(survivors).reopen(Instant.now().plus(timeout));
    String sentence =
        slots.isEmpty()
            ? "No slot was closed."
            : "Slots " + slots + " take new ids again. An id that has got -UNCERTAIN keeps it.";
    spec.commandLine().getOut().println(json ? Json.write(Map.of("reopened", slots)) : sentence);
    return Exit.HELD;
  }

  private int printEarlierRuns(Survivors survivors) {
    List<StoredReport.Run> runs = StoredReport.readAll(survivors);
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(Json.write(Map.of("runs", runs)));
    } else if (runs.isEmpty()) {
      out.println("No node that answers has the report of a recovery.");
    } else {
      for (StoredReport.Run run : runs) {
        out.printf("The run of %s:%n", run.began());
        run.lines().forEach(line -> out.println(line.sentence()));
      }
    }
    return Exit.HELD;
  }

  /** Until then, a restart of a group that was not forced would wait for its removed member. */
  private static void awaitDropOfRemoved(ClusterSnapshot cluster, Instant deadline)
      throws InterruptedException {
    ClusterConfig config = cluster.config();
    while (true) {
      ClusterSnapshot now = ClusterSnapshot.of(config);
      config = now.config();
      if (!now.reports().isEmpty() && !now.listsRemovedNodes()) {
        return;
      } else if (Instant.now().isAfter(deadline)) {
        throw new Exit(
            Exit.INCONCLUSIVE,
            "the time ran out while the shards were dropping their removed members. Run recover"
                + " again.");
      }
      Thread.sleep(ForcedRecovery.PAUSE);
    }
  }

  /** An earlier release would take some steps for others, or leave them out. */
  private static void requireThisRelease(ClusterSnapshot cluster) {
    cluster
        .versions()
        .forEach(
            (node, report) -> {
              if (!Release.THIS.runs(report.cluster())) {
                throw new Exit(
                    Exit.BAD_INPUT,
                    "node %d runs release %s: use that release's recover. Nothing has changed."
                        .formatted(node, report.release().name()));
              }
            });
  }

  /** A node that is merely away may have the only copy of a write, or of the latest topology. */
  private void requireAccountedFor(ClusterSnapshot cluster) {
    for (int node : lost) {
      Exit.onBadInput(() -> cluster.config().node(node));
      if (cluster.reports().containsKey(node)) {
        throw new Exit(Exit.BAD_INPUT, "node " + node + " answers, so it is not lost.");
      } else if (cluster.unreached().contains(node)) {
        throw new Exit(
            Exit.BAD_INPUT, "other nodes hear from node " + node + ", so it is not lost.");
      }
    }
    List<Integer> foreign =
        cluster.foreign().stream().filter(node -> !lost.contains(node)).toList();
    if (!foreign.isEmpty()) {
      throw new Exit(
          Exit.BAD_INPUT,
          ("nodes %s know their peers at other addresses, so the others are taken for a copy of"
                  + " their cluster. Describe every node at its new address, or name those that"
                  + " have no copy in --lost. Nothing has changed.")
              .formatted(foreign));
    }
    // A copy would go on listing a silent coordinator at the address of the original's.
    boolean isCopy = cluster.isCopy();
    List<Integer> away =
        cluster.config().ids().stream()
            .filter(node -> isCopy || !cluster.config().node(node).coordinatorOnly())
            .filter(node -> !cluster.reports().containsKey(node) && !lost.contains(node))
            .toList();
    if (!away.isEmpty()) {
      throw new Exit(
          Exit.BAD_INPUT, "nodes " + away + " do not answer: start them, or name them in --lost.");
    }
  }

  private static String describe(ForcedRecovery.Forced forced) {
    return "%s restarts from node %d, on nodes %s: %s."
        .formatted(
            forced.group() == ReplicaGroup.DIRECTORY ? "The directory" : "Shard " + forced.group(),
            forced.from(),
            forced.members(),
            switch (forced.loss()) {
              case NONE_EXPECTED -> "nothing is lost, unless a surviving folder is an old copy";
              case LATEST_WRITES -> "its latest writes may be lost";
              case WRITES_SINCE_COPY ->
                  "its unfinished copy is undone, so all writes since it fell behind are lost,"
                      + " and those across shards IN PART";
              case PARTS_OF_WRITES ->
                  "it was being copied, so some of its keys are newer than others, and its latest"
                      + " writes may be lost IN PART";
              case EVERYTHING -> "no replica survived, or only an unfinished copy, so it is EMPTY";
            });
  }
}
