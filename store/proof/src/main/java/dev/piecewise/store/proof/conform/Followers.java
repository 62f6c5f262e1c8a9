package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.Follower;
import dev.piecewise.checker.conform.Guided;
import dev.piecewise.checker.conform.Lost;
import dev.piecewise.checker.conform.Subject;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Shelf;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.record.Recording;
import dev.piecewise.store.contracts.log.model.LogModel;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.model.PlacementModel;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.participant.Settings;
import dev.piecewise.store.placement.Rows;
import dev.piecewise.store.server.node.ClusterConfig;
import dev.piecewise.store.server.node.Layout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Makes each model, with its guide, in the state in which the recording found the real thing. */
final class Followers {
  private final ClusterConfig config;
  private final List<Integer> nodes;
  private final Subject.Storage storage;
  private final Chart chart;
  private final Map<String, Beginning> beginnings = new HashMap<>();

  /** Prepares for the directory, and for those groups whose ids pass a test. */
  Followers(
      ClusterConfig config,
      Recording recording,
      Codec codec,
      IntPredicate groups,
      Subject.Storage storage)
      throws IOException {
    this.config = config;
    this.storage = storage;
    nodes = recording.nodes();
    String directory = Group.nameOf(Group.DIRECTORY);
    beginnings.putAll(Beginning.of(List.of(directory), recording, codec, storage));
    var rows = new ArrayList<Disk.Row>();
    beginnings.get(directory).readRows(rows::add);
    chart = Rows.chartIn(rows, config.foundingChart());
    List<String> shards =
        chart.groups().stream()
            .filter(
                it -> it.id() != Group.DIRECTORY && groups.test(it.id()) && !it.hosts().isEmpty())
            .map(it -> Group.nameOf(it.id()))
            .toList();
    if (!shards.isEmpty()) {
      beginnings.putAll(Beginning.of(shards, recording, codec, storage));
    }
  }

  /** False for the leftovers of a split that was called off before the recording. */
  boolean isAlive(int group) {
    return chart.group(group).map(it -> !it.hosts().isEmpty()).orElse(true);
  }

  /** The commands that are older than the recording. */
  long startingLength(int group) {
    Beginning beginning = beginnings.get(Group.nameOf(group));
    return beginning == null ? 0 : beginning.length();
  }

  /** A group that is founded during the recording is told its members by its hosts. */
  Follower log(int group) {
    String name = Group.nameOf(group);
    String title = group == Group.DIRECTORY ? "log of the directory" : "log of shard " + name;
    return orLost(
        title,
        () -> {
          var members = new TreeSet<Integer>();
          chart.group(group).ifPresent(it -> members.addAll(it.hosts()));
          chart.group(group).ifPresent(_ -> members.addAll(beginnings.get(name).nodes));
          List<Integer> spares = nodes.stream().filter(node -> !members.contains(node)).toList();
          Shelf<Long, Object> committed = storage.create();
          long length = startingLength(group);
          var model = new LogModel(name, List.copyOf(members), spares, committed, length);
          return new Guided<>(title, LogGuide.BOUNDARY, model, new LogGuide(committed, length));
        });
  }

  /** A founding shard, and all that have been or will be split off from it. */
  Follower lineage(int founder) {
    String title = "shard " + founder + " and its offspring";
    return orLost(
        title,
        () -> {
          requireNoSplit(kinOf(founder, chart.groups()));
          int kept = Settings.GENERATIONS_KEPT;
          var aging = new ShardModel.Aging(kept, Integer.MAX_VALUE, true);
          var model = new ShardModel(config.shardMap(), founder, aging, storage);
          var guide = new ShardGuide(storage);
          for (Group shard : kinOf(founder, chart.shards()).toList()) {
            Span slots = shard.share().orElseThrow().slots();
            var rows = new ShardRows(shard.id(), slots, Judge.first(kept), model, storage);
            beginnings.get(Group.nameOf(shard.id())).readRows(rows::add);
            rows.finish(guide);
          }
          return new Guided<>(title, ShardGuide.BOUNDARY, model, guide);
        });
  }

  Follower placement() {
    return orLost(
        "placement",
        () -> {
          requireNoSplit(chart.groups().stream());
          var model = new PlacementModel(chart, Layout.REPLICAS);
          return new Guided<>("placement", PlacementGuide.BOUNDARY, model, new PlacementGuide());
        });
  }

  private Stream<Group> kinOf(int founder, List<Group> groups) {
    return groups.stream().filter(it -> it.id() >= 0 && it.id() % config.shards() == founder);
  }

  private static void requireNoSplit(Stream<Group> groups) {
    if (groups.anyMatch(group -> group.task().orElse(null) instanceof Group.Birth)) {
      throw new Lost("the recording starts in the middle of a split");
    }
  }

  private static Follower orLost(String title, Supplier<Follower> maker) {
    try {
      return maker.get();
    } catch (Lost lost) {
      return new Follower.Stranded(title, lost.getMessage());
    }
  }
}
