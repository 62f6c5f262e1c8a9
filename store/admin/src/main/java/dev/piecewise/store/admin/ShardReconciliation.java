package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.ChangeReport;
import dev.piecewise.store.participant.Reconciler.UnrecordedSplit;
import dev.piecewise.store.recovery.ReconciliationReport;
import dev.piecewise.store.recovery.ReconciliationReport.Slots;
import dev.piecewise.store.recovery.ReconciliationReport.Transaction;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The last step of {@code recover}, once every shard has a leader: gives each slot one owner again,
 * and decides the transactions that the shards no longer can. A node does the work, and this polls
 * it. On a healthy cluster it changes nothing.
 */
final class ShardReconciliation {
  private static final Duration SILENCE = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(50);

  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(3);

  /** A repeated split needs the polls to go on, so its outcome is awaited only briefly. */
  private static final Duration SPLIT_WAIT = Duration.ofMillis(500);

  /** A node's stale topology also leads to a refused split, but only for a moment. */
  private static final Duration REFUSALS_BORNE = Duration.ofSeconds(30);

  /**
   * What was done. It is worth printing even if the time ran out.
   *
   * @param obstacle null if it is done, and otherwise why it stopped
   */
  record Report(boolean done, String obstacle, List<Slots> slots, List<Transaction> transactions) {

    String conclusion() {
      return "Every slot has one owner, and no key is locked for good. Outcomes guessed: %d."
          .formatted(transactions.stream().filter(Transaction::guessed).count());
    }
  }

  private final ClusterSnapshot cluster;
  private final ClusterSecret clusterSecret;
  private final Consumer<String> progress;
  private final Set<UnrecordedSplit> announced = new HashSet<>();
  private final String runId = UUID.randomUUID().toString();
  private final Set<Slots> slots = new LinkedHashSet<>();
  private final Map<String, Transaction> transactions = new LinkedHashMap<>();
  private final Map<UnrecordedSplit, ChangeSubmission> splits = new HashMap<>();
  private final Map<UnrecordedSplit, Instant> firstRefusals = new HashMap<>();

  private ShardReconciliation(
      ClusterSnapshot cluster, ClusterSecret clusterSecret, Consumer<String> progress) {
    this.progress = progress;
    this.cluster = cluster;
    this.clusterSecret = clusterSecret;
  }

  /** Goes through the nodes that answered the survey, and changes to the next if one fails. */
  static Report run(
      ClusterSnapshot cluster,
      ClusterSecret clusterSecret,
      ForcedRecovery recovery,
      Instant deadline,
      Consumer<String> progress)
      throws InterruptedException {
    if (cluster.reports().isEmpty()) {
      throw new Exit(Exit.FAILED, "no node of the cluster answers.");
    }
    return new ShardReconciliation(cluster, clusterSecret, progress).runUntil(deadline, recovery);
  }

  private Report runUntil(Instant deadline, ForcedRecovery recovery) throws InterruptedException {
    List<Integer> nodes = List.copyOf(cluster.reports().keySet());
    List<Integer> waitingFor = List.of();
    int failures = 0;
    Instant nextLook = Instant.now().plus(BETWEEN_LOOKS);
    while (Instant.now().isBefore(deadline)) {
      if (Instant.now().isAfter(nextLook)) {
        recovery.lookAgain();
        nextLook = Instant.now().plus(BETWEEN_LOOKS);
      }
      Optional<ReconciliationReport> answer = poll(nodes.get(failures % nodes.size()));
      if (answer.isEmpty()) {
        failures++;
      } else {
        tell(answer.get());
        waitingFor = answer.get().waitingFor();
        if (answer.get().done()) {
          return report(null);
        }
        for (UnrecordedSplit split : answer.get().unrecordedSplits()) {
          Optional<String> refusal = recovery.declareLostSplit() ? order(split) : Optional.empty();
          if (refusal.isPresent()) {
            return report(refusal.get());
          }
        }
      }
      Thread.sleep(PAUSE);
    }
    return report("the time ran out while reconciling shards " + waitingFor + recovery.namesakes());
  }

  /** At once, since this run may be interrupted, and the next would not find what it has mended. */
  private void tell(ReconciliationReport news) {
    news.slots().stream().filter(slots::add).forEach(it -> progress.accept(describe(it)));
    for (Transaction transaction : news.transactions()) {
      if (!transaction.equals(transactions.put(transaction.attempt(), transaction))) {

        progress.accept(describe(transaction));
      }
    }
    news.unrecordedSplits().stream()
        .filter(announced::add)
        .forEach(it -> progress.accept(describe(it)));
  }

  /**
   * Returns why the split cannot be made, if that has lasted. If only the polled node's topology
   * was behind, the directory has the split already and changes nothing.
   */
  private Optional<String> order(UnrecordedSplit split) throws InterruptedException {
    ChangeReport changeReport =
        splits
            .computeIfAbsent(
                split,
                it ->
                    new ChangeSubmission(
                        List.of("RESPLIT", it.shard(), it.at(), it.child()), clusterSecret))
            .put(cluster, SPLIT_WAIT);
    if (changeReport.result() != ChangeReport.State.PENDING) {
      splits.remove(split);
    }
    if (changeReport.reason() == null) {
      return Optional.empty();
    }
    Instant since = firstRefusals.computeIfAbsent(split, _ -> Instant.now());
    return Instant.now().isBefore(since.plus(REFUSALS_BORNE))
        ? Optional.empty()
        : Optional.of(
            "shard %d has to be split at slot %d again, but %s"
                .formatted(split.shard(), split.at(), changeReport.reason()));
  }

  private Optional<ReconciliationReport> poll(int node) {
    try (var client = Operators.connect(cluster.config(), node, clusterSecret, SILENCE)) {
      return client.call("PIECEWISE", "RECONCILE", runId) instanceof Reply.Bulk(String json)
          ? Optional.of(Json.readReply(json, ReconciliationReport.class))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private Report report(String obstacle) {
    return new Report(
        obstacle == null, obstacle, List.copyOf(slots), List.copyOf(transactions.values()));
  }

  private static String describe(UnrecordedSplit split) {
    return ("The topology lacks the split of shard %d at slot %d. If it was lost it is made again,"
            + " and unless the table of shard %d has survived, the keys from that slot on may"
            + " be GONE.")
        .formatted(split.shard(), split.at(), split.child());
  }

  private static String describe(Slots repair) {
    String slots = "slots " + repair.first() + "-" + repair.last();
    if (!repair.ownerHadLostThem()) {
      return "Shard %d has deleted its stale copy of %s, which belong to shard %d."
          .formatted(repair.staleHolder(), slots, repair.owner());
    }
    return "Shard %d had lost %s. It serves them again, with %s."
        .formatted(
            repair.owner(),
            slots,
            repair.staleHolder() == null
                ? "the keys that it had left, which may be NONE"
                : "the older keys that shard " + repair.staleHolder() + " had");
  }

  private static String describe(Transaction transaction) {
    String decision =
        transaction.guessed()
            ? "GUESSED: aborted, though it may have committed on other shards"
            : transaction.committed()
                ? "Committed, as the outcome of its id shows"
                : "Aborted, as one of its parts was declined";
    return "%s: %s, keys %s on shards %s."
        .formatted(
            decision,
            transaction.id() == null ? "no known id" : "id " + transaction.id(),
            transaction.keys(),
            transaction.shards());
  }
}
