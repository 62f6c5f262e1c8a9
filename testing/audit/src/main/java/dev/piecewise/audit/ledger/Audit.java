package dev.piecewise.audit.ledger;

import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Compares what a quiet cluster holds with what its clients were told. */
final class Audit {
  private static final int BLOCK = 1 << 18;

  private final Sweep sweep;
  private final TransferGenerator transferGenerator;
  private final Outcomes outcomes;
  private final SideCredits sideCredits;
  private final Findings findings;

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

  Verdict run(long[] opening) throws IOException, InterruptedException {
    long settled = settle();
    BitSet committed = outcomes.committed();
    long[] expected = opening.clone();
    var touched = new BitSet();
    int offered = Math.toIntExact(outcomes.offered());
    for (int first = 0; first < offered; first += BLOCK) {
      // Drawing the transfers again is the slow part.
      List<Transfer> block =
          IntStream.range(first, Math.min(offered, first + BLOCK))
              .parallel()
              .mapToObj(transferGenerator::transfer)
              .toList();
      int number = first;
      for (Transfer transfer : block) {
        touched.set(transfer.from());
        touched.set(transfer.to());
        if (committed.get(number++)) {
          expected[transfer.from()] -= transfer.amount();
          expected[transfer.to()] += transfer.amount();
        }
      }
    }
    sideCredits.audit(sweep, expected, touched);
    long money = checkBalances(touched, expected);
    checkJournal(committed);
    return new Verdict(
        outcomes.offered(),
        committed.cardinality(),
        settled,
        touched.cardinality(),
        money,
        touched.stream().mapToLong(account -> opening[account]).sum(),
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
                number, retryingClient.call(transferGenerator.transfer(number).command()));
          }
        });
    return unanswered.cardinality();
  }

  private long checkBalances(BitSet accounts, long[] expected)
      throws IOException, InterruptedException {
    var money = new LongAdder();
    sweep.read(
        accounts,
        TransferGenerator::key,
        (account, found) -> {
          long due = expected[account];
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
