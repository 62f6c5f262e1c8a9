package example.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** A second set of books, kept from the feed alone. */
final class Books {
  private final ObjectMapper json = new ObjectMapper();
  private final Map<String, Long> sums = new HashMap<>();
  private long transactions;

  /** A real reader would store each line's cursor with what it derives, and go on with --after. */
  void follow(Cluster cluster, String lastId) throws IOException {
    Process feed = cluster.start("feed", "--follow");
    try (BufferedReader lines = feed.inputReader(UTF_8)) {
      for (String line; (line = lines.readLine()) != null; ) {
        JsonNode transaction = json.readTree(line);
        if (transaction.get("id").asText().equals(lastId)) {
          return;
        }
        post(transaction);
      }
      throw new IOException("the feed has ended");
    } finally {
      feed.destroy();
    }
  }

  long sum(String key) {
    return sums.getOrDefault(key, 0L);
  }

  long transactions() {
    return transactions;
  }

  private void post(JsonNode transaction) {
    long total = 0;
    for (JsonNode op : transaction.get("ops")) {
      String key = op.get(1).asText();
      // A hold's end is a DEL of the hold, and an ADD of what was left.
      long amount =
          switch (op.get(0).asText()) {
            case "ADD", "ADDMIN" -> op.get(2).asLong();
            case "DEL" -> -sum(key);
            default -> 0;
          };
      total += amount;
      if (sums.merge(key, amount, Long::sum) < 0 && !key.equals(Payments.key("balance", Payments.BANK))) {
        throw new IllegalStateException("an account is overdrawn by " + transaction);
      }
    }
    if (total != 0) {
      throw new IllegalStateException("money is made or lost by " + transaction);
    }
    transactions += transaction.get("id").isNull() ? 0 : 1;
  }
}
