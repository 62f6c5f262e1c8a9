package dev.piecewise.store.admin.http;

import dev.piecewise.store.server.monitor.CommandStats;
import dev.piecewise.store.server.monitor.LatencyHistogram;
import dev.piecewise.store.server.monitor.Monitor;
import dev.piecewise.store.server.monitor.NodeSample;
import dev.piecewise.store.server.monitor.Readiness;
import dev.piecewise.store.server.node.NodeReport;
import dev.piecewise.store.server.node.ResourceUsage;
import dev.piecewise.store.server.node.StoreNode;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** One scrape. Prometheus's library is loaded only for the first, so it adds nothing to a start. */
final class Metrics {
  private final MetricSnapshots.Builder all = MetricSnapshots.builder();

  private Metrics() {}

  /** The node is absent while it starts. */
  static Response of(Optional<StoreNode> node) {
    var metrics = new Metrics();
    metrics.jvm();
    metrics.gauge(
        "piecewise_ready",
        "Whether the node reaches any shard's leader.",
        node.filter(it -> it.monitor().readiness() == Readiness.READY).isPresent() ? 1 : 0);
    node.ifPresent(metrics::node);
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, metrics.all.build());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return new Response(
        200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toString(StandardCharsets.UTF_8));
  }

  private void node(StoreNode node) {
    Monitor monitor = node.monitor();
    gauge("piecewise_clients", "Connected clients.", node.connectedClients());
    commands(monitor.commands());
    histograms(
        "piecewise_log_sync_duration_seconds",
        "Time to write and sync a block of the log.",
        Map.of(Labels.EMPTY, monitor.logSyncs()));
    monitor.sample().ifPresent(this::replicas);
    monitor.sample().map(NodeSample::report).ifPresent(this::resources);
    monitor.sample().filter(_ -> monitor.isOpenToAll()).ifPresent(this::keys);
  }

  private void keys(NodeSample sample) {
    gauge(
        "piecewise_keys",
        "Keys in the shards that the node leads.",
        sample.report().replicas().stream().mapToLong(it -> it.keys()).sum());
  }

  private void commands(CommandStats stats) {
    List<CommandStats.OfCommand> called = stats.called();
    counters(
        "piecewise_commands",
        "Commands answered, with those shed for overload.",
        "command",
        called.stream().collect(Collectors.toMap(it -> it.name(), it -> it.calls())));
    histograms(
        "piecewise_command_duration_seconds",
        "Time from parsing a command to its reply, unless it was shed.",
        called.stream()
            .collect(Collectors.toMap(it -> Labels.of("command", it.name()), it -> it.latency())));
    counter(
        "piecewise_commands_shed",
        "Commands refused at once for overload.",
        (double) called.stream().mapToLong(it -> it.shed().sum()).sum());
    // A rate misses the first events of a series that appears with them.
    SortedMap<String, Long> errors = stats.errors();
    List.of("REFUSED", "TRYAGAIN", "INDOUBT").forEach(code -> errors.putIfAbsent(code, 0L));
    counters("piecewise_errors", "Error replies, by their first word.", "code", errors);
    var outcomes = new TreeMap<>(Map.of("committed", 0L, "declined", 0L));
    stats.outcomes().forEach((word, count) -> outcomes.put(word.toLowerCase(Locale.ROOT), count));
    counters("piecewise_transactions", "Replies to TXN, resends included.", "outcome", outcomes);
  }

  private void replicas(NodeSample sample) {
    NodeReport report = sample.report();
    List<NodeReport.Replica> shards = report.replicas();
    gauge("piecewise_replicas", "Replicas of shards on the node.", shards.size());
    gauge(
        "piecewise_replicas_leading",
        "Shards that the node leads.",
        shards.stream().filter(it -> it.serving()).count());
    gauge(
        "piecewise_replicas_without_leader",
        "Replicas that know no leader, with the directory's.",
        sample.replicas().stream().filter(it -> !it.knowsLeader()).count());
    gauge(
        "piecewise_replicas_catching_up",
        "Replicas that have yet to catch up, with the directory's.",
        sample.replicas().stream().filter(it -> !it.caughtUp()).count());
    gauge(
        "piecewise_votes_in_doubt",
        "Undecided votes in the shards that the node leads.",
        shards.stream().mapToLong(it -> it.inDoubt()).sum());
    gauge(
        "piecewise_votes_orphaned",
        "Undecided votes that only recover can decide.",
        shards.stream().mapToLong(it -> it.orphaned()).sum());
    gauge(
        "piecewise_permanent_ids",
        "Outcomes of undated ids in the shards that the node leads.",
        shards.stream().mapToLong(it -> it.permanentIds()).sum());
    gauge(
        "piecewise_peers_unreachable",
        "Peers that the node failed to reach at its last attempt.",
        sample.unreachable().size());
    gauge("piecewise_topology_epoch", "The version of the node's topology.", report.epoch());
    counter(
        "piecewise_elections_won",
        "Elections that the node's replicas have won.",
        (double) report.elections());
    counters(
        "piecewise_events",
        "Named branches that the node's machines took. Names may change with any release.",
        "event",
        report.marks());
  }

  private void resources(NodeReport report) {
    ResourceUsage usage = report.usage();
    gauge(
        "piecewise_disk_hung",
        "Whether a write has been waiting for seconds.",
        report.diskHung() ? 1 : 0);
    if (!report.diskHung()) {
      var folder = new File(report.data());
      gauge(
          "piecewise_disk_free_bytes",
          "Usable space on the data folder's disk.",
          folder.getUsableSpace());
      gauge("piecewise_disk_size_bytes", "The size of that disk.", folder.getTotalSpace());
    }
    counter(
        "piecewise_disk_written_bytes",
        "Bytes sent towards the disk.",
        (double) usage.writtenBytes());
    counter("process_cpu_seconds", "User and system CPU time.", usage.cpuMillis() / 1e3);
    gauge("process_resident_memory_bytes", "Resident memory.", usage.residentBytes());
  }

  private void jvm() {
    Runtime jvm = Runtime.getRuntime();
    gauge(
        "process_start_time_seconds",
        "When the process started, in Unix time.",
        ManagementFactory.getRuntimeMXBean().getStartTime() / 1_000);
    gauge(
        "piecewise_heap_used_bytes",
        "Heap in use, garbage included.",
        jvm.totalMemory() - jvm.freeMemory());
    gauge("piecewise_heap_limit_bytes", "The most heap that the node may use.", jvm.maxMemory());
    counters(
        "piecewise_gc_seconds",
        "Time spent collecting garbage.",
        "collector",
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .collect(
                Collectors.toMap(
                    it -> it.getName(), it -> Math.max(0, it.getCollectionTime()) / 1e3)));
  }

  private void gauge(String name, String help, long value) {
    var point = GaugeDataPointSnapshot.builder().value((double) value).build();
    all.metricSnapshot(GaugeSnapshot.builder().name(name).help(help).dataPoint(point).build());
  }

  private void counter(String name, String help, double value) {
    var point = CounterDataPointSnapshot.builder().value(value).build();
    all.metricSnapshot(CounterSnapshot.builder().name(name).help(help).dataPoint(point).build());
  }

  private void counters(
      String name, String help, String label, Map<String, ? extends Number> values) {
    var metric = CounterSnapshot.builder().name(name).help(help);
    values.forEach(
        (key, value) ->
            metric.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(Labels.of(label, key))
                    .value(value.doubleValue())
                    .build()));
    all.metricSnapshot(metric.build());
  }

  private void histograms(String name, String help, Map<Labels, LatencyHistogram> values) {
    var metric = HistogramSnapshot.builder().name(name).help(help);
    values.forEach(
        (labels, histogram) ->
            metric.dataPoint(
                HistogramDataPointSnapshot.builder()
                    .labels(labels)
                    .classicHistogramBuckets(
                        ClassicHistogramBuckets.of(
                            LatencyHistogram.upperBoundsSeconds(), histogram.counts()))
                    .sum(histogram.totalMicros() / 1e6)
                    .build()));
    all.metricSnapshot(metric.build());
  }
}
