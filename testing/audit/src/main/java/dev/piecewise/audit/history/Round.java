package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.ClientBehaviour.command;
import static dev.piecewise.audit.history.ClientBehaviour.multi;

import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Keys, ids and connections that share nothing with those of any other round. No transaction spans
 * two rounds, so a run is strictly serializable just if each of its rounds is (Herlihy and Wing's
 * locality), and it can be checked a round at a time however long it was.
 *
 * <p>Each method asks again until {@code limit} has passed, and then throws.
 */
record Round(Names names, Recorder recorder, Duration limit) {
  private static final int BATCH = 200;
  private static final Duration REST = Duration.ofMillis(20);

  /** Opens the accounts. It may be repeated. */
  void open(int node) throws IOException, InterruptedException {
    var opening = new ArrayList<>(List.of("TXN", names.id(0), "SET", names.word(), "word,"));
    for (String account : names.accounts()) {
      opening.addAll(List.of("ADD", account, Integer.toString(BankClient.LARGEST_AMOUNT)));
    }
    insist(node, () -> List.of(opening));
  }

  /** Writes to every list and account, which cannot succeed if one was left locked. */
  void writeEverything(int node) throws IOException, InterruptedException {
    for (List<String> keys : batches(names.lists())) {
      insist(
          node,
          () -> multi(keys.stream().map(k -> List.of("APPEND", k, names.newElement())).toList()));
    }
    var touch = new ArrayList<>(List.of("TXN", names.newId()));
    names.accounts().forEach(account -> touch.addAll(List.of("ADDMIN", account, "0", "0")));
    insist(node, () -> List.of(touch));
  }

  /** Asks one node for the outcome of every id and the value of every key. */
  void readEverything(int node) throws IOException, InterruptedException {
    for (List<String> ids : batches(names.ids())) {
      insist(node, () -> ids.stream().map(id -> List.of("TXN.STATUS", id)).toList());
      insist(node, () -> List.of(command("MGET", ids.stream().map(Names::receipt).toList())));
    }
    for (List<String> keys : batches(names.lists())) {
      insist(node, () -> List.of(command("MGET", keys)));
    }
    for (List<String> keys : batches(names.slates())) {
      insist(node, () -> List.of(command("MGET", keys)));
    }
    insist(node, () -> List.of(command("MGET", names.accounts())));
  }

  private void insist(int node, Supplier<List<List<String>>> commands)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(limit);
    try (var connection = recorder.connect(node, limit)) {
      while (connection.pipeline(commands.get()).stream().anyMatch(Reply::asksAgain)) {
        if (Instant.now().isAfter(deadline)) {
          throw new IOException(
              "it still refuses %.200s".formatted(String.join(" ", commands.get().getLast())));
        }
        Thread.sleep(REST);
      }
    }
  }

  private static List<List<String>> batches(List<String> all) {
    return all.stream().gather(Gatherers.windowFixed(BATCH)).toList();
  }
}
