package dev.piecewise.store.node;

import dev.piecewise.runtime.PeerMessageFailure;
import dev.piecewise.runtime.Quarantine;
import dev.piecewise.runtime.StartRefused;
import dev.piecewise.runtime.disk.DiskFault;
import dev.piecewise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node running through the faults of its disk. Each one ends the node's life, which to its
 * machines and its peers is a crash. The next life begins once the disk takes writes again, without
 * any disk that was found damaged. So does a message that a handler chokes on, or one peer could
 * stop every node for good. Any other failure is a bug, and halts the process.
 */
public final class NodeSupervisor {
  private static final Logger log = LoggerFactory.getLogger(NodeSupervisor.class);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(125);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(4);
  private static final Duration STOP_LIMIT = Duration.ofMinutes(2);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** The exit code of a start that is refused. */
  private static final int REFUSED = 2;

  private final Path folder;
  private final Function<Consumer<Throwable>, StoreNode> starter;
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private StoreNode node;

  /** Whether this life has told the operator of what was set aside. */
  private boolean announced;

  /** Doubles with each short life, so that a flapping disk does not keep disturbing the shards. */
  private Duration pause = FIRST_PAUSE;

  private NodeSupervisor(Path folder, Function<Consumer<Throwable>, StoreNode> starter) {
    this.folder = folder;
    this.starter = starter;
    node = starter.apply(failures::add);
  }

  /**
   * Begins the first life, and keeps the node for as long as the process lives.
   *
   * @param starter starts a node that reports its failure to the given handler
   * @throws StartRefused if the first life cannot begin
   */
  public static void keep(Path folder, Function<Consumer<Throwable>, StoreNode> starter) {
    Thread.ofPlatform().daemon().name("keeper").start(new NodeSupervisor(folder, starter)::run);
  }

  private void run() {
    try {
      while (mayPass(awaitFailure())) {
        stop();
        restart();
      }
    } catch (StartRefused refusal) {
      log.error(refusal.getMessage());
    } catch (InterruptedException | ExecutionException | TimeoutException | RuntimeException e) {
      log.error("This node cannot start again", e);
    } finally {
      halt(1);
    }
  }

  /** The log is written in the background, and closing it waits for that. */
  private static void halt(int exitCode) {
    System.err.close();
    Runtime.getRuntime().halt(exitCode);
  }

  private static boolean mayPass(Throwable failure) {
    return failure instanceof PeerMessageFailure
        || failure instanceof HistoryAbandoned
        || DiskFault.behind(failure).isPresent();
  }

  private Throwable awaitFailure() throws InterruptedException {
    for (int looks = 0; ; looks++) {
      Throwable failure = failures.poll(LOOK_EVERY.toMillis(), TimeUnit.MILLISECONDS);
      if (failure instanceof NodeRemoved) {
        // Success, so that a service manager which restarts failures leaves the node stopped.
        log.warn(failure.getMessage());
        node.stopGracefully();
        halt(0);
      } else if (failure instanceof StartRefused) {
        log.warn(failure.getMessage());
        node.stopGracefully();
        halt(REFUSED);
      } else if (failure instanceof HistoryAbandoned) {
        log.warn(failure.getMessage());
        return failure;
      } else if (failure != null) {
        return failure;
      }
      if (LOOK_EVERY.multipliedBy(looks).equals(LONGEST_PAUSE.multipliedBy(4))) {
        pause = FIRST_PAUSE;
      }
      tendFolder();
    }
  }

  private void tendFolder() {
    var quarantine = new Quarantine(folder);
    try {
      node.noteRestart();
      node.noteWork();
      node.noteGrowth();
      if (!announced && !quarantine.list().isEmpty() && node.hasRecovered()) {
        quarantine.announce();
        announced = true;
      }

    } catch (IOException _) {
      // The node will meet the same trouble, and the next look tries again.
    }
  }

  /** A thread that the disk never lets go of must not leave the process half alive for good. */
  private void stop() throws InterruptedException, ExecutionException, TimeoutException {
    CompletableFuture.runAsync(node::close, Thread.ofPlatform().daemon()::start)
        .get(STOP_LIMIT.toSeconds(), TimeUnit.SECONDS);
    node = null;
    announced = false;
  }

  private void restart() throws InterruptedException {
    for (int attempt = 0; node == null; attempt++) {
      Thread.sleep(pause);
      pause = pause.compareTo(LONGEST_PAUSE) < 0 ? pause.multipliedBy(2) : pause;
      failures.clear();
      try {
        DurableFiles.probe(folder);
        node = starter.apply(failures::add);
        log.info("This node serves again.");
      } catch (IOException | StartRefused trouble) {
        if (trouble instanceof StartRefused refusal && !refusal.mayPass()) {
          throw refusal;
        }
        if (attempt == 0) {
          log.warn("Waiting until the disk is well again: {}", trouble.getMessage());
        }
      }
    }
  }
}
