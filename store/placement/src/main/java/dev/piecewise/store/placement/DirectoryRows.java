package dev.piecewise.store.placement;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ClusterSettings;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.UserList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** How topologies and receipts are stored: a row for each entry, so that a change writes little. */
public final class DirectoryRows {
  static final Bytes HELD = Bytes.of("held");
  static final Bytes NAMESAKES = Bytes.of("namesakes");

  static final Bytes ROLLED_BACK = Bytes.of("old replicas");

  /** Whether the last verdict has left the disk in doubt. Absent until the first. */
  static final Bytes IN_DOUBT = Bytes.of("in doubt");

  /** A node's {@link MarkHistory}. */
  static final Bytes MARKS = Bytes.of("disk marks");

  /** The place in which a node's disk was last found current, or empty. */
  static final Bytes PLACE = Bytes.of("place");

  static final Bytes UNWITNESSED = Bytes.of("unwitnessed");

  /** The position of the directory's next record on the witnesses. */
  static final Bytes POSITION = Bytes.of("position");

  /** Until the first verdict: true on a founder's disk, and false on one that was empty. */
  static final Bytes UNUSED = Bytes.of("unused");

  static final Bytes OBSERVATIONS = Bytes.of("observations");
  static final Bytes ERAS = Bytes.of("eras");

  static final Bytes SETTINGS = Bytes.of("settings");
  private static final Bytes USERS = Bytes.of("users");
  private static final Bytes MEMBERS = Bytes.of("m");
  private static final Bytes GROUPS = Bytes.of("g");
  private static final Bytes RECEIPTS = Bytes.of("r");

  private DirectoryRows() {}

  public static List<Disk.Put> of(Topology topology) {
    var rows = new ArrayList<Disk.Put>();
    topology
        .members()
        .forEach(
            clusterMember ->
                rows.add(new Disk.Put(key(MEMBERS, clusterMember.id()), clusterMember)));
    topology
        .groups()
        .forEach(
            replicaGroup -> rows.add(new Disk.Put(key(GROUPS, replicaGroup.id()), replicaGroup)));
    topology.settings().ifPresent(settings -> rows.add(new Disk.Put(SETTINGS, settings)));
    topology.users().ifPresent(users -> rows.add(new Disk.Put(USERS, users)));
    return rows;
  }

  /**
   * Deletes every entry of a topology but the directory's own, which any other topology overwrites.
   */
  static List<Disk.Change> erasure() {
    return List.of(
        new Disk.DeleteRange(key(MEMBERS, 0), key(MEMBERS, Long.MAX_VALUE)),
        new Disk.DeleteRange(key(GROUPS, 0), key(GROUPS, Long.MAX_VALUE)),
        new Disk.Delete(SETTINGS),
        new Disk.Delete(USERS));
  }

  static TopologyTimelines erasIn(List<Disk.Row> rows) {
    return valuesIn(rows, TopologyTimelines.class).stream()
        .findAny()
        .orElse(TopologyTimelines.NONE);
  }

  static Bytes keyOf(ChangeRecord changeRecord) {
    return key(RECEIPTS, changeRecord.serial());
  }

  /** A topology, overlaid with the entries among some rows. */
  public static Topology topologyIn(List<Disk.Row> rows, Topology base) {
    List<ClusterMember> members = valuesIn(rows, ClusterMember.class);
    List<ReplicaGroup> groups = valuesIn(rows, ReplicaGroup.class);
    Optional<ClusterSettings> settings = valuesIn(rows, ClusterSettings.class).stream().findAny();
    Optional<UserList> users = valuesIn(rows, UserList.class).stream().findAny();
    long epoch =
        Stream.of(
                members.stream().map(ClusterMember::epoch),
                groups.stream().map(ReplicaGroup::epoch),
                settings.stream().map(ClusterSettings::epoch),
                users.stream().map(UserList::epoch))
            .flatMap(epochs -> epochs)
            .reduce(base.epoch(), Math::max);
    return base.with(new Topology(epoch, members, groups, settings, users));
  }

  static <T> List<T> valuesIn(List<Disk.Row> rows, Class<T> type) {
    return rows.stream().map(Disk.Row::value).filter(type::isInstance).map(type::cast).toList();
  }

  private static Bytes key(Bytes kind, long number) {
    return kind.concat(Bytes.ofLong(number));
  }
}
