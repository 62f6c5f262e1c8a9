package dev.piecewise.audit.ledger;

import dev.piecewise.store.client.Reply;
import java.util.BitSet;

/**
 * What clients were told about each transfer, in three bits. Shared by every lane and every load.
 */
final class Outcomes {
  static final Reply COMMITTED = new Reply.Status("COMMITTED");

  /** Only the debit, which is op 0, has a floor to fail. */
  private static final Reply DECLINED = new Reply.Status("DECLINED 0");

  private final TransferGenerator transferGenerator;
  private final Findings findings;
  private final BitSet committed = new BitSet();
  private final BitSet declined = new BitSet();

  Outcomes(TransferGenerator transferGenerator, Findings findings) {
    this.transferGenerator = transferGenerator;
    this.findings = findings;
  }

  long nextNumber() {
    return transferGenerator.deadlines().nextNumber();
  }

  /** Transfers are numbered from 0 up to this. */
  long offered() {
    return transferGenerator.deadlines().numbered();
  }

  /** Notes a final reply to a transfer, which must agree with any earlier one. */
  synchronized Answer record(long number, Reply reply) {
    if (isExpired(number, reply)) {
      // It may have committed and been forgotten, which only its journal entry shows.
      return Answer.NONE;
    }
    boolean commit = reply.equals(COMMITTED);
    if (!commit && !reply.equals(DECLINED)) {
      findings.add("transfer " + transferGenerator.name(number) + " was answered " + reply);
      return Answer.NONE;
    }
    int index = Math.toIntExact(number);
    if ((commit ? declined : committed).get(index)) {
      findings.add(
          "transfer " + transferGenerator.name(number) + " was both committed and declined");
    } else {
      (commit ? committed : declined).set(index);
    }
    return commit ? Answer.COMMITTED : Answer.DECLINED;
  }

  private boolean isExpired(long number, Reply reply) {
    return reply instanceof Reply.Failure(String text)
        && text.startsWith("EXPIRED")
        && transferGenerator.deadlines().of(number) < System.currentTimeMillis();
  }

  /** Every account exists, and none is ever below 0. */
  Answer judgeRead(Reply reply) {
    if (Ledger.balanceIn(reply).orElse(-1) >= 0) {
      return Answer.BALANCE;
    }
    findings.add("a read of a balance was answered " + reply);
    return Answer.NONE;
  }

  synchronized BitSet committed() {
    return (BitSet) committed.clone();
  }

  synchronized BitSet unanswered() {
    BitSet unanswered = Sweep.upTo(offered());
    unanswered.andNot(committed);
    unanswered.andNot(declined);
    return unanswered;
  }
}
