package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.node.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Witnesses that are run as on separate machines, each by {@code witness run}. */
final class SeparateWitnesses implements AutoCloseable {
  private final Path dir;
  private final List<Address> addresses;
  private final Map<Integer, Process> running = new HashMap<>();
  private List<String> flags = List.of();
  private boolean hasStarted;

  /** Starts none yet. Their folders are {@code dir/witness-K}. */
  SeparateWitnesses(Path dir, List<Address> addresses) {
    this.dir = dir;
    this.addresses = addresses;
  }

  /** Not where a local cluster has its own, which nodes would trust to be at home. */
  static List<Address> freeAddresses(int count) {
    int port = Ports.freeFor(1);
    return IntStream.range(0, count)
        .mapToObj(k -> new Address("127.0.72." + (k + 1), port))
        .toList();
  }

  List<Address> addresses() {
    return addresses;
  }

  /** As {@code --witnesses} takes them. */
  String list() {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
  }

  /** For later starts. */
  void useFlags(String... others) {
    flags = List.of(others);
  }

  Path data(int witness) {
    return dir.resolve("witness-" + witness);
  }

  /** Of its latest start. */
  String log(int witness) throws IOException {
    return Files.readString(logFile(witness));
  }

  private Path logFile(int witness) {
    return dir.resolve("witness-" + witness + ".log");
  }

  /** Starts all, unless any has ever been started. So one that a test has killed stays dead. */
  SeparateWitnesses startOnce() {
    if (!hasStarted) {
      start(IntStream.range(0, addresses.size()).toArray());
    }
    return this;
  }

  /** Returns once they listen. */
  void start(int... witnesses) {
    hasStarted = true;
    try {
      Files.createDirectories(dir);
      for (int witness : witnesses) {
        assertThat(running.put(witness, spawn(witness))).isNull();
      }
      Instant deadline = Instant.now().plus(TestCluster.PATIENCE);
      for (int witness : witnesses) {
        while (!log(witness).contains("listens on")) {
          assertThat(running.get(witness).isAlive()).as(log(witness)).isTrue();
          assertThat(Instant.now()).as(log(witness)).isBefore(deadline);
          LockSupport.parkNanos(20_000_000);
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private Process spawn(int witness) throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(LocalJvm.optionsOf("witness"));
    command.addAll(List.of("-cp", LocalJvm.classPath()));
    command.addAll(List.of(NodeMain.class.getName(), "witness", "run", "--until-end-of-input"));
    command.addAll(List.of("--data=" + data(witness), "--listen=" + addresses.get(witness)));
    command.addAll(flags);
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.to(logFile(witness).toFile()))
        .start();
  }

  void kill(int witness) {
    running.remove(witness).destroyForcibly().onExit().join();
  }

  void pause(int witness) {
    TestCluster.signal("STOP", running.get(witness).pid());
  }

  void resume(int witness) {
    TestCluster.signal("CONT", running.get(witness).pid());
  }

  @Override
  public void close() {
    List.copyOf(running.keySet()).forEach(this::kill);
  }
}
