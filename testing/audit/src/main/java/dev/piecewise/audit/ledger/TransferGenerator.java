package dev.piecewise.audit.ledger;

import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.LedgerAccounts;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Who pays whom. Each transfer is a function of the seed and its number, so the audit works it out
 * again and a run need remember only three bits of each.
 */
final class TransferGenerator {
  static final int HOTTEST = 10;

  private static final int MOST_AMOUNT = 100;
  private static final int RADIX = 36;

  private final Cluster cluster;
  private final int accounts;
  private final Skew skew;
  private final Zipf zipf;
  private final long transferSeed;
  private final long balanceSeed;
  private final long stride;
  private final long shift;
  private final int[] hottest;
  private final HottestShare hottestShare;
  private final Deadlines deadlines;

  /** Fresh even when the seed is not, since the cluster remembers the ids of earlier runs. */
  private final String run = padded(Long.toString(new SecureRandom().nextInt(1 << 25), RADIX), 5);

  TransferGenerator(Cluster cluster, int accounts, Skew skew, long seed, Duration retention) {
    deadlines = new Deadlines(retention);
    this.skew = skew;
    this.cluster = cluster;
    this.accounts = accounts;
    if (IntStream.range(0, accounts).allMatch(account -> onOneShard(0, account))) {
      throw new IllegalArgumentException("the ledger needs accounts on at least two shards");
    }
    var random = new SplittableRandom(seed);
    this.zipf = new Zipf(accounts, skew.zipf());
    this.transferSeed = random.nextLong();
    this.balanceSeed = random.nextLong();
    this.stride = coprimeTo(accounts, random);
    this.shift = random.nextInt(accounts);
    this.hottest = IntStream.range(0, Math.min(HOTTEST, accounts)).map(this::ranked).toArray();
    this.hottestShare = new HottestShare(cluster, accounts, hottest(), skew.zipf());
  }

  static String key(int account) {
    return new String(LedgerAccounts.key(account), StandardCharsets.US_ASCII);
  }

  String run() {
    return run;
  }

  int accounts() {
    return accounts;
  }

  long openingBalance(int account) {
    return LedgerAccounts.openingBalance(balanceSeed, account);
  }

  Deadlines deadlines() {
    return deadlines;
  }

  String name(long number) {
    return run + padded(Long.toString(number, RADIX), 7);
  }

  Transfer transfer(long number) {
    var random = new SplittableRandom(transferSeed + number);
    while (true) {
      // Both are drawn again: keeping the first would make hot accounts pay more than they get.
      int from = drawAccount(random, number);
      int to = drawAccount(random, number);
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

  /** Draws as things are at the time of the transfer with this number. */
  int drawAccount(RandomGenerator random, long number) {
    return skew.hottestShare()
        ? hottestShare.drawThere(random)
        : moved(ranked(zipf.draw(random)), number);
  }

  int hottest() {
    return hottest[0];
  }

  /** One bit, at the account's rank, if it is among the {@link #HOTTEST}; otherwise none. */
  int heat(int account, long number) {
    for (int rank = 0; rank < hottest.length; rank++) {
      if (moved(hottest[rank], number) == account) {
        return 1 << rank;
      }
    }
    return 0;
  }

  private int moved(int account, long number) {
    return number < skew.movesEvery()
        ? account
        : (int) ((account + number / skew.movesEvery()) % accounts);
  }

  /** A permutation, because the stride has no factor in common with the number of accounts. */
  private int ranked(int rank) {
    return (int) ((rank * stride + shift) % accounts);
  }

  private boolean onOneShard(int account, int other) {
    return cluster.shardOf(key(account)) == cluster.shardOf(key(other));
  }

  private static long coprimeTo(int number, RandomGenerator random) {
    while (true) {
      int candidate = random.nextInt(1, number);
      if (BigInteger.valueOf(candidate).gcd(BigInteger.valueOf(number)).equals(BigInteger.ONE)) {
        return candidate;
      }
    }
  }

  private static String padded(String digits, int length) {
    return "0".repeat(length - digits.length()) + digits;
  }
}
