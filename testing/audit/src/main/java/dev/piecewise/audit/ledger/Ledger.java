package dev.piecewise.audit.ledger;

import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * Accounts in a cluster, and a record of what clients were told about them. Open or adopt the
 * accounts, offer any number of loads, and audit whenever none is running. Several {@link
 * Generators} each have a ledger, make the same calls on it, and get the figures and the verdict of
 * all.
 */
public final class Ledger {
  /** The benchmark's skew. */
  public static final double ZIPF = 0.99;

  /** For how long a load sends a transfer again. */
  static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final int SAMPLE = 10_000;

  private final Cluster cluster;
  private final TransferGenerator transferGenerator;
  private final Sweep sweep;
  private final Findings findings = new Findings();
  private final Outcomes outcomes;
  private final SideCredits sideCredits;
  private final SplittableRandom arrivals;
  private final Generators generators;
  private UnaryOperator<long[]> openingOf = accounts -> new long[accounts.length];

  /** Empty unless the accounts are those of the founding. */
  private Optional<RunLog> runLog = Optional.empty();

  /**
   * The seed fixes the ranking of accounts, their opening balances and the transfers. The cluster's
   * retention time limits their deadlines.
   */
  public Ledger(
      Cluster cluster, long accounts, double zipfExponent, long seed, Duration retention) {
    this(cluster, accounts, Skew.steady(zipfExponent), seed, retention, Generators.alone());
  }

  public Ledger(
      Cluster cluster,
      long accounts,
      Skew skew,
      long seed,
      Duration retention,
      Generators generators) {
    requireEnough(retention);
    this.cluster = cluster;
    var plan = TransferGenerator.Plan.fresh(cluster, accounts, skew, seed, generators.index());
    this.transferGenerator = new TransferGenerator(plan, retention);
    this.sweep = new Sweep(from(cluster.nodes().size() * generators.index() / generators.count()));
    this.outcomes = new Outcomes(transferGenerator, findings);
    this.sideCredits = new SideCredits(transferGenerator, findings);
    this.arrivals = new SplittableRandom(~seed + generators.index());
    this.generators = generators;
  }

  /** The cluster, for a client that begins with this node. */
  private Cluster from(int node) {
    var nodes = new ArrayList<>(cluster.nodes());
    Collections.rotate(nodes, -node);
    return new Cluster(nodes, cluster.dialler(), cluster::shardOf);
  }

  /** Throws {@link IllegalArgumentException} if no deadline could outlast the resends. */
  private static void requireEnough(Duration retention) {
    if (retention.compareTo(PATIENCE) < 0) {
      throw new IllegalArgumentException(
          "the ledger resends for %d s, but this cluster's retention time is %d s"
              .formatted(PATIENCE.toSeconds(), retention.toSeconds()));
    }
  }

  /** Stores every opening balance, in place of whatever the account held. */
  public void openAccounts() throws IOException, InterruptedException {
    openingOf =
        accounts -> Arrays.stream(accounts).map(transferGenerator::openingBalance).toArray();
    var share = new BitSet();
    for (long account = generators.index();
        account < transferGenerator.accounts();
        account += generators.count()) {
      share.set(Math.toIntExact(account));
    }
    sweep.visit(
        share,
        TransferGenerator::key,
        (accounts, retryingClient) -> {
          // TXN and not MSET: an MSET in doubt might land late, on top of the first transfers.
          String id =
              "{"
                  + TransferGenerator.key(accounts.getFirst())
                  + "}"
                  + transferGenerator.run()
                  + "@"
                  + transferGenerator.deadlines().fresh();
          var command = new ArrayList<>(List.of("TXN", id));
          for (int account : accounts) {
            String balance = Long.toString(transferGenerator.openingBalance(account));
            command.addAll(List.of("SET", TransferGenerator.key(account), balance));
          }
          Reply reply = retryingClient.call(command);
          if (!reply.equals(new Reply.Status("COMMITTED"))) {
            throw new IOException("opening accounts was answered " + reply);
          }
        });
  }

