package dev.piecewise.checker.conform;

import dev.piecewise.checker.conform.ModelStepContext.Letter;
import dev.piecewise.machine.Ref;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the model has sent in steps that the real machines are still in the middle of. A handler may
 * do the work of several steps, but a step is never spread over two handlers, nor cut but by a
 * crash.
 */
final class ExpectedSends {
  /** {@code begun} once the real handler has sent something. */
  private record Debt(List<Letter> letters, boolean begun) {}

  private final Map<Ref<?>, Debt> byMachine = new HashMap<>();

  /** The model sent these in the step that took, or that is to explain, an entry. */
  void add(RecordedStep recordedStep, List<Letter> letters) {
    if (!letters.isEmpty()) {
      byMachine.put(recordedStep.machine(), new Debt(List.copyOf(letters), false));
    }
  }

  /** The message that this entry's machine has to send next, or null if it is free. */
  Letter dueAt(RecordedStep recordedStep) {
    Debt debt = byMachine.isEmpty() ? null : byMachine.get(recordedStep.machine());
    return debt == null ? null : debt.letters().getFirst();
  }

  /** Strikes off a message that is due, if the entry is the sending of it, in the same handler. */
  boolean pay(RecordedStep recordedStep) {
    Debt debt = byMachine.remove(recordedStep.machine());
    List<Letter> letters = debt.letters();
    if (letters.size() > 1) {

      byMachine.put(
          recordedStep.machine(), new Debt(List.copyOf(letters.subList(1, letters.size())), true));
    }
    boolean sameHandler =
        recordedStep.kind() == RecordedStep.Kind.SENT_TOO
            || (recordedStep.isSend() && !debt.begun());
    return sameHandler && letters.getFirst().is(recordedStep);
  }

  void forgive(RecordedStep crash) {
    byMachine.remove(crash.machine());
  }
}
