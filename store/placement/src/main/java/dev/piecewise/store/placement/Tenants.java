package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Tenancy;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The replicas on a host's node, by group. Each of the first three sets holds the next. */
final class Tenants {
  /** Stored: those that may have something on disk. */
  private final TreeSet<Integer> held = new TreeSet<>();

  private final TreeSet<Integer> running = new TreeSet<>();
  private final TreeSet<Integer> leaving = new TreeSet<>();

  /** Those surplus ones whose shards have since been heard to serve on other nodes. */
  private final TreeSet<Integer> superseded = new TreeSet<>();

  /** Stored: those that are of an abandoned history, whose ids the cluster has given to others. */
  private final TreeSet<Integer> namesakes = new TreeSet<>();

  /** What those running ones that are listed were last told. */
  private final TreeMap<Integer, Tenancy.Listed> listed = new TreeMap<>();

  /** Those that it should lead come first, so that they are dealt evenly to its threads. */
  static List<Integer> wantedOn(int node, Chart chart) {
    return chart.groups().stream()
        .filter(group -> group.hosts().contains(node))
        .sorted(
            Comparator.comparing((Group group) -> group.id() == Group.DIRECTORY)
                .thenComparing(group -> group.hosts().indexOf(node)))
        .map(Group::id)
        .toList();
  }

  List<Integer> staying() {
    return running.stream().filter(this::isStaying).toList();
  }

  boolean isStaying(int group) {
    return running.contains(group) && !leaving.contains(group);
  }

  void recover(Context context) {
    if (context.disk().get(Rows.HELD) instanceof List<?> stored) {
      stored.forEach(group -> held.add((Integer) group));
    }
    if (context.disk().get(Rows.NAMESAKES) instanceof List<?> stored) {
      stored.forEach(group -> namesakes.add((Integer) group));
    }
  }

  /**
   * The row to store along with the chart of another history. A group that is being founded there
   * has no history of its own yet, and so would elect a replica that merely has its id.
   */
  Disk.Put abandonNamesakes(Chart chart) {
    held.stream().filter(id -> isFounding(id, chart)).forEach(namesakes::add);
    return namesakesRow();
  }

  private static boolean isFounding(int id, Chart chart) {
    return chart.group(id).flatMap(Group::task).orElse(null) instanceof Group.Founding;
  }

  /** The row to store along with a new chart. */
  Disk.Put reserve(Chart chart, int node) {
    List<Integer> wanted = wantedOn(node, chart);
    held.addAll(wanted);
    wanted.forEach(superseded::remove);
    return row();
  }

  /**
   * Starts every replica that is held, even one that seems to be surplus, since the chart may be
   * old. Returns false if one that is wanted must first finish leaving.
   */
  boolean admit(Chart chart, Context context) {
    List<Integer> wanted = wantedOn(context.self().node(), chart);
    for (int id : Stream.concat(wanted.stream(), held.stream()).toList()) {
      if (running.add(id)) {
        Ref<Tenancy.Notice> tenant = context.create(Tenancy.TENANT, Group.nameOf(id));
        context.send(tenant, new Tenancy.Routes(chart.map()));
        if (namesakes.contains(id)) {
          dismiss(id, true, context);
        } else if (isFounding(id, chart)) {
          context.send(tenant, new Tenancy.Found(chart.group(id).orElseThrow().members()));
        }
      }
    }
    return wanted.stream().noneMatch(leaving::contains);
  }

  /** The replica is not listed, so it counts for nothing. If it is surplus, it is evicted later. */
  void openDirectory(Context context) {
    held.add(Group.DIRECTORY);
    if (running.add(Group.DIRECTORY)) {
      context.create(Tenancy.TENANT, Group.nameOf(Group.DIRECTORY));
    }
  }

  /** The chart is no older than this start, so the replicas that it lists are not former ones. */
  void list(Chart chart, Context context) {
    for (int id : wantedOn(context.self().node(), chart)) {
      Group group = chart.group(id).orElseThrow();
      var listing = new Tenancy.Listed(group.membersEpoch(), chart.remaining(group.hosts()));
      if (!leaving.contains(id) && !listing.equals(listed.put(id, listing))) {
        context.send(tenant(id, context), listing);
      }
    }
  }

  void evict(Chart chart, Context context) {
    List<Integer> wanted = wantedOn(context.self().node(), chart);
    List<Integer> kept = kept(chart, context.self().node());
    for (int group : running) {
      if (!wanted.contains(group) && !kept.contains(group)) {
        dismiss(group, chart.group(group).isEmpty(), context);
      }
    }
  }

  /** The surplus replicas of shards that may have lost all others, as far as this node knows. */
  List<Integer> kept(Chart chart, int node) {
    return chart.shards().stream()
        .filter(shard -> !shard.hosts().contains(node))
        .map(Group::id)
        .filter(id -> running.contains(id) && !leaving.contains(id) && !superseded.contains(id))
        .toList();
  }

  void supersede(int shard, Chart chart, int node) {
    if (kept(chart, node).contains(shard)) {
      superseded.add(shard);
    }
  }

  void dismiss(int group, boolean abandoned, Context context) {
    if (leaving.add(group)) {
      context.send(tenant(group, context), new Tenancy.Leave(abandoned));
    }
  }

  void left(int group, Chart chart, Context context) {
    Require.ofSender(leaving.remove(group), "a tenant leaves only when it is told to");
    running.remove(group);
    listed.remove(group);
    superseded.remove(group);
    if (namesakes.remove(group)) {
      context.disk().write(List.of(namesakesRow()));
    }
    if (wantedOn(context.self().node(), chart).contains(group)) {
      context.mark("replica wanted again while leaving");
    } else {
      held.remove(group);
      context.disk().write(List.of(row()));
    }
    context.mark("replica erased");
  }

  void route(ShardMap map, Context context) {
    staying().forEach(group -> context.send(tenant(group, context), new Tenancy.Routes(map)));
  }

  private Disk.Put row() {
    return new Disk.Put(Rows.HELD, List.copyOf(held));
  }

  private Disk.Put namesakesRow() {
    return new Disk.Put(Rows.NAMESAKES, List.copyOf(namesakes));
  }

  private static Ref<Tenancy.Notice> tenant(int group, Context context) {
    return Tenancy.TENANT.at(context.self().node(), Group.nameOf(group));
  }
}
