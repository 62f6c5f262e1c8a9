package dev.piecewise.store.admin;

import dev.piecewise.store.identity.link.WitnessClient;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.TlsFiles;
import dev.piecewise.store.node.Witnesses;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The witness processes of a local cluster. Witness K is the one at {@link Ports#witness}, and any
 * other in the description is someone else's to run.
 *
 * <p>To start one never fills it. One that has lost its folder comes up empty and grants nothing.
 */
public record LocalWitnesses(
    ClusterFolder folder, ClusterConfig config, LocalCluster.Tenure tenure) {
  /** Enough for each of three to be replaced by another. */
  static final int MOST = 10;

  private static final String VERB = "witness";
  private static final Duration START_LIMIT = Duration.ofMinutes(1);
  private static final Duration POLL = Duration.ofMillis(20);

  /** The K of a name such as {@code witness-2}. Ends the verb if it is too high. */
  static Optional<Integer> numberIn(String name) {
    if (name.matches("witness-\\d\\d+")) {
      throw new Exit(
          Exit.BAD_INPUT, "a local cluster has witness-0 to witness-" + (MOST - 1) + ".");
    }
    return Optional.of(name)
        .filter(it -> it.matches("witness-\\d"))
        .map(it -> Integer.parseInt(it.substring("witness-".length())));
  }

  public Address address(int witness) {
    return Ports.witness(witness, firstPort());
  }

  public Address http(int witness) {
    return Ports.httpOfWitness(witness, firstPort());
  }

  private int firstPort() {
    return config.node(0).client().port();
  }

  /** Those in the description. */
  public List<Integer> ids() {
    return idsAt(config.witnesses());
  }

  List<Integer> idsAt(List<Address> addresses) {
    return IntStream.range(0, MOST).filter(id -> addresses.contains(address(id))).boxed().toList();
  }

  private LocalJvm jvm(int id) {
    return new LocalJvm(
        VERB, folder, folder.witnessData(id), folder.witnessLog(id), folder.witnessPidFile(id));
  }

  public Optional<ProcessHandle> process(int id) {
    return jvm(id).find();
  }

  /** Whether this is the process of any witness in that folder. */
  static boolean isOf(ClusterFolder folder, ProcessHandle process) {
    Path[] all = IntStream.range(0, MOST).mapToObj(folder::witnessData).toArray(Path[]::new);
    return LocalJvm.runs(process, VERB, all);
  }

  /** Ends those that run, are not paused, and give no answer under the folder's secret. */
  void killStrangers() throws InterruptedException {
    List<Integer> running =
        ids().stream()
            .filter(id -> process(id).filter(it -> !NodeProcess.isPaused(it)).isPresent())
            .toList();
    if (!running.isEmpty()) {
      try (WitnessClient client = client()) {
        List<String> asked = running.stream().map(id -> address(id).toString()).toList();
        var answers = client.inspect(asked, WitnessProcedures.SILENCE);
        kill(running.stream().filter(id -> !answers.containsKey(address(id).toString())).toList());
      }
    }
  }

  /** Starts those at these addresses that do not run, and returns once they listen. */
  void start(List<Address> addresses) throws IOException, InterruptedException {
    awaitListening(spawn(addresses));
  }

  /** One that runs is left as it is, even if it is paused. */
  Map<Integer, Process> spawn(List<Address> addresses) throws IOException {
    var spawned = new TreeMap<Integer, Process>();
    List<Integer> absent = idsAt(addresses).stream().filter(id -> process(id).isEmpty()).toList();
    for (int id : absent) {
      Ports.requireFreeAt(List.of(address(id), http(id)));
    }
    for (int id : absent) {
      var arguments =
          new ArrayList<>(List.of("run", "--listen=" + address(id), "--http=" + http(id)));
      TlsFiles tls = config.connectivity().tls();
      if (tls != null) {
        arguments.add("--tls-cert-file=" + tls.certFile());
        arguments.add("--tls-key-file=" + tls.keyFile());
        arguments.add("--tls-ca-cert-file=" + tls.caCertFile());
      }
      spawned.put(id, jvm(id).start(jvm(id).builder(List.of(), arguments, tenure)));
    }
    return spawned;
  }

  void awaitListening(Map<Integer, Process> spawned) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(START_LIMIT);
    for (var witness : spawned.entrySet()) {
      int id = witness.getKey();
      while (!listens(address(id))) {
        if (!witness.getValue().isAlive() || Instant.now().isAfter(deadline)) {
          throw new Exit(Exit.FAILED, "witness-" + id + " cannot start: " + jvm(id).lastWords());
        }
        Thread.sleep(POLL);
      }
    }
  }

  private static boolean listens(Address address) {
    try (var probe = new Socket()) {
      probe.connect(address.resolve(), (int) WitnessProcedures.SILENCE.toMillis());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** As {@code kill -9} does. That loses nothing: a witness has synced all that it has answered. */
  public void kill(List<Integer> ids) throws InterruptedException {
    Path[] folders = ids.stream().map(folder::witnessData).toArray(Path[]::new);
    // A pid file may be missing, or name a later start that failed.
    ProcessHandle.allProcesses()
        .filter(process -> LocalJvm.runs(process, VERB, folders))
        .forEach(ProcessHandle::destroyForcibly);
    if (!LocalCluster.awaitGone(
        () -> ids.stream().anyMatch(id -> jvm(id).isFolderInUse() || process(id).isPresent()))) {
      throw new Exit(
          Exit.FAILED,
          "a witness in " + folder.path() + " still runs: stop it where it was started.");
    }
  }

  public void killAll() throws InterruptedException {
    kill(IntStream.range(0, MOST).boxed().toList());
  }

  /** Stores that these are the cluster's witnesses now, and stops any other. */
  void become(List<Address> addresses) throws IOException, InterruptedException {
    try (var _ = folder.awaitLock()) {
      new FirstWitnesses(folder).forget();
      ClusterConfig stored = LocalCluster.in(folder).config();
      Folders.writeConfig(folder.configFile(), stored.withWitnesses(addresses));
      List<Integer> kept = idsAt(addresses);
      kill(IntStream.range(0, MOST).filter(id -> !kept.contains(id)).boxed().toList());
    }
  }

  WitnessClient client() {
    return Witnesses.client(config.connectivity(), folder.secretFile().read());
  }
}
