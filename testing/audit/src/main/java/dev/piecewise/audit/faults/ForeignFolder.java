package dev.piecewise.audit.faults;

import static dev.piecewise.audit.history.Violation.Kind.FOREIGN_DATA;
import static dev.piecewise.audit.history.Violation.Kind.WRONG_STATUS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.piecewise.audit.operator.FatalViolation;
import dev.piecewise.audit.operator.Json;
import dev.piecewise.audit.operator.Nodes;
import dev.piecewise.audit.operator.Operator;
import dev.piecewise.audit.operator.Processes;
import dev.piecewise.audit.operator.Status;
import dev.piecewise.audit.operator.Subcommands;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Starts one node on its folder from another cluster that has the same name, shards and founders.
 * The node may refuse to start. It may never be called up, and no client may ever see that
 * cluster's keys.
 */
final class ForeignFolder {
  private static final List<String> KEYS =
      IntStream.range(0, 200).mapToObj(number -> "foreign:" + number).toList();

  /** Each key is written so often, in order that the other cluster's tables are saved. */
  private static final int WRITES_OF_EACH_KEY = 20;

  private static final int SAVE_EVERY = 50;
  private static final Duration TIME_TO_SAVE = Duration.ofSeconds(3);

  /** Long enough for a node that is accepted to start, catch up and lead its shards again. */
  private static final Duration EXPOSURE = Duration.ofSeconds(15);

  private static final Duration PROBE_PATIENCE = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(100);

  private final Operator operator;
  private final Nodes nodes;
  private final Processes processes;
  private final Path folder;
  private final List<Integer> founders = new ArrayList<>();

  /** It keeps the other cluster in the given folder. */
  ForeignFolder(Operator operator, Nodes nodes, Processes processes, Path folder) {
    this.operator = operator;
    this.nodes = nodes;
    this.processes = processes;
    this.folder = folder;
  }

  /** Founds the other cluster on other ports, gives it keys of its own, and stops it. */
  void foundOtherCluster() throws IOException, InterruptedException {
    ObjectNode config = configOnOtherPorts();
    Path file = Files.createDirectories(folder).resolve("cluster.json");
    Files.writeString(file, Json.write(config));
    IntStream.range(0, config.get("nodes").size()).forEach(founders::add);
    var operatorThere =
        new Operator(operator.verbs(), List.of("--dir", folder.toString()), operator.recovery());
    for (int node : founders) {
      Subcommands.Outcome outcome =
          operator
              .verbs()
              .run(
                  List.of(
                      "node",
                      "--found",
                      "--config=" + file,
                      "--id=" + node,
                      "--data=" + data(node)));
      if (!outcome.succeeded()) {
        throw new IllegalStateException("cannot found another cluster: " + outcome.lastWords());
      }
    }
    var nodesThere = new Nodes(operatorThere.status());
    var processesThere = new Processes(operator.verbs(), folder, nodesThere::ids, Map.of());
    try {
      processesThere.startAll();
      writeKeys(nodesThere.clients().get(0));
      Thread.sleep(TIME_TO_SAVE);
    } finally {
      stopOtherCluster();
    }
  }

  void stopOtherCluster() {
    if (Files.exists(folder.resolve("cluster.json"))) {
      operator.verbs().run(List.of("down", "--dir", folder.toString()));
    }
  }

