package dev.piecewise.audit.ledger;

import java.util.ArrayList;
import java.util.List;

/**
 * A payment from one account to another, with the dated id that makes it safe to send again.
 *
 * @param name the hash tag of the id and of the journal entry, so that the two live together
 */
public record Transfer(String name, long deadlineMillis, long from, long to, int amount) {
  private static final int ENTRY_BYTES = 64;

  static String journalKey(String name) {
    return "j:{" + name + "}";
  }

  String id() {
    return "{" + name + "}@" + deadlineMillis;
  }

  String journalEntry() {
    String entry =
        TransferGenerator.key(from) + " pays " + TransferGenerator.key(to) + " " + amount + " ";
    return entry + ".".repeat(ENTRY_BYTES - entry.length());
  }

  /** The same, with an entry in each account's history. */
  List<String> commandWithEntries() {
    var words = new ArrayList<>(command());
    String payer = TransferGenerator.key(from);
    String payee = TransferGenerator.key(to);
    words.addAll(List.of("XADD", "h:{" + payer + "}", payer, amount + " to " + payee));
    words.addAll(List.of("XADD", "h:{" + payee + "}", payee, amount + " from " + payer));
    return words;
  }

  public List<String> command() {
    return List.of(
        "TXN",
        id(),
        "ADDMIN",
        TransferGenerator.key(from),
        Integer.toString(-amount),
        "0",
        "ADD",
        TransferGenerator.key(to),
        Integer.toString(amount),
        "SET",
        journalKey(name),
        journalEntry());
  }
}
