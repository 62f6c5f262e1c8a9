package dev.piecewise.audit.ledger;

import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.LedgerAccounts;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Accounts in a cluster, and a record of what clients were told about them. Open or adopt the
 * accounts, offer any number of loads, and audit whenever none is running.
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
  private final long[] opening;

  /**
   * The seed fixes the ranking of accounts, their opening balances and the transfers. The cluster's
   * retention time limits their deadlines.
   */
  public Ledger(Cluster cluster, int accounts, double zipfExponent, long seed, Duration retention) {
    this(cluster, accounts, Skew.steady(zipfExponent), seed, retention);
  }

  public Ledger(Cluster cluster, int accounts, Skew skew, long seed, Duration retention) {
    requireEnough(retention);
    this.cluster = cluster;
    this.transferGenerator = new TransferGenerator(cluster, accounts, skew, seed, retention);
    this.sweep = new Sweep(cluster);
    this.outcomes = new Outcomes(transferGenerator, findings);
    this.sideCredits = new SideCredits(transferGenerator, findings);
    this.arrivals = new SplittableRandom(~seed);
    this.opening = new long[accounts];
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
    sweep.visit(
        Sweep.upTo(transferGenerator.accounts()),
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
            opening[account] = transferGenerator.openingBalance(account);
            command.addAll(
                List.of("SET", TransferGenerator.key(account), Long.toString(opening[account])));
          }
          Reply reply = retryingClient.call(command);
          if (!reply.equals(new Reply.Status("COMMITTED"))) {
            throw new IOException("opening accounts was answered " + reply);
          }
        });
  }

  /** Takes what an earlier run left in the accounts as their opening balances. */
  public void adoptAccounts() throws IOException, InterruptedException {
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
   * Takes the accounts to be as a cluster is founded with them, if a sample says so. The audit
   * holds every touched account to that.
   */
  public void adoptFoundingBalances() throws IOException, InterruptedException {
    Arrays.parallelSetAll(opening, LedgerAccounts::foundingBalance);
    var sample = new BitSet();
    sample.set(opening.length - 1);
    arrivals.split().ints(SAMPLE, 0, opening.length).forEach(sample::set);
    var differs = new AtomicBoolean();
    sweep.read(
        sample,
        TransferGenerator::key,
        (account, found) ->
            differs.compareAndSet(false, balanceIn(found).orElse(-1) != opening[account]));
    if (differs.get()) {
      throw new IOException("the accounts are missing, or have been used since they were loaded");
    }
  }

  public Load offer(Traffic traffic) throws IOException {
    return offer(traffic, Load.Onlooker.NONE);
  }

  public Load offer(Traffic traffic, Load.Onlooker onlooker) throws IOException {
    return new Load(cluster, transferGenerator, traffic, outcomes, arrivals, onlooker);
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
    return new Audit(sweep, transferGenerator, outcomes, sideCredits, findings).run(opening);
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