  /** Takes what an earlier run left in the accounts as their opening balances. */
  public void adoptAccounts() throws IOException, InterruptedException {
    long[] opening = new long[Math.toIntExact(transferGenerator.accounts())];
    openingOf = accounts -> Arrays.stream(accounts).map(it -> opening[(int) it]).toArray();
    sweep.read(
        Sweep.upTo(transferGenerator.accounts()),
        TransferGenerator::key,
        (account, found) -> opening[account] = balanceIn(found).orElse(-1));
    for (int account = 0; account < opening.length; account++) {
      if (opening[account] < 0) {
        throw new IOException(
            TransferGenerator.key(account) + " holds no balance from an earlier run");
      }
    }
  }

  /**
   * Takes the accounts to be as the founding and the runs since have left them, if a sample says
   * so. The audit holds every touched account to that.
   */
  public void adoptFoundingBalances() throws IOException, InterruptedException {
    var log = new RunLog(cluster, transferGenerator.deadlines(), generators);
    if (generators.index() == 0) {
      requireSampleAsIn(log);
    }
    log.begin(transferGenerator.plan());
    openingOf = log::balancesOf;
    runLog = Optional.of(log);
  }

  private void requireSampleAsIn(RunLog log) throws IOException, InterruptedException {
    long accounts = transferGenerator.accounts();
    long[] sample =
        LongStream.concat(LongStream.of(accounts - 1), arrivals.split().longs(SAMPLE, 0, accounts))
            .distinct()
            .toArray();
    long[] due = log.balancesOf(sample);
    var differs = new AtomicBoolean();
    sweep.read(
        Sweep.upTo(sample.length),
        index -> TransferGenerator.key(sample[index]),
        (index, found) -> differs.compareAndSet(false, balanceIn(found).orElse(-1) != due[index]));
    if (differs.get()) {
      throw new IOException(
          "the accounts are missing, or something other than bench --loaded has changed them");
    }
  }

  public Load offer(Traffic traffic) throws IOException {
    return offer(traffic, Load.Onlooker.NONE);
  }

  public Load offer(Traffic traffic, Load.Onlooker onlooker) throws IOException {
    generators.awaitAll();
    Cluster nodes = from(traffic.connections().dealtBefore(generators.index(), generators.count()));
    return new Load(
        nodes,
        transferGenerator,
        traffic.shareOf(generators),
        outcomes,
        arrivals,
        onlooker,
        generators);
  }

  /** Offers other kinds of work, at rates that go with the traffic's, and for as long. */
  public SideLoad offerBeside(Traffic traffic, Set<SideWorkload> sidelines) {
    var books = new SideClient.Books(transferGenerator, outcomes, sideCredits, findings);
    return new SideLoad(cluster, traffic, sidelines, books, arrivals.split());
  }

  /** The transfers that clients have heard to be committed so far. */
  public long acknowledged() {
    return outcomes.committed().cardinality();
  }

  /** The key of the account that is drawn most often. */
  public String hottestKey() {
    return TransferGenerator.key(transferGenerator.hottest());
  }

  /**
   * Checks that every touched balance is its opening value plus its committed transfers, that none
   * is below 0, and that exactly the committed transfers have journal entries.
   */
  public Verdict audit() throws IOException, InterruptedException {
    var audit = new Audit(sweep, transferGenerator, outcomes, sideCredits, findings);
    List<TransferRecord> records = generators.gather(audit.conclude(), TransferRecord.class);
    if (runLog.isPresent()) {
      runLog.get().end(records);
    }
    return generators.gather(audit.check(records, openingOf), Verdict.class).stream()
        .reduce(Verdict::plus)
        .orElseThrow();
  }

  static OptionalLong balanceIn(Reply reply) {
    try {
      return reply instanceof Reply.Bulk(String text)
          ? OptionalLong.of(Long.parseLong(text))
          : OptionalLong.empty();
    } catch (NumberFormatException _) {
      return OptionalLong.empty();
    }
  }
}
