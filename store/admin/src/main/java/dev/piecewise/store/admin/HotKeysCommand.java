package dev.piecewise.store.admin;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.frontend.monitor.HotKeys;
import dev.piecewise.store.node.monitor.IdLists;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "hotkeys",
    description = {
      "Shows the busiest keys of the last 30 to 60 seconds, with their shards.",
      "Requests are the operations on a key. Waits count the requests that queued for its lock."
    })
public final class HotKeysCommand implements Runnable {
  private static final Duration SILENCE = Duration.ofSeconds(5);

  @Spec private CommandSpec spec;
  @Mixin private TargetOptions target;

  @Option(
      names = "--top",
      paramLabel = "N",
      defaultValue = "20",
      description = "How many keys. Default: 20.")
  private int top;

  @Option(names = "--json", description = "Prints one JSON document.")
  private boolean json;

  /**
   * A busy key.
   *
   * @param key as UTF-8
   * @param hex its exact bytes
   * @param leader null while its shard has none
   */
  record Row(
      String key, String hex, int slot, int shard, Integer leader, long requests, long waits) {}

  record Listing(List<Row> keys, List<Integer> silentNodes) {}

  @Override
  public void run() {
    if (top < 1 || top > HotKeys.REPORTED) {
      throw new Exit(Exit.BAD_INPUT, "--top is from 1 to " + HotKeys.REPORTED + ".");
    }
    ClusterSnapshot cluster = ClusterSnapshot.of(target.config());
    Map<Integer, HotKeys.Report> reports = askAll(cluster, target.secretIfAny());
    if (reports.isEmpty() && !cluster.reports().isEmpty()) {
      throw new Exit(
          Exit.BAD_INPUT,
          "this cluster shows its keys only to those with its secret: see --secret-file.");
    } else if (reports.isEmpty()) {
      throw new Exit(Exit.FAILED, "no node of the cluster answers.");
    }
    Status status = cluster.status();
    List<Row> rows =
        reports.values().stream()
            .flatMap(report -> report.keys().stream())
            .collect(Collectors.toMap(HotKeys.Key::hex, key -> key, HotKeys.Key::plus))
            .values()
            .stream()
            .sorted(HotKeys.Key.BUSIEST_FIRST)
            .limit(top)
            .map(key -> rowOf(key, status))
            .toList();
    List<Integer> silent =
        cluster.config().ids().stream().filter(id -> !reports.containsKey(id)).toList();
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(Json.write(new Listing(rows, silent)));
    } else {
      print(rows, silent, out);
    }
  }

  private static Map<Integer, HotKeys.Report> askAll(
      ClusterSnapshot cluster, Optional<ClusterSecret> secret) {
    Map<Integer, HotKeys.Report> reports = new ConcurrentHashMap<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int id : cluster.reports().keySet()) {

        threads.execute(
            () ->
                ClusterSnapshot.ask(cluster.config(), id, "HOTKEYS", HotKeys.Report.class, SILENCE)
                    .or(
                        () ->
                            secret.flatMap(
                                it ->
                                    cluster.askAsOperator(id, it, "HOTKEYS", HotKeys.Report.class)))
                    .ifPresent(report -> reports.put(id, report)));
      }
    }
    return reports;
  }

  private static Row rowOf(HotKeys.Key counts, Status status) {
    Bytes key = keyOf(counts.hex());
    int slot = Slots.of(key);
    Status.Shard shard = status.ownerOf(slot);
    return new Row(
        key.utf8(),
        counts.hex(),
        slot,
        shard.id(),
        shard.leader(),
        counts.requests(),
        counts.waits());
  }

  private static Bytes keyOf(String hex) {
    return Bytes.wrap(HexFormat.of().parseHex(hex));
  }

  /** Keys are quoted and escaped, so that none can control the terminal. */
  private static void print(List<Row> rows, List<Integer> silent, PrintWriter out) {
    String format = "%10s  %8s  %6s  %6s  %s%n";
    if (rows.isEmpty()) {
      out.println("No key has been used lately.");
    } else {
      out.printf(format, "requests", "waits", "shard", "leader", "key");
    }
    for (Row row : rows) {
      out.printf(
          format,
          row.requests(),
          row.waits(),
          row.shard(),
          Objects.toString(row.leader(), "-"),
          keyOf(row.hex()));
    }
    if (!silent.isEmpty()) {
      out.printf("These counts lack %s, which did not answer.%n", IdLists.nodes(silent));
    }
  }
}
