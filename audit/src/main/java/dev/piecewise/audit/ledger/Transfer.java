package dev.piecewise.audit.ledger;

import java.util.List;

/** A payment from one account to another, with the id that makes it safe to send again. */
record Transfer(String id, int from, int to, int amount) {
  private static final int ENTRY_BYTES = 64;

  static String journalKey(String id) {
    return "j:{" + id + "}";
  }

  String journalEntry() {
    String entry = Script.key(from) + " pays " + Script.key(to) + " " + amount + " ";
    return entry + ".".repeat(ENTRY_BYTES - entry.length());
  }

  List<String> command() {
    return List.of(
        "TXN",
        id,
        "ADDMIN",
        Script.key(from),
        Integer.toString(-amount),
        "0",
        "ADD",
        Script.key(to),
        Integer.toString(amount),
        "SET",
        journalKey(id),
        journalEntry());
  }
}
