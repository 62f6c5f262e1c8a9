package dev.piecewise.store.frontend;

import dev.piecewise.store.frontend.monitor.CommandStats;
import dev.piecewise.store.frontend.monitor.Monitor;
import dev.piecewise.store.frontend.monitor.NodeStatus;
import dev.piecewise.store.frontend.monitor.Readiness;
import dev.piecewise.store.frontend.monitor.ResourceUsage;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The text of INFO: Redis's fields where they have a meaning here, and a section of our own. */
final class InfoReport {
  /** Clients choose their commands by this number, so it is that of the Redis we answer like. */
  static final String REDIS_VERSION = "7.0.0";

  private enum Section {
    SERVER,
    CLIENTS,
    MEMORY,
    PERSISTENCE,
    STATS,
    REPLICATION,
    CPU,
    COMMANDSTATS,
    ERRORSTATS,
    CLUSTER,
    PIECEWISE,
    KEYSPACE;

    boolean isAmong(List<String> wanted) {
      boolean byDefault = wanted.isEmpty() || wanted.contains("default");
      return (byDefault && this != COMMANDSTATS)
          || wanted.contains("all")
          || wanted.contains("everything")
          || wanted.contains(name().toLowerCase(Locale.ROOT));
    }

    String title() {
      return this == CPU ? name() : name().charAt(0) + name().substring(1).toLowerCase(Locale.ROOT);
    }
  }

  private final StringBuilder text = new StringBuilder();
  private final ClientRegistry.Census census;
  private final Monitor monitor;
  private final Optional<NodeStatus> sample;
  private final int port;

  private InfoReport(ClientRegistry clients, int port) {
    this.port = port;
    census = clients.census();
    monitor = clients.monitor();
    sample = monitor.sample();
  }

  static boolean countsKeys(List<String> wanted) {
    return Section.KEYSPACE.isAmong(wanted);
  }

  static String of(List<String> wanted, ClientRegistry clients, int port, boolean countsKeys) {
    var report = new InfoReport(clients, port);
    Arrays.stream(Section.values())
        .filter(it -> it.isAmong(wanted) && (countsKeys || it != Section.KEYSPACE))
        .forEach(report::write);
    return report.text.toString();
  }

  private void write(Section section) {
    text.append(text.isEmpty() ? "# " : "\r\n# ").append(section.title()).append("\r\n");
    switch (section) {
      case SERVER -> server();
      case CLIENTS -> {
        field("connected_clients", census.connected());
        field("maxclients", census.limit());
        field("blocked_clients", 0);
      }
      case MEMORY -> memory();
      case PERSISTENCE -> field("loading", 0);
      case STATS -> stats();
      case REPLICATION -> {
        field("role", "master");
        field("connected_slaves", 0);
      }
      case CPU -> sample.ifPresent(it -> cpu(it.usage()));
      case COMMANDSTATS -> monitor.commands().called().forEach(this::command);
      case ERRORSTATS ->
          monitor
              .commands()
              .errors()
              .forEach((code, count) -> field("errorstat_" + code, "count=" + count));
      case CLUSTER -> field("cluster_enabled", 0);
      case PIECEWISE -> {
        field("ready", monitor.readiness() == Readiness.READY ? 1 : 0);
        sample.ifPresent(it -> it.writeInfo(this::field));
      }
      case KEYSPACE ->
          monitor.keys().latest().stream()
              .filter(keys -> keys > 0)
              .forEach(keys -> field("db0", "keys=" + keys + ",expires=0,avg_ttl=0"));
    }
  }

  private void server() {
    Duration uptime = Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime());
    field("server_name", "piecewise");
    field("redis_version", REDIS_VERSION);
    field("redis_mode", "standalone");
    field("process_id", ProcessHandle.current().pid());
    field("tcp_port", port);
    field("server_time_usec", System.currentTimeMillis() * 1_000);
    field("uptime_in_seconds", uptime.toSeconds());
    field("uptime_in_days", uptime.toDays());
  }

  private void memory() {
    Runtime jvm = Runtime.getRuntime();
    bytes("used_memory", jvm.totalMemory() - jvm.freeMemory());
    sample.ifPresent(it -> bytes("used_memory_rss", it.usage().residentBytes()));
    bytes("maxmemory", jvm.maxMemory());
    field("maxmemory_policy", "noeviction");
    field("mem_clients_normal", census.heldBytes());
  }

  private void stats() {
    CommandStats commands = monitor.commands();
    field("total_connections_received", census.admitted());
    field("total_commands_processed", commands.calls());
    field("instantaneous_ops_per_sec", commands.callsPerSecond());
    field("rejected_connections", census.rejected());
    field("evicted_clients", census.evicted());
    field("total_error_replies", commands.errors().values().stream().mapToLong(it -> it).sum());
  }

  private void cpu(ResourceUsage usage) {
    field("used_cpu_sys", BigDecimal.valueOf(usage.systemCpuMillis(), 3));
    field("used_cpu_user", BigDecimal.valueOf(usage.cpuMillis() - usage.systemCpuMillis(), 3));
  }

  private void command(CommandStats.OfCommand command) {
    long calls = command.latency().count();
    long micros = command.latency().totalMicros();
    field(
        "cmdstat_" + command.name(),
        String.format(
            Locale.ROOT,
            "calls=%d,usec=%d,usec_per_call=%.2f,rejected_calls=%d,failed_calls=%d",
            calls,
            micros,
            (double) micros / Math.max(1, calls),
            command.shed().sum(),
            command.failed().sum()));
  }

  private void bytes(String name, long count) {
    field(name, count);
    field(name + "_human", BigDecimal.valueOf((100 * count) >> 20, 2) + "M");
  }

  private void field(String name, Object value) {
    text.append(name).append(':').append(value).append("\r\n");
  }
}
