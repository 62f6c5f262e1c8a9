package dev.piecewise.store.server.generation;

import dev.piecewise.store.contracts.placement.Witness;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renews a {@link NodeLease} once a second: by the witness, and failing that by the peers. */
public final class LeaseRenewer implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(LeaseRenewer.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** For the witness, and then again for the peers. A later answer still counts. */
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  /** A sleep does not end early when the machine has been suspended, so it is kept short. */
  private static final Duration NAP = Duration.ofMillis(100);

  /**
   * The other nodes.
   *
   * @param ids those that could survive a recovery
   * @param isOneOfThem whether this node could too
   * @param roundTrip completes once that peer has answered as one of this node's generation
   */
  public record Peers(
      List<Integer> ids, boolean isOneOfThem, IntFunction<CompletableFuture<Void>> roundTrip) {}

  private final NodeLease lease;
  private final WitnessPoller poller;
  private final Supplier<Optional<Peers>> knownPeers;
  private final LongSupplier uptimeMillis;
  private final Thread thread = Thread.ofPlatform().daemon().name("lease").unstarted(this::run);
  private volatile long triedAtMillis;
  private final AtomicInteger retriesWanted = new AtomicInteger();
  private volatile int retriesMade;
  private boolean hasTriedOnce;
  private String loggedObstacle = "";
  private CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);
  private String readingAt = Witness.NONE;

  /** Tries the witness before it returns, but no peer. */
  public LeaseRenewer(
      NodeLease lease,
      WitnessPoller poller,
      Supplier<Optional<Peers>> knownPeers,
      LongSupplier uptimeMillis) {
    this.lease = lease;
    this.poller = poller;
    this.knownPeers = knownPeers;
    this.uptimeMillis = uptimeMillis;
    long beganMillis = uptimeMillis.getAsLong();
    hasTriedOnce = askWitness();
    triedAtMillis = beganMillis - (hasTriedOnce ? 0 : NodeLease.VALIDITY.toMillis());
  }

  public void start() {
    thread.start();
  }

  /** If not, as after a pause, the node will know within a second whether it has a lease. */
  public boolean hasTriedLately() {
    return uptimeMillis.getAsLong() - triedAtMillis < NodeLease.VALIDITY.toMillis()
        && !isRetryDue();
  }

  /** The node has learned whom to ask, so its earlier tries say nothing. */
  public void retry() {
    retriesWanted.incrementAndGet();
  }

  private boolean isRetryDue() {
    return retriesMade < retriesWanted.get();
  }

  private void run() {
    try {
      while (true) {
        long nowMillis = lease.fence().tick();
        if (nowMillis - triedAtMillis >= PERIOD.toMillis() || isRetryDue()) {
          renew(nowMillis);
        }
        Thread.sleep(NAP);
      }
    } catch (InterruptedException _) {
      // It has been closed.
    }
  }

  private void renew(long beganMillis) {
    int retries = retriesWanted.get();
    if (!askWitness()) {
      long askedMillis = lease.fence().tick();
      knownPeers.get().ifPresent(peers -> askPeers(peers, askedMillis));
    }
    long sinceMillis = uptimeMillis.getAsLong() - triedAtMillis;
    boolean wasPaused = hasTriedOnce && sinceMillis >= NodeLease.VALIDITY.toMillis();
    hasTriedOnce = true;
    retriesMade = retries;
    triedAtMillis = beganMillis;
    if (wasPaused) {
      log.info("This node could not renew its lease for {} ms.", sinceMillis);
    }
    logChange();
  }

  private void logChange() {
    String obstacle = "";
    if (lease.fence().isReplaced()) {
      obstacle = "another process has started with its id";
    } else if (lease.isContradicted()) {
      obstacle = "a peer has seen another process start with its id";
    } else if (lease.awaitsProof()) {
      obstacle = "it was paused, and no witness shows that it was not replaced meanwhile";
    } else if (!lease.awaited().isEmpty()) {
      obstacle = "it reaches neither the witness nor nodes " + lease.awaited();
    }
    if (obstacle.equals(loggedObstacle)) {
      return;
    } else if (obstacle.isEmpty()) {
      log.info("This node has a lease again.");
    } else {
      log.warn("This node answers no client, since {}. See status.", obstacle);
    }
    loggedObstacle = obstacle;
  }

  /** Reads that queued up at a slow share would all be too old to count, so there is only one. */
  private boolean askWitness() {
    if (!reading.isDone() && poller.location().equals(readingAt)) {
      awaitAll(Stream.of(reading));
      if (!reading.isDone()) {
        return false;
      }
    }
    long beganMillis = uptimeMillis.getAsLong();
    readingAt = poller.location();
    reading = poller.read(!lease.isHeld()).thenRun(() -> lease.onWitnessRead(beganMillis));
    return awaitAll(Stream.of(reading));
  }

  private void askPeers(Peers peers, long beganMillis) {
    List<Integer> ids = peers.ids();
    var majority = peers.isOneOfThem() ? NodeLease.Quorum.HALF : NodeLease.Quorum.MOST;
    lease.onPeersAsked(
        ids, poller.location().equals(Witness.NONE) ? majority : NodeLease.Quorum.ALL, beganMillis);
    awaitAll(
        ids.stream()
            .map(
                id ->
                    peers
                        .roundTrip()
                        .apply(id)
                        .thenRun(() -> lease.onPeerAnswered(id, beganMillis))));
  }

  /** Whether all have succeeded in time. */
  private static boolean awaitAll(Stream<CompletableFuture<Void>> answers) {
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .handle((_, failure) -> failure == null)
        .join();
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
