package dev.piecewise.store.admin.http;

import dev.piecewise.runtime.net.tls.Tls;
import dev.piecewise.store.coordinator.Coordinator;
import dev.piecewise.store.frontend.monitor.CommandStats;
import dev.piecewise.store.frontend.monitor.LatencyHistogram;
import dev.piecewise.store.frontend.monitor.Monitor;
import dev.piecewise.store.frontend.monitor.Readiness;
import dev.piecewise.store.frontend.monitor.ResourceUsage;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Inspected;
import dev.piecewise.store.node.DiskReport.WitnessContact;
import dev.piecewise.store.node.FaultReport;
import dev.piecewise.store.node.NodeReport;
import dev.piecewise.store.node.StoreNode;
import dev.piecewise.store.node.monitor.NodeSample;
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
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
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
    return metrics.response();
  }

  /** It has not been inspected if its disk hangs. */
  static Response ofWitness(Optional<Inspected> inspected, int connections, Optional<Tls> tls) {
    var metrics = new Metrics();
    metrics.jvm();
    metrics.gauge(
        "piecewise_disk_hung",
        "Whether a write has been waiting for seconds.",
        inspected.isEmpty() ? 1 : 0);
    metrics.gauge("piecewise_witness_connections", "Open connections.", connections);
    inspected.ifPresent(
        it -> {
          metrics.gauge(
              "piecewise_witness_empty",
              "Whether the witness belongs to no cluster.",
              it.table().isEmpty() ? 1 : 0);
          metrics.gauge(
              "piecewise_witness_nodes_heard",
              "Nodes whose lease it has renewed within 12 s.",
              it.heard().size());
        });
    metrics.gauge(
        "piecewise_certificate_expiry_seconds",
        "When the first of its certificates expires, in Unix time. Without TLS, never.",
        tls.map(it -> it.firstToExpire().getNotAfter().toInstant())
            .orElse(Instant.MAX)
            .getEpochSecond());
    return metrics.response();
  }

  private Response response() {
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, all.build());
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
    NodeSample.latestOf(monitor).ifPresent(this::replicas);
    NodeSample.latestOf(monitor).map(NodeSample::report).ifPresent(this::resources);
    NodeSample.latestOf(monitor).filter(_ -> monitor.isOpenToAll()).ifPresent(this::keys);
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
  }

  private void transactions(Map<String, Long> marks) {
    counters(
        "piecewise_transactions",
        "Outcomes of TXN that this node's attempts put on record. A resend is not counted again.",
        "outcome",
        Map.of(
            "committed", marks.getOrDefault(Coordinator.COMMITTED, 0L),
            "declined", marks.getOrDefault(Coordinator.DECLINED, 0L)));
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
    gauge(
        "piecewise_links_broken",
        "Peers that the node reaches only through a third node.",
        report.faults().brokenLinks().size());
    List<WitnessContact> witnesses = report.disk().witnesses();
    gauge(
        "piecewise_witnesses_unreachable",
        "Witnesses that have not answered the node lately.",
        witnesses.stream().filter(it -> !it.isAnswering()).count());
    gauge(
        "piecewise_lease_held",
        "Whether the witnesses let the node serve.",
        report.disk().hasLease() ? 1 : 0);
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
    transactions(report.marks());
  }

  private void resources(NodeReport report) {
    ResourceUsage usage = report.usage();
    gauge(
        "piecewise_disk_hung",
        "Whether a write has been waiting for seconds.",
        report.diskHung() ? 1 : 0);
    gauge(
        "piecewise_node_slow",
        "1 if the node is so much slower than its peers that it hands its leads over.",
        report.faults().slowness() != null ? 1 : 0);
    FaultReport.Space space = report.faults().space();
    gauge("piecewise_disk_full", "1 if the node's disk is nearly full.", space.diskFull() ? 1 : 0);
    gauge(
        "piecewise_shards_full",
        "Shards for which the node refuses writes that add data.",
        space.fullSlots().ranges().size());
    gauge(
        "piecewise_shards_awaiting_room",
        "Shards whose repair or drain waits for disk space, if the node leads the directory.",
        space.awaitingRoom().size());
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
    gauge("piecewise_heap_limit_bytes", "The most heap that the process may use.", jvm.maxMemory());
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
