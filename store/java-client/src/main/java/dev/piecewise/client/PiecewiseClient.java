package dev.piecewise.client;

import static dev.piecewise.client.NodeConnection.isReply;

import dev.piecewise.client.NodeConnection.Keyword;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SslOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A client of a whole cluster. It finds the other nodes from any one, and sends a request again,
 * through any of them, until it has an answer. Its methods block. Share one among all threads,
 * which may be virtual: their requests are pipelined.
 */
public final class PiecewiseClient implements AutoCloseable {
  private static final long FIRST_PAUSE_MILLIS = 20;
  private static final long LONGEST_PAUSE_MILLIS = 1_000;

  /** An upgrade, or a change of the user's rights, can make a scan begin again. */
  private static final int MOST_SCANS = 20;

  private static final int LARGEST_PAGE = 1_000;
  private static final String[] TRANSIENT = {"TRYAGAIN", "REFUSED", "INDOUBT", "LOADING", "NOAUTH"};

  /** The errors of a TXN that every copy of it gets, or that are its outcome. */
  private static final String[] OF_EVERY_COPY = {"EXPIRED", "UNCERTAIN", "IDREUSED", "ERR"};

  /** The one ERR that depends on when a copy arrives. */
  private static final String TOO_EARLY = "ERR UNTIL or the id's date is further off";

  private final RedisClient lettuce = RedisClient.create();
  private final Duration patience;
  private final NodeConnections nodes;

  /** The settings of a client. */
  public static final class Builder {
    private final List<RedisURI> seeds;
    private SslOptions tls = SslOptions.create();
    private Duration patience = Duration.ofSeconds(30);

    private Builder(String... addresses) {
      if (addresses.length == 0) {
        throw new IllegalArgumentException("give the address of at least one node");
      }
      seeds = Stream.of(addresses).map(NodeConnections::parse).toList();
    }

    /** Logs in as a user of {@code ACL SETUSER}. */
    public Builder user(String name, String password) {
      seeds.forEach(seed -> seed.setAuthentication(name, password.toCharArray()));
      return this;
    }

    /** Uses TLS, as {@code rediss://} does, but with these authorities in place of the JVM's. */
    public Builder tls(SslOptions options) {
      seeds.forEach(seed -> seed.setSsl(true));
      tls = options;
      return this;
    }

    /** How long a request is sent again. The default is 30 seconds. */
    public Builder patience(Duration time) {
      patience = time;
      return this;
    }

    /**
     * Connects. From then on the client uses no node of any other cluster.
     *
     * @throws PiecewiseException if none of the addresses lets it in, or they are of different
     *     clusters
     */
    public PiecewiseClient connect() {
      var client = new PiecewiseClient(this);
      try {
        client.nodes.join();
        return client;
      } catch (ExecutionException | InterruptedException failure) {
        client.close();
        keepInterrupt(failure);
        throw new PiecewiseException("cannot connect: " + reasonOf(failure), failure);
      }
    }
  }

  /**
   * How a request has ended: with the strings of a reply, or else with an error.
   *
   * @param isFinal false if the client gave up sending it
   */
  private record Answer(List<String> strings, String error, boolean isFinal) {
    List<String> orThrow() {
      if (strings == null) {
        throw new PiecewiseException(error, null);
      }
      return strings;
    }
  }

  private PiecewiseClient(Builder settings) {
    patience = settings.patience;
    // Lettuce would send commands again by itself, and only to the same node.
    lettuce.setOptions(
        ClientOptions.builder().autoReconnect(false).sslOptions(settings.tls).build());
    nodes = new NodeConnections(lettuce, settings.seeds);
  }

  /** Connects with the default settings. See {@link #to}. */
  public static PiecewiseClient connect(String... addresses) {
    return to(addresses).connect();
  }

  /**
   * Takes some nodes' addresses, as {@code host:port} or {@code rediss://user:password@host:port}.
   */
  public static Builder to(String... addresses) {
    return new Builder(addresses);
  }

  /**
   * Runs a transaction, or tells how it ended before. It is always safe to call this again with the
   * same one. An interrupt ends it with {@link Outcome.Unknown}.
   *
   * @throws PiecewiseException if no copy of it, from any call or process, takes effect: it breaks
   *     a limit, or its id belongs to another transaction
   * @throws IllegalArgumentException if any of its text has half of a surrogate pair
   */
  public Outcome commit(Transaction transaction) {
    ClusterIdentity cluster = nodes.cluster();
    Optional<DatedId> dates = DatedId.parse(transaction.id());
    var words = new ArrayList<>(List.of(transaction.id()));
    transaction.ops().forEach(words::addAll);
    List<String> keys =
        transaction.ops().stream().flatMap(op -> op.stream().skip(1).limit(1)).toList();
    Answer answer =
        insist(new Request(Keyword.TXN, words, keys), error -> isReply(error, OF_EVERY_COPY));
    if (answer.strings() != null) {
      return outcomeOf(transaction, answer.strings());
    } else if (!answer.isFinal() || answer.error().startsWith(TOO_EARLY)) {
      return new Outcome.Unknown(answer.error());
    }
    return switch (codeOf(answer.error())) {
      case "EXPIRED" ->
          dates.filter(id -> id.isSurelyRetained(Instant.now(), cluster)).isPresent()
              ? new Outcome.Expired()
              : new Outcome.Uncertain();
      case "UNCERTAIN" -> new Outcome.Uncertain();
      default -> throw new PiecewiseException(answer.error(), null);
    };
  }

