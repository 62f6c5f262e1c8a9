package dev.piecewise.audit.ledger;

import dev.piecewise.store.client.Reply;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;

/** Compares what a quiet cluster holds with what its clients were told. */
final class Audit {
  /** So many accounts are drawn, of which those that no transfer touched are checked too. */
  private static final int SAMPLE = 50_000;

  private final Sweep sweep;
  private final TransferGenerator transferGenerator;
  private final Outcomes outcomes;
  private final SideCredits sideCredits;
  private final Findings findings;
  private long settled;

  Audit(
      Sweep sweep,
      TransferGenerator transferGenerator,
      Outcomes outcomes,
      SideCredits sideCredits,
      Findings findings) {
    this.sideCredits = sideCredits;
    this.sweep = sweep;
    this.transferGenerator = transferGenerator;
    this.outcomes = outcomes;
    this.findings = findings;
  }

  /** Finds out what became of everything that this generator offered. */
  TransferRecord conclude() throws IOException, InterruptedException {
    settled = settle();
    return TransferRecord.of(
        transferGenerator.plan(),
        outcomes.offered(),
        outcomes.committed(),
        sideCredits.audit(sweep));
  }

  /**
   * Checks this generator's transfers, and its share of the accounts.
   *
   * @param records what each generator has concluded
   * @param openingOf gives the opening balances of accounts
   */
  Verdict check(List<TransferRecord> records, UnaryOperator<long[]> openingOf)
      throws IOException, InterruptedException {
    var changes = new Long2LongOpenHashMap();
    TransferRecord.Changes share =
        (account, amount) -> {
          if (account % records.size() == transferGenerator.plan().generator()) {
            changes.addTo(account, amount);
          }
        };
    records.forEach(record -> record.replay(share));
    int touched = changes.size();
    new SplittableRandom()
        .longs(SAMPLE, 0, transferGenerator.accounts())
        .forEach(account -> share.add(account, 0));

    long[] accounts = changes.keySet().toLongArray();
    long[] opening = openingOf.apply(accounts);
    long[] expected = new long[accounts.length];
    Arrays.setAll(expected, index -> opening[index] + changes.get(accounts[index]));
    long money = checkBalances(accounts, expected);
    BitSet committed = outcomes.committed();
    checkJournal(committed);
    return new Verdict(
        outcomes.offered(),
        committed.cardinality(),
        settled,
        touched,
        accounts.length - touched,
        money,
        Arrays.stream(opening).sum(),
        findings.count(),
        findings.examples());
  }

  /**
   * Sends again each transfer whose outcome nobody heard. Asking for its status would not do: a
   * copy might still be on its way. One that was answered is never sent again, since that would
   * repair the very loss that the audit is looking for. Nor is one that has a journal entry: it has
   * committed, though its id may have been forgotten since. Any other that has expired never ran.
   */
  private long settle() throws IOException, InterruptedException {
    BitSet unanswered = outcomes.unanswered();
    sweep.read(
        unanswered,
        number -> Transfer.journalKey(transferGenerator.name(number)),
        (number, entry) -> {
          if (!(entry instanceof Reply.Nil)) {
            outcomes.record(number, Outcomes.COMMITTED);
          }
        });
    sweep.visit(
        outcomes.unanswered(),
        transferGenerator::name,
        (numbers, retryingClient) -> {
          for (int number : numbers) {
            outcomes.record(
                number,
                retryingClient.call(
                    transferGenerator.commandOf(transferGenerator.transfer(number))));
          }
        });
    return unanswered.cardinality();
  }

  private long checkBalances(long[] accounts, long[] expected)
      throws IOException, InterruptedException {
    var money = new LongAdder();
    sweep.read(
        Sweep.upTo(accounts.length),
        index -> TransferGenerator.key(accounts[index]),
        (index, found) -> {
          long account = accounts[index];
          long due = expected[index];
          if (!found.equals(new Reply.Bulk(Long.toString(due)))) {
            findings.add(
                TransferGenerator.key(account) + " should hold " + due + " but holds " + found);
          } else if (due < 0) {
            findings.add(TransferGenerator.key(account) + " is overdrawn: " + due);
          }
          Ledger.balanceIn(found).ifPresent(money::add);
        });
    return money.sum();
  }

  private void checkJournal(BitSet committed) throws IOException, InterruptedException {
    sweep.read(
        Sweep.upTo(outcomes.offered()),
        number -> Transfer.journalKey(transferGenerator.name(number)),
        (number, found) -> {
          Reply due =
              committed.get(number)
                  ? new Reply.Bulk(transferGenerator.transfer(number).journalEntry())
                  : new Reply.Nil();
          if (!found.equals(due)) {
            findings.add(
                "transfer %s %s, but its journal entry is %s"
                    .formatted(
                        transferGenerator.name(number),
                        committed.get(number) ? "committed" : "did not commit",
                        found));
          }
        });
  }
}
