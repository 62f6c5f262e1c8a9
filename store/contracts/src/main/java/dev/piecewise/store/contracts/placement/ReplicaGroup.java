package dev.piecewise.store.contracts.placement;

import dev.piecewise.store.contracts.log.Departure;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A group of replicas: a shard's, or the directory's own. Ids are never used again.
 *
 * @param epoch that of the topology in which this last changed
 * @param share empty for the directory, and for a child until its split is done
 * @param members the preferred leader first; none once the split that made it has been called off
 * @param membersEpoch that of the last move which has ended. The group's log holds it, so a log
 *     that does not is obsolete
 * @param pinned whether an operator chose the members
 */
public record ReplicaGroup(
    int id,
    long epoch,
    Optional<OwnedSlots> share,
    List<Integer> members,
    long membersEpoch,
    boolean pinned,
    Optional<Task> task) {
  public static final int DIRECTORY = -1;

  /** The parent of a shard that the cluster was founded with. */
  public static final int NO_PARENT = -2;

  /** A shard's slots, with the shard that it had them from and the epoch of that split. */
  public record OwnedSlots(SlotRange slots, int parent, long since) {}

  /** A change that is under way. Its orders are numbered with the epoch of its group. */
  public sealed interface Task {}

  /**
   * The members are being replaced.
   *
   * @param joiners the other nodes that this move has ever aimed at, and the log may count on
   * @param dead a joiner that has died, and whose vote restarted members do without
   * @param orders empty in a move that began at cluster version 1. Any of its aims may then have
   *     been ordered
   */
  public record Moving(
      List<Integer> to, List<Integer> joiners, Optional<Integer> dead, Optional<MoveOrders> orders)
      implements Task {
    public Moving {
      to = List.copyOf(to);
      joiners = List.copyOf(joiners);
    }

    public Moving(List<Integer> to, List<Integer> joiners) {
      this(to, joiners, Optional.empty(), Optional.empty());
    }
  }

  /** The two stages of a split, which is the task of its child. */
  public sealed interface Birth extends Task {
    int parent();

    int at();
  }

  /** The members are founding an empty group. The parent knows nothing of it yet. */
  public record Bootstrapping(int parent, int at) implements Birth {}

  /** The parent has been told to hand the slots over, so only it can say how this ends. */
  public record Receiving(int parent, int at) implements Birth {}

  public ReplicaGroup {
    members = List.copyOf(members);
  }

  /** The child of a split that is under way. */
  public static ReplicaGroup unborn(int id, List<Integer> members, Birth stage) {
    return new ReplicaGroup(
        id,
        ShardMap.FOUNDING,
        Optional.empty(),
        members,
        ShardMap.FOUNDING,
        false,
        Optional.of(stage));
  }

  /** The name of a group's machines on each of its nodes. */
  public static String nameOf(int id) {
    return id == DIRECTORY ? "directory" : Integer.toString(id);
  }

  public static int idOf(String name) {
    return name.equals(nameOf(DIRECTORY)) ? DIRECTORY : Integer.parseInt(name);
  }

  /** The nodes that must run a replica. No other may be needed. */
  public List<Integer> hosts() {
    return task.orElse(null) instanceof Moving moving
        ? Stream.concat(members.stream(), moving.joiners().stream()).toList()
        : members;
  }

  /** The nodes that must agree to an election from disks. */
  public List<Integer> electors() {
    return task.orElse(null) instanceof Moving moving
        ? hosts().stream()
            .filter(this::mayHaveVoted)
            .filter(node -> !moving.dead().equals(Optional.of(node)))
            .toList()
        : members;
  }

  /**
   * The joiners of which an election may do without one. A joiner can know of a change that no
   * member does only if most members' disks have gone back, unseen by their marks. Two could commit
   * by themselves.
   */
  public List<Integer> dispensableJoiners() {
    return members.size() >= 3 && task.orElse(null) instanceof Moving moving
        ? moving.joiners().stream().filter(this::mayHaveVoted).toList()
        : List.of();
  }

  /** A joiner that no order has named is only a learner. */
  public boolean mayHaveVoted(int host) {
    return orders().map(it -> it.haveNamed(host)).orElse(true);
  }

  private Optional<MoveOrders> orders() {
    return task.orElse(null) instanceof Moving moving ? moving.orders() : Optional.empty();
  }

  /** The last members that its log may have been asked for. */
  public List<Integer> ordered() {
    return orders().map(MoveOrders::latest).orElse(destination());
  }

  /** Whether its move is in the first stage, in which the order is not given. */
  public boolean isCopying() {
    return !ordered().equals(destination());
  }

  /** The electors that the latest order leaves out. */
  public List<Departure> departures() {
    return orders()
        .map(MoveOrders::departures)
        .orElseGet(() -> MoveOrders.departing(electors(), destination(), epoch));
  }

  /** The members that it will have, if all goes well. */
  public List<Integer> destination() {
    return task.orElse(null) instanceof Moving moving ? moving.to() : members;
  }

  /** The nodes that its move is bringing in. */
  public List<Integer> newcomers() {
    return destination().stream().filter(node -> !members.contains(node)).toList();
  }

  public ShardMap.Owner owner() {
    return new ShardMap.Owner(id, hosts(), epoch);
  }

  /** With a move to these nodes, in place of any that is under way. */
  public ReplicaGroup aimedAt(List<Integer> to) {
    return aimedAt(to, Optional.empty());
  }

  /** The same, with a {@linkplain Moving#dead dead joiner}. */
  public ReplicaGroup aimedAt(List<Integer> to, Optional<Integer> dead) {
    List<Integer> joiners =
        Stream.concat(hosts().stream(), to.stream())
            .filter(node -> !members.contains(node))
            .distinct()
            .toList();
    return with(new Moving(to, joiners, dead, Optional.empty()));
  }

  /**
   * With its new aim taken in two stages, unless it replaces a move whose orders are not on record.
   * An aim that brings nobody in skips the first.
   *
   * @param stamp the epoch that the result will get
   */
  public ReplicaGroup stagedAfter(ReplicaGroup before, long stamp) {
    Optional<MoveOrders> given =
        before.task.isEmpty() ? Optional.of(new MoveOrders(members, List.of())) : before.orders();
    ReplicaGroup staged = given.map(this::with).orElse(this);
    return staged.isCopying() && staged.ordered().containsAll(destination())
        ? staged.orderedFrom(stamp)
        : staged;
  }

  /** With its move in the second stage, from the epoch that the result will get. */
  public ReplicaGroup orderedFrom(long stamp) {
    return with(orders().orElseThrow().then(destination(), stamp));
  }

  private ReplicaGroup with(MoveOrders orders) {
    var move = (Moving) task.orElseThrow();
    return with(new Moving(move.to(), move.joiners(), move.dead(), Optional.of(orders)));
  }

  private ReplicaGroup with(Moving move) {
    return new ReplicaGroup(id, epoch, share, members, membersEpoch, pinned, Optional.of(move));
  }

  /** With these members, and no task. */
  public ReplicaGroup settledOn(List<Integer> nodes, boolean pin) {
    return new ReplicaGroup(id, epoch, share, nodes, membersEpoch, pin, Optional.empty());
  }

  /** With its move ended, once its log has committed the new members. */
  public ReplicaGroup moved(boolean pin) {
    return new ReplicaGroup(id, epoch, share, destination(), epoch, pin, Optional.empty());
  }

  /** With these slots. That ends a child's birth, but not a parent's move. */
  public ReplicaGroup owning(OwnedSlots slots) {
    return new ReplicaGroup(
        id,
        epoch,
        Optional.of(slots),
        members,
        membersEpoch,
        pinned,
        task.filter(it -> it instanceof Moving));
  }

  public ReplicaGroup inEpoch(long stamp) {
    return new ReplicaGroup(id, stamp, share, members, membersEpoch, pinned, task);
  }
}
