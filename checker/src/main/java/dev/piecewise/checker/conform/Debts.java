package dev.piecewise.checker.conform;

import dev.piecewise.checker.conform.Handling.Letter;
import dev.piecewise.machine.Ref;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the model has sent in steps that the real machines are still in the middle of. A handler may
 * do the work of several steps, but a step is never spread over two handlers, nor cut but by a
 * crash.
 */
final class Debts {
  /** {@code begun} once the real handler has sent something. */
  private record Debt(List<Letter> letters, boolean begun) {}

  private final Map<Ref<?>, Debt> byMachine = new HashMap<>();

  /** The model sent these in the step that took, or that is to explain, an entry. */
  void add(Entry entry, List<Letter> letters) {
    if (!letters.isEmpty()) {
      byMachine.put(entry.machine(), new Debt(List.copyOf(letters), false));
    }
  }

  /** The message that this entry's machine has to send next, or null if it is free. */
  Letter dueAt(Entry entry) {
    Debt debt = byMachine.isEmpty() ? null : byMachine.get(entry.machine());
    return debt == null ? null : debt.letters().getFirst();
  }

  /** Strikes off a message that is due, if the entry is the sending of it, in the same handler. */
  boolean pay(Entry entry) {
    Debt debt = byMachine.remove(entry.machine());
    List<Letter> letters = debt.letters();
    if (letters.size() > 1) {

      byMachine.put(
          entry.machine(), new Debt(List.copyOf(letters.subList(1, letters.size())), true));
    }
    boolean sameHandler = entry.kind() == Entry.Kind.SENT_TOO || (entry.isSend() && !debt.begun());
    return sameHandler && letters.getFirst().is(entry);
  }

  void forgive(Entry crash) {
    byMachine.remove(crash.machine());
  }
}
