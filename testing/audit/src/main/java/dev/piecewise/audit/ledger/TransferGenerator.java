package dev.piecewise.audit.ledger;

import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.LedgerAccounts;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Who pays whom. Each transfer is a function of the seed and its number, so the audit works it out
 * again and a run need remember only three bits of each.
 */
final class TransferGenerator {
  static final int HOTTEST = 10;

  private static final int MOST_AMOUNT = 100;
  private static final int RADIX = 36;

  /** Each generator draws from a range of seeds of its own, which is this long. */
  private static final long SEEDS_FOR_A_GENERATOR = 1L << 40;

  /** So many accounts have every slot among them. */
  private static final int ENOUGH_ACCOUNTS = 1_000_000;

  /**
   * All that one generator's transfers follow from.
   *
   * @param run begins their names. It is fresh even when the seed is not, since the cluster
   *     remembers the ids of earlier runs
   */
  record Plan(
      String run, long accounts, Skew skew, long seed, int generator, List<Integer> shardOfSlot) {
    static Plan fresh(Cluster cluster, long accounts, Skew skew, long seed, int generator) {
      String run = padded(Long.toString(new SecureRandom().nextInt(1 << 25), RADIX), 5);
      List<Integer> shards = IntStream.range(0, Cluster.SLOTS).mapToObj(cluster::shardOf).toList();
      return new Plan(run, accounts, skew, seed, generator, shards);
    }
  }

  private final Plan plan;
  private final Cluster cluster;
  private final long accounts;
  private final Skew skew;
  private final Zipf zipf;
  private final long transferSeed;
  private final long balanceSeed;
  private final long stride;
  private final long shift;
  private final long[] hottest;
  private final HottestShare hottestShare;
  private final Deadlines deadlines;

  TransferGenerator(Cluster cluster, long accounts, Skew skew, long seed, Duration retention) {
    this(Plan.fresh(cluster, accounts, skew, seed, 0), retention);
  }

  /** Draws the transfers of a plan again, though not their deadlines. */
  TransferGenerator(Plan plan) {
    this(plan, Duration.ZERO);
  }

  TransferGenerator(Plan plan, Duration retention) {
    this.plan = plan;
    deadlines = new Deadlines(retention);
    skew = plan.skew;
    cluster = new Cluster(List.of(), plan.shardOfSlot::get);
    accounts = plan.accounts;
    if (accounts > LedgerAccounts.MOST) {
      throw new IllegalArgumentException(
          "a ledger has " + LedgerAccounts.MOST + " accounts at most");
    }
    if (LongStream.range(0, Math.min(accounts, ENOUGH_ACCOUNTS))
        .allMatch(it -> onOneShard(0, it))) {
      throw new IllegalArgumentException("the ledger needs accounts on at least two shards");
    }
    var random = new SplittableRandom(plan.seed);
    this.zipf = new Zipf(accounts, skew.zipf());
    this.transferSeed = random.nextLong() + SEEDS_FOR_A_GENERATOR * plan.generator;
    this.balanceSeed = random.nextLong();
    this.stride = coprimeTo(accounts, random);
    this.shift = drawBetween(0, accounts, random);
    this.hottest = LongStream.range(0, Math.min(HOTTEST, accounts)).map(this::ranked).toArray();
    this.hottestShare = new HottestShare(cluster, accounts, hottest(), skew.zipf());
  }

  static String key(long account) {
    return new String(LedgerAccounts.key(account), StandardCharsets.US_ASCII);
  }

  String run() {
    return plan.run;
  }

  Plan plan() {
    return plan;
  }

  long accounts() {
    return accounts;
  }

  long openingBalance(long account) {
    return LedgerAccounts.openingBalance(balanceSeed, account);
  }

  Deadlines deadlines() {
    return deadlines;
  }

  String name(long number) {
    return plan.run + padded(Long.toString(number, RADIX), 7);
  }

  Transfer transfer(long number) {
    var random = new SplittableRandom(transferSeed + number);
    while (true) {
      // Both are drawn again: keeping the first would make hot accounts pay more than they get.
      long from = drawAccount(random, number);
      long to = drawAccount(random, number);
      if (skew.hottestShare()) {
        boolean pays = random.nextBoolean();
        from = pays ? from : hottestShare.drawElsewhere(random);
        to = pays ? hottestShare.drawElsewhere(random) : to;
      } else if (skew.oneInAll()) {
        boolean pays = random.nextBoolean();
        from = pays ? moved(hottest(), number) : from;
        to = pays ? to : moved(hottest(), number);
      }
      if (!onOneShard(from, to)) {
        return new Transfer(
            name(number), deadlines.of(number), from, to, 1 + random.nextInt(MOST_AMOUNT));
      }
    }
  }

  List<String> commandOf(Transfer transfer) {
    return skew.entries() ? transfer.commandWithEntries() : transfer.command();
  }

  /** Draws as things are at the time of the transfer with this number. */
  long drawAccount(RandomGenerator random, long number) {
    return skew.hottestShare()
        ? hottestShare.drawThere(random)
        : moved(ranked(zipf.drawLong(random)), number);
  }

  long hottest() {
    return hottest[0];
  }

  /** One bit, at the account's rank, if it is among the {@link #HOTTEST}; otherwise none. */
  int heat(long account, long number) {
    for (int rank = 0; rank < hottest.length; rank++) {
      if (moved(hottest[rank], number) == account) {
        return 1 << rank;
      }
    }
    return 0;
  }

  private long moved(long account, long number) {
    return number < skew.movesEvery() ? account : (account + number / skew.movesEvery()) % accounts;
  }

  /** A permutation, because the stride has no factor in common with the number of accounts. */
  private long ranked(long rank) {
    // In two halves, since the whole product may need 74 bits.
    long high = rank * (stride >> 20) % accounts;
    return ((high << 20) + rank * (stride & 0xfffff) + shift) % accounts;
  }

  /** Small ranges take 32 bits, so that a seed picks the same accounts in every release. */
  static long drawBetween(int origin, long bound, RandomGenerator random) {
    return bound <= Integer.MAX_VALUE
        ? random.nextInt(origin, (int) bound)
        : random.nextLong(origin, bound);
  }

  private boolean onOneShard(long account, long other) {
    return cluster.shardOf(key(account)) == cluster.shardOf(key(other));
  }

  private static long coprimeTo(long number, RandomGenerator random) {
    while (true) {
      long candidate = drawBetween(1, number, random);
      if (BigInteger.valueOf(candidate).gcd(BigInteger.valueOf(number)).equals(BigInteger.ONE)) {
        return candidate;
      }
    }
  }

  private static String padded(String digits, int length) {
    return "0".repeat(length - digits.length()) + digits;
  }
}
