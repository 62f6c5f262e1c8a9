package dev.piecewise.audit.ledger;

import java.util.List;

/** A payment from one account to another, with the id that makes it safe to send again. */
record Transfer(String id, int from, int to, int amount) {
  private static final int ENTRY_BYTES = 64;

  static String journalKey(String id) {
    return "j:{" + id + "}";
  }

  String journalEntry() {
    String entry =
        TransferGenerator.key(from) + " pays " + TransferGenerator.key(to) + " " + amount + " ";
    return entry + ".".repeat(ENTRY_BYTES - entry.length());
  }

  List<String> command() {
    return List.of(
        "TXN",
        id,
        "ADDMIN",
        TransferGenerator.key(from),
        Integer.toString(-amount),
        "0",
        "ADD",
        TransferGenerator.key(to),
        Integer.toString(amount),
        "SET",
        journalKey(id),
        journalEntry());
  }
}
