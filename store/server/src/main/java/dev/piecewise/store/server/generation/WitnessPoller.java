package dev.piecewise.store.server.generation;

import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.server.witness.WitnessAccess;
import dev.piecewise.store.server.witness.WitnessFile;
import dev.piecewise.store.server.witness.WitnessFolder;
import dev.piecewise.store.server.witness.WitnessForwarding;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Reads the witness's generation once a second, so that a node which a recovery has given up stops
 * though it reaches no survivor. A node takes no request unless it has lately tried. The try may
 * fail, or time out: commits never depend on the witness.
 */
public final class WitnessPoller implements AutoCloseable {
  /** A try counts for this long from its beginning, and a recovery waits as long. */
  public static final Duration VALIDITY = Duration.ofSeconds(3);

  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  /** A sleep does not end early when the machine has been suspended, so it is kept short. */
  private static final Duration NAP = Duration.ofMillis(100);

  /** The latest file of a witness, and if it has been opened, the successor that it names. */
  private record Sighting(WitnessFile.Name name, boolean opened, Optional<String> successor) {}

  private final WitnessAccess access;
  private final WitnessForwarding forwarding;
  private final LongSupplier uptimeMillis;
  private final LongConsumer reader;
  private final Thread thread =
      Thread.ofPlatform().daemon().name("generation").unstarted(this::run);

  /** By location. */
  private final Map<String, Sighting> sightings = new ConcurrentHashMap<>();

  private volatile String location;
  private volatile long triedAtMillis;

  /**
   * Makes the first try before it returns.
   *
   * @param access one of its own, so that no try waits behind a write
   * @param reader is given each generation that is read
   */
  public WitnessPoller(
      WitnessAccess access,
      WitnessForwarding forwarding,
      String location,
      LongSupplier uptimeMillis,
      LongConsumer reader) {
    this.access = access;
    this.forwarding = forwarding;
    this.location = location;
    this.uptimeMillis = uptimeMillis;
    this.reader = reader;
    triedAtMillis = uptimeMillis.getAsLong() - VALIDITY.toMillis();
    try {
      poll();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  public void start() {
    thread.start();
  }

  public void moveTo(String witness) {
    location = witness;
  }

  public String location() {
    return location;
  }

  /** Whether the node may take a request now. If not, it soon may. */
  public boolean hasTriedLately() {
    return location.equals(Witness.NONE)
        || uptimeMillis.getAsLong() - triedAtMillis < VALIDITY.toMillis();
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(NAP);
        if (uptimeMillis.getAsLong() - triedAtMillis >= PERIOD.toMillis()) {
          poll();
        }
      }
    } catch (InterruptedException _) {
      // It has been closed.
    }
  }

  /** The time is read first, so a pause at any point makes the try look older, never younger. */
  private void poll() throws InterruptedException {
    long beganMillis = uptimeMillis.getAsLong();
    String witness = location;
    if (!witness.equals(Witness.NONE)) {
      // A read that comes too late for this try is still news.
      boolean wasAway = beganMillis - triedAtMillis >= VALIDITY.toMillis();
      Future<?> read = read(witness, wasAway, WitnessForwarding.MOST_HOPS);
      try {
        read.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      } catch (ExecutionException | TimeoutException _) {
        // The witness is out of reach, and the node serves on.
      }
    }
    triedAtMillis = beganMillis;
  }

  /** A node that has been away may know only a former witness. */
  private CompletableFuture<Void> read(String witness, boolean wasAway, int hops) {
    return access
        .submit(witness, folder -> sight(witness, folder, wasAway))
        .thenCompose(
            sighting ->
                sighting
                    .successor()
                    .filter(_ -> hops > 0)
                    .map(next -> read(next, wasAway, hops - 1))
                    .orElseGet(() -> CompletableFuture.completedFuture(null)));
  }

  /**
   * A listing is enough while a witness gets new records. One that has stopped may be a former one,
   * so its last is opened, once.
   */
  private Sighting sight(String witness, WitnessFolder folder, boolean wasAway) throws IOException {
    WitnessFile.Name name = folder.latestName();
    reader.accept(name.generation());
    Sighting before = sightings.get(witness);
    boolean isSame = before != null && before.name().equals(name);
    if (isSame && before.opened()) {
      return before;
    }
    boolean opens = isSame || wasAway || before == null;
    var now =
        new Sighting(
            name, opens, opens ? forwarding.successorOf(witness, folder) : Optional.empty());
    sightings.put(witness, now);
    return now;
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
