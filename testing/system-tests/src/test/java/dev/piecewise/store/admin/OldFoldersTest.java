package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.OldFolder.Transfer;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.identity.version.NodeVersion;
import dev.piecewise.store.identity.version.Release;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades in place from folders that a release wrote, and audits them by what it told clients. */
class OldFoldersTest {
  private static final String UNVERSIONED = "d98a959a";
  private static final String VERSION_1 = "305d4910";
  private static final String VERSION_2 = "c8f9d869";
  private static final String COMMITTED = "COMMITTED";
  private static final String UNKNOWN = "UNKNOWN";

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {UNVERSIONED, VERSION_1, VERSION_2})
  void undecidedTransactionsAreDecided(String release) throws Exception {
    upgrade(release, "mid-transaction");
  }

  @ParameterizedTest
  @ValueSource(strings = {UNVERSIONED, VERSION_1, VERSION_2})
  void aSplitFinishes(String release) throws Exception {
    upgrade(release, "mid-split");
  }

  @ParameterizedTest
  @ValueSource(strings = {UNVERSIONED, VERSION_1, VERSION_2})
  void aMoveFinishes(String release) throws Exception {
    upgrade(release, "mid-move");
  }

  @ParameterizedTest
  @ValueSource(strings = {UNVERSIONED, VERSION_1, VERSION_2})
  void loadedTablesOpen(String release) throws Exception {
    upgrade(release, "loaded");
  }

  @ParameterizedTest
  @ValueSource(strings = {UNVERSIONED, VERSION_1, VERSION_2})
  void aRecoveredClusterServes(String release) throws Exception {
    upgrade(release, "recovered");
  }

  @Test
  void aRestoredClusterServesAndKeepsItsUsers() throws Exception {
    upgrade(VERSION_2, "restored");
  }

  @ParameterizedTest
  @ValueSource(strings = {VERSION_1, VERSION_2})
  void cursorsGoOnThroughOldAndNewWrites(String release) throws Exception {
    OldFolder told = unpack(release, "backed-up");
    assertThat(told.feeds()).hasSize(2);
    try (var cluster = TestCluster.resume(dir.resolve("cluster"));
        Client client = cluster.connect(0)) {
      for (var feed : told.feeds().entrySet()) {
        assertThat(idsAfter(feed.getKey())).containsExactlyInAnyOrderElementsOf(feed.getValue());
      }
      assertThat(insist(client, addOne("later"))).isEqualTo(COMMITTED);
      for (var feed : told.feeds().entrySet()) {
        assertThat(idsAfter(feed.getKey()))
            .containsExactlyInAnyOrderElementsOf(
                Stream.concat(feed.getValue().stream(), Stream.of("later")).toList());
      }
    }
  }

  @Test
  void aBackupThatSaysItsClusterWasOpenIsRestored() throws Exception {
    OldFolder told = unpack(VERSION_2, "backed-up");
    Path restored = dir.resolve("restored");
    Verb.run("restore", "--from", dir.resolve("cluster/backup"), "--dir", restored).succeeds();
    try (var cluster = TestCluster.resume(restored);
        Client client = cluster.connect(0)) {
      audit(client, told);
    }
  }

  @Test
  void aBackupIsRestored() throws Exception {
    OldFolder told = unpack(VERSION_1, "backed-up");
    Path restored = dir.resolve("restored");
    Path backup = dir.resolve("cluster/backup");
    // B266. It does not say whether clients had to log in.
    Object[] found =
        "node --found --cluster=new --shards=1 --member=127.0.0.1:1,127.0.0.1:2 --witnesses=127.0.0.1:3"
            .split(" ", -1);
    Verb.run(found, "--id=0", "--data", dir.resolve("data"), "--restore", backup)
        .isRefused("--insecure");
    Verb.run("restore", "--from", backup, "--dir", restored).isRefused("--insecure");
    Path closed = dir.resolve("closed");
    Verb.run("restore", "--from", backup, "--dir", closed, "--nodes=1", "--secure").succeeds();
    assertThat(LocalCluster.in(new ClusterFolder(closed)).config().connectivity().secure())
        .isTrue();
    Verb.run("restore", "--from", backup, "--dir", restored, "--insecure").succeeds();
    try (var cluster = TestCluster.resume(restored);
        Client client = cluster.connect(0)) {
      audit(client, told);
    }
  }

  /** B296. d98a959a knows no version, and refuses a folder whose owner has that format. */
  @ParameterizedTest
  @ValueSource(strings = {UNVERSIONED, VERSION_1, VERSION_2})
  void anOpenedFolderIsClosedToEveryEarlierRelease(String release) throws Exception {
    unpack(release, "loaded");
    try (var cluster = TestCluster.resume(dir.resolve("cluster"))) {
      assertThat(cluster.data(0).resolve("owner")).content().contains("] format 8, ");
      assertThatThrownBy(() -> new NodeVersion(new Release("0.2.0", 1, 2), cluster.data(0)))
          .hasMessageContaining("is of a cluster at version 3");
    }
  }

  /** That release had no witness, so the first ones are filled from the nodes. */
  @Test
  void realMachinesWithoutAWitnessFolderWaitForAReset() throws Exception {
    OldFolder told = unpack(UNVERSIONED, "mid-transaction");
    try (var nodes = onRealMachines()) {
      nodes.restartAll();
      Scenes.assertNeverAnswers(nodes.connect(0), "account:0");
      assertThat(nodes.run(0, "status").out()).contains("`witness reset");

      Object[] via = {"--connect", nodes.status().nodes().getFirst().client()};
      Verb.run("witness", "reset", nodes.witnesses().list(), "--old-are-off", via).succeeds();
      nodes.restartAll();
      auditWhenSettled(nodes, told);
    }
  }

  @Test
  void realMachinesImportTheirWitnessFolderOnce() throws Exception {
    OldFolder told = unpack("c8f9d869", "mid-transaction");
    Path former = dir.resolve("cluster/witness");
    try (var nodes = onRealMachines();
        var others = new SeparateWitnesses(dir, SeparateWitnesses.freeAddresses(1))) {
      String witnesses = "--witnesses=" + nodes.witnesses().startOnce().list();
      var early =
          CompletableFuture.supplyAsync(() -> Verb.run("witness", "import", former, witnesses));
      // As a node of that release did, but for one that the cluster does not have.
      String founding = Scenes.filesIn(former).getFirst().getFileName().toString().substring(0, 16);
      for (long count = 0; !early.isDone(); count++, Thread.sleep(200)) {
        Files.createFile(
            former.resolve(
                ("%s-%08x" + "-%016x".repeat(5) + ".start")
                    .formatted(founding, 99, 1, 1, count, 0, 0)));
      }
      early.get().isRefused("still in use");

      Verb.run("witness", "import", former, witnesses).succeeds();
      assertThat(former).isDirectoryNotContaining("glob:**.witness");
      nodes.restartAll();
      auditWhenSettled(nodes, told);
      Verb.run("witness", "import", former, witnesses).succeeds();
      Verb.run("witness", "import", former, "--witnesses=" + others.startOnce().list())
          .isRefused("imported into other witnesses");

      nodes.kill(1);
      Folders.erase(nodes.data(1));
      nodes.start(1);
      nodes.awaitAllUp();
      auditWhenSettled(nodes, told);
    }
  }

  /** The witness folder has marks that these disks lack. */
  @Test
  void disksThatWentBackBeforeTheUpgradeDoNotServe() throws Exception {
    unpack("c8f9d869", "loaded");
    Path former = dir.resolve("cluster/witness");
    for (Path mark : Scenes.filesIn(former)) {
      String name = mark.getFileName().toString();
      if (name.endsWith(".start")) {
        Files.createFile(former.resolve(name.substring(0, 60) + "1" + name.substring(61)));
      }
    }
    try (var nodes = onRealMachines()) {
      Verb.run("witness", "import", former, "--witnesses=" + nodes.witnesses().startOnce().list())
          .succeeds();
      nodes.restartAll();
      nodes.await("node 0 is old", () -> nodes.status().nodes().getFirst().oldDisk());
      Scenes.assertNeverAnswers(nodes.connect(0), "account:0");
    }
  }

  /** A blank witness would confirm any disk. */
  @Test
  void upFillsNoWitnessForAClusterThatHasLostItsFolder() throws Exception {
    unpack("c8f9d869", "loaded");
    Path cluster = dir.resolve("cluster");
    Folders.erase(cluster.resolve("witness"));
    try {
      assertThat(Verb.run("up", "--dir", cluster, "--port", Ports.freeFor(8)).err())
          .contains("`witness reset");
    } finally {
      Verb.run("down", "--dir", cluster);
    }
  }

  /** With three witnesses, and a description as an operator writes it: without the founding. */
  private SeparateNodes onRealMachines() throws IOException {
    var folder = new ClusterFolder(dir.resolve("cluster"));
    ClusterConfig before = folder.config().orElseThrow();
    int port = Ports.freeFor(before.ids().size());
    var members =
        before.ids().stream()
            .map(id -> Ports.member(id, port, before.node(id).coordinatorOnly()))
            .toList();
    return new SeparateNodes(
        folder.path(),
        before
            .withNodes(members)
            .foundedAs(null)
            .withWitnesses(SeparateWitnesses.freeAddresses(3)));
  }

  private static void auditWhenSettled(SeparateNodes nodes, OldFolder told) throws Exception {
    nodes.await(
        "nothing is in doubt",
        () -> {
          Status status = nodes.status();
          return status.allHealthy() && status.inDoubt() == 0;
        });
    try (Client client = nodes.connect(0)) {
      audit(client, told);
    }
  }

  /** Three retention times pass, after which the release would have paid each resend again. */
  @Test
  void undatedIdsAreKeptForEverAndDatedOnesExpire() throws Exception {
    OldFolder told = unpack(UNVERSIONED, "short-retention");
    try (var cluster = TestCluster.resume(dir.resolve("cluster"));
        Client client = cluster.connect(0)) {
      String dated = "new@" + (System.currentTimeMillis() + 4_000);
      assertThat(insist(client, addOne(dated))).isEqualTo(COMMITTED);
      assertThat(insist(client, addOne("new"))).isEqualTo(COMMITTED);
      long undated = told.transfers().stream().filter(it -> !it.id().contains("@")).count() + 1;
      cluster.await("every undated id is counted", status -> status.permanentIds() == undated);
      Thread.sleep(cluster.retention().multipliedBy(3));

      for (Transfer transfer : told.transfers()) {
        assertThat(insist(client, transfer.command()))
            .as("the resend of %s", transfer)
            .startsWith(transfer.id().startsWith("early") ? "-EXPIRED" : transfer.reply());
      }
      String soon = Long.toString(System.currentTimeMillis() + 4_000);
      assertThat(insist(client, addOne("new", "UNTIL", soon))).isEqualTo(COMMITTED);
      assertThat(insist(client, addOne("new"))).isEqualTo(COMMITTED);
      assertThat(insist(client, addOne(dated, "UNTIL", soon))).startsWith("-EXPIRED");
      assertThat(insist(client, addOne(dated))).startsWith("-EXPIRED");
      assertThat(insist(client, List.of("GET", "sum"))).isEqualTo("2");
      assertThat(insist(client, List.of("SCAN", "0", "MATCH", "{none}*"))).doesNotStartWith("-");
      Integer[] nodes =
          cluster.status().nodes().stream().map(it -> it.id()).toArray(Integer[]::new);
      assertThat(cluster.marks("indexed the keys of an earlier release", nodes)).isPositive();
      auditBalances(client, told, transfer -> transfer.reply().equals(COMMITTED));
    }
  }

  private OldFolder unpack(String release, String scene) throws IOException {
    return OldFolder.unpack(Path.of("..", "old-folders", release, scene + ".zip.xz"), dir);
  }

  private List<String> idsAfter(String cursor) throws Exception {
    var ids = new ArrayList<String>();
    Process feed = FeedTest.spawn("feed", "--dir=" + dir.resolve("cluster"), "--after=" + cursor);
    for (String line : FeedTest.linesOf(feed)) {
      ids.add(new ObjectMapper().readTree(line).get("id").asText());
    }
    return ids;
  }

  private static List<String> addOne(String... idAndDeadline) {
    return Stream.of(List.of("TXN"), List.of(idAndDeadline), List.of("ADD", "sum", "1"))
        .flatMap(List::stream)
        .toList();
  }

  /** The restarts read what this build has written on top of the old rows. */
  private void upgrade(String release, String scene) throws Exception {
    OldFolder told = unpack(release, scene);
    try (var cluster = TestCluster.resume(dir.resolve("cluster"))) {
      awaitSettled(cluster, told);
      Map<String, String> outcomes;
      try (Client client = cluster.connect(0)) {
        outcomes = audit(client, told);
        for (Transfer transfer : told.transfers()) {
          resend(client, transfer, outcomes);
        }
        assertThat(audit(client, told)).isEqualTo(outcomes);
      }

      assertThat(cluster.status().version().cluster()).isEqualTo(3);
      assertThat(auditAfterAPowerCut(cluster, told)).isEqualTo(outcomes);
    }
  }

  private static Map<String, String> auditAfterAPowerCut(TestCluster cluster, OldFolder told)
      throws Exception {
    cluster.killAll();
    cluster.run("up").succeeds();
    awaitSettled(cluster, told);
    auditUsers(cluster, told);
    try (Client client = cluster.connect(0)) {
      return audit(client, told);
    }
  }

  private static void auditUsers(TestCluster cluster, OldFolder told) throws Exception {
    for (var user :
        Objects.requireNonNullElse(told.users(), Map.<String, Boolean>of()).entrySet()) {
      try (Client client = cluster.connect(0)) {
        assertThat(insist(client, List.of("AUTH", user.getKey(), user.getKey() + "-password")))
            .as("the login of %s", user.getKey())
            .startsWith(user.getValue() ? "OK" : "-WRONGPASS");
      }
    }
  }

  private static void awaitSettled(TestCluster cluster, OldFolder told) {
    cluster.await(
        "nothing is in doubt, and the shards are at " + told.placement(),
        status ->
            status.allHealthy()
                && status.inDoubt() == 0
                && placementIn(status).equals(told.placement()));
  }

  private static Map<Integer, List<Integer>> placementIn(Status status) {
    return status.shards().stream()
        .collect(
            Collectors.toMap(Status.Shard::id, it -> it.replicas().stream().sorted().toList()));
  }

  /** A transfer that has no outcome gets one now, unless its deadline has passed. */
  private static void resend(Client client, Transfer transfer, Map<String, String> outcomes)
      throws Exception {
    String reply = insist(client, transfer.command());
    if (!outcomes.get(transfer.id()).equals(UNKNOWN)) {
      assertThat(reply).as("the resend of %s", transfer).isEqualTo(outcomes.get(transfer.id()));
    } else if (transfer.until() != null) {
      assertThat(reply).as("the resend of %s", transfer).startsWith("-EXPIRED");
    } else {
      assertThat(reply).as("the resend of %s", transfer).matches("COMMITTED|DECLINED 0");
      outcomes.put(transfer.id(), reply);
    }
  }

  /** Demands all that was acknowledged, and no half of a transfer. Returns each id's status. */
  private static Map<String, String> audit(Client client, OldFolder told) throws Exception {
    var outcomes = new HashMap<String, String>();
    long keys = told.accounts() + told.values().values().stream().filter(Objects::nonNull).count();
    for (Transfer transfer : told.transfers()) {
      String outcome = insist(client, List.of("TXN.STATUS", transfer.id()));
      outcomes.put(transfer.id(), outcome);
      if (transfer.hadOutcome()) {
        assertThat(outcome).as("the status of %s", transfer).isEqualTo(transfer.reply());
      }
      boolean committed = outcome.equals(COMMITTED);
      assertThat(insist(client, List.of("GET", "journal:" + transfer.id())))
          .as("the journal entry of %s, which is %s", transfer, outcome)
          .isEqualTo(committed ? Long.toString(transfer.amount()) : null);
      keys += committed ? 1 : 0;
    }
    auditBalances(client, told, transfer -> outcomes.get(transfer.id()).equals(COMMITTED));
    for (var written : told.values().entrySet()) {
      assertThat(insist(client, List.of("GET", written.getKey())))
          .as(written.getKey())
          .isEqualTo(written.getValue());
    }
    assertThat(insist(client, List.of("DBSIZE"))).isEqualTo(Long.toString(keys));
    return outcomes;
  }

  private static void auditBalances(Client client, OldFolder told, Predicate<Transfer> committed)
      throws Exception {
    var balances = new long[told.accounts()];
    Arrays.fill(balances, told.opening());
    for (Transfer transfer : told.transfers().stream().filter(committed).toList()) {
      balances[transfer.payer()] -= transfer.amount();
      balances[transfer.payee()] += transfer.amount();
    }
    for (int account = 0; account < balances.length; account++) {
      assertThat(insist(client, List.of("GET", "account:" + account)))
          .as("account %d", account)
          .isEqualTo(Long.toString(balances[account]));
    }
  }

  /** The first definite reply as text, with a dash before an error. Null stands for a null. */
  private static String insist(Client client, List<String> command)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(TestCluster.PATIENCE);
    Reply reply = client.call(command);
    while (reply.asksAgain() && Instant.now().isBefore(deadline)) {
      Thread.sleep(50);
      reply = client.call(command);
    }
    return switch (reply) {
      case Reply.Status(String text) -> text;
      case Reply.Bulk(String text) -> text;
      case Reply.Failure(String text) -> "-" + text;
      case Reply.Numeral(long number) -> Long.toString(number);
      case Reply.Nil _ -> null;
      case Reply.Sequence _ -> reply.toString();
    };
  }
}