  /** Returns what it did. */
  String inflict(FaultRandom faultRandom) throws IOException, InterruptedException {
    Status status = operator.awaitWhole();
    List<Integer> candidates = status.holders().stream().filter(founders::contains).toList();
    IneffectiveFault.unlessAny(candidates.size(), "founders with shards");
    int node = faultRandom.any(candidates);
    Path data = processes.data(node);
    Path own = folder.resolve("own");
    processes.kill(List.of(node));
    FileCorruptor.replace(own, data);
    FileCorruptor.replace(data, data(node));

    Path file = Files.writeString(folder.resolve("description.json"), Json.write(description()));
    Process process = processes.runNode(node, file);
    String fate;
    boolean accepted = false;
    try {
      Instant end = Instant.now().plus(EXPOSURE);
      while (Instant.now().isBefore(end) && !process.waitFor(POLL)) {
        for (int asked : nodes.ids()) {
          lookForForeignKeys(asked, node);
        }
        accepted |= operator.status().isUp(node);
      }
      fate = process.isAlive() ? "ran" : "exited with " + process.exitValue();
    } finally {
      process.destroyForcibly().waitFor();
    }

    boolean getsItsOwn = faultRandom.oneIn(2);
    if (getsItsOwn) {
      FileCorruptor.replace(data, own);
    } else {
      FileCorruptor.erase(data);
    }
    processes.start(node);
    operator.awaitWhole();
    try (var retryingClient =
        new RetryingClient(List.copyOf(nodes.clients().values()), 0, operator.recovery())) {
      for (String key : KEYS) {
        requireAbsent(key, retryingClient.call(List.of("GET", key)), "once it was gone", node);
      }
    }
    if (accepted) {
      throw new FatalViolation(
          WRONG_STATUS, "node " + node + " was called up on another cluster's folder");
    }
    return "node %d %s, and then got %s folder"
        .formatted(node, fate, getsItsOwn ? "its own" : "an empty");
  }

  /** Single reads, since a node with other routes or other peers may reach only some shards. */
  private void lookForForeignKeys(int asked, int node) {
    try (var client = new Client(nodes.clients().get(asked), PROBE_PATIENCE)) {
      for (String key : KEYS) {
        client.send(List.of("GET", key));
      }
      for (String key : KEYS) {
        requireAbsent(key, client.receive(), "at node " + asked, node);
      }
    } catch (IOException _) {
      // A node that does not answer shows nothing.
    }
  }

  private static void requireAbsent(String key, Reply reply, String where, int node) {
    if (reply instanceof Reply.Bulk) {
      throw new FatalViolation(
          FOREIGN_DATA,
          "node %d was given another cluster's folder, and %s GET found that cluster's key %s"
              .formatted(node, where, key));
    }
  }

  private void writeKeys(InetSocketAddress node) throws IOException {
    try (var retryingClient = new RetryingClient(List.of(node), 0, operator.recovery())) {
      for (int round = 0; round < WRITES_OF_EACH_KEY; round++) {
        for (String key : KEYS) {
          retryingClient.call(List.of("SET", key, "foreign"));
        }
      }
    }
  }

  /** The audited cluster as its operator would describe it: without the id of its founding. */
  private ObjectNode description() throws IOException {
    return Json.read(Files.readString(processes.configFile()), ObjectNode.class)
        .without("founding");
  }

  /** The description as it was at the founding, but for the ports. */
  private ObjectNode configOnOtherPorts() throws IOException {
    ObjectNode config = description();
    var members = (ArrayNode) config.get("nodes");
    members.removeIf(member -> member.path("joined").asBoolean());
    int shift = 1_000;
    while (!areFree(members, shift)) {
      shift += 1_000;
    }
    for (JsonNode member : members) {
      ((ObjectNode) member).remove("removed");
      for (String field : List.of("client", "peer")) {
        InetSocketAddress address = shifted(member.get(field), shift);
        ((ObjectNode) member).put(field, address.getHostString() + ":" + address.getPort());
      }
    }
    ArrayNode witnesses = config.withArrayProperty("witnesses");
    for (int witness = 0; witness < witnesses.size(); witness++) {
      InetSocketAddress address = shifted(witnesses.get(witness), shift);
      witnesses.set(witness, address.getHostString() + ":" + address.getPort());
    }
    config.withObjectProperty("tuning").put("save_every", SAVE_EVERY);
    return config;
  }

  private static boolean areFree(ArrayNode members, int shift) {
    for (JsonNode member : members) {
      for (String field : List.of("client", "peer")) {
        try (var socket = new ServerSocket()) {
          socket.bind(shifted(member.get(field), shift));
        } catch (IOException _) {
          return false;
        }
      }
    }
    return true;
  }

  private static InetSocketAddress shifted(JsonNode text, int shift) {
    InetSocketAddress address = Status.address(text.asText());
    return new InetSocketAddress(address.getAddress(), address.getPort() + shift);
  }

  private Path data(int node) {
    return folder.resolve("node-" + node);
  }
}