  /** Reads up to 1,000 keys, all at one moment. */
  public List<Optional<String>> get(List<String> keys) {
    return keys.isEmpty() ? List.of() : valuesOf(read(new Request(Keyword.MGET, keys, keys)));
  }

  /** Reads one key. */
  public Optional<String> get(String key) {
    return get(List.of(key)).getFirst();
  }

  /** The entries that {@link Transaction#addEntry} has added to a stream. */
  public History history(String stream) {
    return new History(stream, this::read);
  }

  /** The first keys that begin with a prefix, in order. It must hold a whole {@code {hash tag}}. */
  public List<String> keys(String prefix, int limit) {
    if (!prefix.matches("(?s)[^{]*\\{[^}]+}.*") || limit < 1) {
      throw new IllegalArgumentException("give a prefix with a hash tag, and a positive limit");
    }
    String pattern = prefix.replaceAll("[*?\\[\\\\]", "\\\\$0") + "*";
    for (int scans = 1; ; scans++) {
      try {
        return scan(pattern, limit);
      } catch (PiecewiseException failure) {
        boolean isRefused = String.valueOf(failure.getMessage()).startsWith("ERR invalid cursor");
        if (scans == MOST_SCANS || !isRefused) {
          throw failure;
        }
      }
    }
  }

  private List<String> scan(String pattern, int limit) {
    var keys = new FirstKeys(limit);
    // During an upgrade, one node may refuse another's cursor.
    var affinity = new NodeConnections.Affinity();
    String cursor = "0";
    do {
      // Further pages are most likely of a scan of every key, which small ones would make slow.
      int count = cursor.equals("0") ? keys.wanted() : LARGEST_PAGE;
      List<String> scan = List.of(cursor, "MATCH", pattern, "COUNT", Integer.toString(count));
      List<String> page = read(new Request(Keyword.SCAN, scan, List.of(), affinity));
      cursor = page.getFirst();
      page.subList(1, page.size()).forEach(keys::add);
    } while (!cursor.equals("0") && keys.wanted() > 0);
    return keys.toList();
  }

  @Override
  public void close() {
    nodes.close();
  }

  private List<String> read(Request request) {
    return insist(request, error -> !isReply(error, TRANSIENT)).orThrow();
  }

  /** Each pause is random, up to a bound that doubles. */
  private Answer insist(Request request, Predicate<RedisCommandExecutionException> isFinal) {
    if (nodes.isClosed()) {
      throw new IllegalStateException("the client is closed");
    }
    long beganNanos = System.nanoTime();
    try {
      for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
        try {
          return new Answer(nodes.call(request), null, true);
        } catch (ExecutionException failure) {
          if (failure.getCause() instanceof RedisCommandExecutionException reply
              && isFinal.test(reply)) {
            return new Answer(null, reasonOf(failure), true);
          } else if (nodes.isClosed()
              || Duration.ofNanos(System.nanoTime() - beganNanos).compareTo(patience) >= 0) {
            return new Answer(null, reasonOf(failure), false);
          }
        }
        Thread.sleep(ThreadLocalRandom.current().nextLong(pause / 2, pause));
      }
    } catch (InterruptedException interrupt) {
      keepInterrupt(interrupt);
      return new Answer(null, "interrupted", false);
    }
  }

  private static Outcome outcomeOf(Transaction transaction, List<String> reply) {
    if (reply.getFirst().equals("COMMITTED")) {
      return new Outcome.Committed(valuesOf(reply.subList(1, reply.size())));
    }
    int index = Integer.parseInt(reply.getFirst().substring("DECLINED ".length()));
    return new Outcome.Declined(index, index < 0 ? List.of() : transaction.ops().get(index));
  }

  private static List<Optional<String>> valuesOf(List<String> strings) {
    return strings.stream().map(Optional::ofNullable).toList();
  }

  private static String codeOf(String error) {
    return error.split(" ", 2)[0];
  }

  private static String reasonOf(Throwable failure) {
    if (failure.getCause() != null) {
      return reasonOf(failure.getCause());
    }
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }

  private static void keepInterrupt(Exception failure) {
    if (failure instanceof InterruptedException) {
      Thread.currentThread().interrupt();
    }
  }
}
