package dev.piecewise.audit.faults;

import dev.piecewise.audit.operator.Processes;
import dev.piecewise.audit.operator.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Makes one node's disk forget or lie. The cluster must be whole beforehand. */
record Damage(Processes processes, Path attic) {
  /** A paused process first finishes the calls to the disk that it has begun. */
  private static final Duration TIME_TO_STOP = Duration.ofMillis(100);

  private interface Edit {
    String apply() throws IOException;
  }

  /** Gives a stopped node an older folder to come back with some day. */
  void backUp(int node) throws IOException {
    FileCorruptor.replace(backup(node), processes.data(node));
  }

  /** The same for nodes that run. They are paused, so the copies are what a crash would leave. */
  void backUpRunning(List<Integer> nodes) throws IOException, InterruptedException {
    processes.pause(nodes);
    try {
      Thread.sleep(TIME_TO_STOP);
      for (int node : nodes) {
        backUp(node);
      }
    } finally {
      processes.resume(nodes);
    }
  }

  /**
   * Gives a stopped node its older folder, as if that had been copied at a quiet time. A node that
   * was busy keeps its clients out for the first seconds, in which they might see stale data.
   */
  void restore(int node) throws IOException {
    Snapshot.putBack(backup(node), processes.data(node));
    Files.deleteIfExists(processes.data(node).resolve("was-busy"));
  }

  String inflict(Fault fault, Status status, FaultRandom faultRandom)
      throws IOException, InterruptedException {
    List<Integer> replicas = faultRandom.shuffled(faultRandom.any(status.shards()).replicas());
    boolean flips = fault.name().startsWith("FLIPPED");
    return flips && faultRandom.oneIn(2)
        ? whileRunning(fault, replicas.getFirst(), faultRandom)
        : atTheWorstMoment(fault, replicas, faultRandom);
  }

  /** It goes on serving from the damaged file. A start verifies every file, and so ends that. */
  private String whileRunning(Fault fault, int node, FaultRandom faultRandom)
      throws IOException, InterruptedException {
    Edit edit = prepare(fault, node, faultRandom);
    faultRandom.hold(200, 400);
    String what = edit.apply();
    faultRandom.hold(1_000, 3_000);
    processes.kill(List.of(node));
    processes.start(node);
    return "node %d, running: %s".formatted(node, what);
  }

  /**
   * One replica has missed the latest writes, and of the two that have them one is silent while the
   * other forgets. If the forgetful one then counted, they would be lost.
   */
  private String atTheWorstMoment(Fault fault, List<Integer> replicas, FaultRandom faultRandom)
      throws IOException, InterruptedException {
    int forgetful = replicas.get(0);
    List<Integer> witness = replicas.subList(1, 2);
    List<Integer> laggard = replicas.subList(2, 3);
    Edit edit = prepare(fault, forgetful, faultRandom);
    processes.pause(laggard);
    faultRandom.hold(1_500, 2_500);
    processes.pause(witness);
    processes.kill(List.of(forgetful));
    try {
      return "node %d, as %s lags and %s pauses: %s"
          .formatted(forgetful, laggard, witness, edit.apply());
    } finally {
      processes.start(forgetful);
      processes.resume(laggard);
      faultRandom.hold(1_500, 2_500);
      processes.resume(witness);
    }
  }

  private Edit prepare(Fault fault, int node, FaultRandom faultRandom) throws IOException {
    Path data = processes.data(node);
    return switch (fault) {
      case ERASED_FOLDER ->
          () -> {
            FileCorruptor.erase(data);
            return "all of it";
          };
      case OLDER_FOLDER ->
          () -> {
            Snapshot.putBack(backup(node), data);
            return "all since its backup";
          };
      case TORN_LOG, FLIPPED_LOG -> {
        var log = FileCorruptor.Glimpse.ofLog(data);
        yield () -> fault == Fault.TORN_LOG ? log.tear(faultRandom) : log.flip(faultRandom);
      }
      case FLIPPED_TABLE ->
          () -> FileCorruptor.flipAny(data.resolve("table"), ".*\\.sst", faultRandom);
      case FLIPPED_SNAPSHOT ->
          () -> FileCorruptor.flipAny(data.resolve("table"), "MANIFEST-.*|CURRENT", faultRandom);
      default -> throw new IllegalArgumentException(fault + " is no damage");
    };
  }

  private Path backup(int node) {
    return attic.resolve("backup-" + node);
  }
}
