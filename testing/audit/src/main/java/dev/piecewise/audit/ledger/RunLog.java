package dev.piecewise.audit.ledger;

import dev.piecewise.audit.ledger.TransferGenerator.Plan;
import dev.piecewise.audit.operator.Json;
import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.LedgerAccounts;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * The runs that a cluster's founding accounts have had, from which any balance can be worked out.
 * Reading the balances instead would take hours for billions, and warm the caches. The log is kept
 * in the cluster, under keys that begin with {@code bench:}, so any machine can make the next run.
 */
final class RunLog {
  private static final int CHUNK_CHARACTERS = 64 << 10;

  /** A run that was cut short is taken to end where so many transfers in a row have no entry. */
  private static final int LONGEST_GAP = 1 << 18;

  private final Cluster cluster;
  private final Deadlines deadlines;
  private final Generators generators;
  private final List<TransferRecord> earlier = new ArrayList<>();
  private int number;

  /** Reads the earlier runs. All generators make the same calls, and generator 0 writes. */
  RunLog(Cluster cluster, Deadlines deadlines, Generators generators)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.deadlines = deadlines;
    this.generators = generators;
    for (; ; number++) {
      Optional<Plan[]> plans = read("plans", Plan[].class);
      if (plans.isEmpty()) {
        return;
      }
      Optional<TransferRecord[]> records = read("records", TransferRecord[].class);
      earlier.addAll(records.isPresent() ? List.of(records.get()) : recoverAll(plans.get()));
    }
  }

  /** Nothing is written before every generator has seen that the run was cut short. */
  private List<TransferRecord> recoverAll(Plan[] plans) throws IOException, InterruptedException {
    var own = new ArrayList<TransferRecord>();
    for (int index = generators.index(); index < plans.length; index += generators.count()) {
      own.add(recover(plans[index]));
    }
    List<TransferRecord> all =
        generators.gather(own.toArray(TransferRecord[]::new), TransferRecord[].class).stream()
            .flatMap(Arrays::stream)
            .toList();
    end(all);
    return all;
  }

  /** What these accounts held when this run began. */
  long[] balancesOf(long[] accounts) {
    var balances = new Long2LongOpenHashMap(accounts.length);
    Arrays.stream(accounts).forEach(it -> balances.put(it, LedgerAccounts.foundingBalance(it)));
    for (TransferRecord record : earlier) {
      record.replay(
          (account, amount) -> {
            if (balances.containsKey(account)) {
              balances.addTo(account, amount);
            }
          });
    }
    return Arrays.stream(accounts).map(balances::get).toArray();
  }

  /** Nothing is written before every generator has read the earlier runs. */
  void begin(Plan own) throws IOException {
    write("plans", generators.gather(own, Plan.class));
  }

  void end(List<TransferRecord> records) throws IOException {
    write("records", records);
  }

  /** Only the journal entries tell what a run that was cut short has committed. */
  private TransferRecord recover(Plan plan) throws IOException, InterruptedException {
    var generator = new TransferGenerator(plan);
    var committed = new BitSet();
    for (int first = 0; committed.length() > first - LONGEST_GAP; first += LONGEST_GAP) {
      var block = new BitSet();
      block.set(first, first + LONGEST_GAP);
      new Sweep(cluster)
          .read(
              block,
              transfer -> Transfer.journalKey(generator.name(transfer)),
              (transfer, entry) -> {
                synchronized (committed) {
                  committed.set(transfer, !(entry instanceof Reply.Nil));
                }
              });
    }
    return TransferRecord.of(plan, committed.length(), committed, Map.of());
  }

  /** The count of chunks goes last, so a document is there whole or not at all. */
  private void write(String document, Object value) throws IOException {
    if (generators.index() > 0) {
      return;
    }
    String text = Json.write(value);
    try (var client = new RetryingClient(cluster, 0, Sweep.PATIENCE)) {
      int chunks = 0;
      for (int at = 0; at < text.length(); at += CHUNK_CHARACTERS) {
        String chunk = text.substring(at, Math.min(text.length(), at + CHUNK_CHARACTERS));
        set(client, keyOf(document) + ":" + chunks++, chunk);
      }
      set(client, keyOf(document), Integer.toString(chunks));
    }
  }

  private void set(RetryingClient client, String key, String value) throws IOException {
    String id = "{%s}%s@%d".formatted(key, UUID.randomUUID(), deadlines.fresh());
    Reply reply = client.call(List.of("TXN", id, "SET", key, value));
    if (!reply.equals(Outcomes.COMMITTED)) {
      throw new IOException("writing " + key + " was answered " + reply);
    }
  }

  private <T> Optional<T> read(String document, Class<T> type) throws IOException {
    try (var client = new RetryingClient(cluster, 0, Sweep.PATIENCE)) {
      Reply count = client.call(List.of("GET", keyOf(document)));
      if (count instanceof Reply.Nil) {
        return Optional.empty();
      }
      long chunks = Ledger.balanceIn(count).orElseThrow(() -> unreadable(document, count));
      var text = new StringBuilder();
      for (long chunk = 0; chunk < chunks; chunk++) {
        Reply reply = client.call(List.of("GET", keyOf(document) + ":" + chunk));
        if (!(reply instanceof Reply.Bulk(String part))) {
          throw unreadable(document, reply);
        }
        text.append(part);
      }
      return Optional.of(Json.read(text.toString(), type));
    }
  }

  private IOException unreadable(String document, Reply reply) {
    return new IOException("reading %s was answered %.100s".formatted(keyOf(document), reply));
  }

  private String keyOf(String document) {
    return "bench:" + number + ":" + document;
  }
}
