package dev.piecewise.store.contracts.log.model;

import static dev.piecewise.store.contracts.log.Log.NOBODY;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.machine.SpillableMap;
import dev.piecewise.machine.SpillableMaps;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Everything that a {@link Log} may do: one list of committed commands, which each replica applies
 * at its own pace, and one newest leadership, whose proposals may still join that list.
 *
 * <p>It keeps what makes replication dangerous. A leader can be deposed without being told, or even
 * before it is told that it leads. A deposed leadership's proposals can commit until the next
 * leadership begins. Hints can be wrong, and a replica that lags can be sent to fetch a snapshot.
 *
 * <p>Its progress assumes what {@link Log} says of availability.
 */
public final class LogModel implements SharedModel<Log.Request> {
  private final String name;
  private final TreeMap<Integer, ModelReplica> replicas = new TreeMap<>();

  /** The commands at the positions from 1 to {@link #length}. */
  private final SpillableMap<Long, Object> committed;

  private long length;

  /** The newest leadership's proposals that have not committed, oldest first. */
  private final List<Object> proposed = new ArrayList<>();

  /** The first is preferred as the first leader. */
  private List<Integer> members;

  /** Every node that was ever a member, or asked to be. No other takes part. */
  private final TreeSet<Integer> involved = new TreeSet<>();

  /**
   * The node that is in the newest leadership, or {@code NOBODY} if that has followed or crashed.
   */
  private int newest = NOBODY;

  /** Whether a majority still supports the newest leadership. */
  private boolean supported;

  /** Whether there has been any leadership or crash, after which no leader is preferred. */
  private boolean begun;

  /** The highest position that any client holds durably, so that a replica may have forgotten. */
  private long saved;

  /** By shard, the latest position on which a committed command depends. */
  private final TreeMap<Integer, LogDependency> dependencies = new TreeMap<>();

  /** Names the latest recovery point. A damaged disk leads to a new one. */
  private long restarts;

  /** A log whose founders are {@code members}, with {@code spares} that may be asked to join. */
  public LogModel(String name, List<Integer> members, List<Integer> spares) {
    this(name, members, spares, SpillableMaps.IN_MEMORY.create(), 0);
  }

  /**
   * A log that has committed so many commands already, and whose replicas are all starting. With no
   * members, it waits to be founded.
   */
  public LogModel(
      String name,
      List<Integer> members,
      List<Integer> spares,
      SpillableMap<Long, Object> committed,
      long length) {
    this.name = name;
    this.committed = committed;
    this.length = length;
    saved = length;
    begun = length > 0;
    this.members = List.copyOf(members);
    involved.addAll(members);
    members.forEach(node -> replicas.put(node, new ModelReplica(node)));
    spares.forEach(node -> replicas.put(node, new ModelReplica(node)));
  }

  /** A log in which these commands have committed, for invariants to look at. */
  public static LogModel holding(String name, List<Integer> nodes, List<Object> committed) {
    var log = new LogModel(name, nodes, List.of());
    committed.forEach(command -> log.committed.put(++log.length, command));
    return log;
  }

  public List<Integer> members() {
    return members;
  }

  public String name() {
    return name;
  }

  /** The nodes that run a replica, member or not. */
  public List<Integer> nodes() {
    return List.copyOf(replicas.keySet());
  }

  public List<Object> committed() {
    return LongStream.rangeClosed(1, length).mapToObj(committed::get).toList();
  }

  /** The node whose leadership a majority supports, or {@link Log#NOBODY}. */
  public int leader() {
    return supported ? newest : NOBODY;
  }

  /** Whether some replica has been deposed and has not said so. */
  public boolean hasStaleLeader() {
    return replicas.values().stream().anyMatch(each -> each.leading && each.node != leader());
  }

  /** Whether no proposal is on its way, and every running member has applied everything. */
  public boolean isSettled() {
    return proposed.isEmpty()
        && members.stream()
            .map(replicas::get)
            .allMatch(each -> each.gone || (each.open && each.applied == length));
  }

  @Override
  public void receive(Log.Request request, Context context) {
    ModelReplica replica = replicas.get(context.self().node());
    if (replica.closing && !(request instanceof Log.Closed)) {
      return;
    }
    switch (request) {
      case Log.Bootstrap(List<Integer> founders) -> {
        if (members.isEmpty()) {
          members = founders;
          involved.addAll(founders);
        }
      }
      case Log.ListedInTopology _,
          Log.DiskRolledBack _,
          Log.DiskInDoubt _,
          Log.TrustSince _,
          Log.DiskVouched _ -> {}
      case Log.SetFitness _ -> {}
      case Log.VerifyDependency _,
          Log.DependenciesVerified _,
          Log.RollbackCheck _,
          Log.RollbackCheckResult _,
          Log.DeferredCheckResult _ -> {}
      case Log.ForceRestart _, Log.ForceIfUnchanged _ ->
          throw new UnexpectedInput("no promise spans a forced restart");
      case Log.Retire _ -> replica.retiring = true;
      case Log.Closed() -> {
        Require.ofSender(replica.closing, "Closed answers Closing");
        replica.erasing = true;
      }
      case Log.Open(long applied, _) -> {
        Require.ofSender(!replica.open, "Open answers a start or a Fetch, once");
        Require.ofSender(applied <= length, "a client holds only committed commands");
        replica.open = true;
        replica.advanceTo(applied);
        saved = Math.max(saved, applied);
      }
      case Log.Applied(long position) ->
          Require.ofSender(position <= replica.applied, "a client takes only what it was given");
      case Log.Checkpointed(long position) -> {
        Require.ofSender(position <= replica.applied, "a client saves only what it has applied");
        saved = Math.max(saved, position);
      }
      case Log.Propose(long leadership, Object command) -> {
        if (replica.isIn(leadership) && replica.node == newest) {
          proposed.add(command);
        }
      }
      case Log.ConfirmLeadership(long leadership, long id) -> {
        if (replica.isIn(leadership) && replica.node == leader()) {
          replica.confirmable.add(id);
        }
      }
      case Log.KeepLeadership _, Log.SnapshotChunkSent _ -> {}
      case Log.CatchUp(List<Integer> learners, _) -> {
        Require.ofSender(replicas.keySet().containsAll(learners), "learners run replicas");
        involved.addAll(learners);
      }
      case Log.ChangeMembers change -> {
        List<Integer> wanted = change.members();
        Require.ofSender(
            !wanted.isEmpty() && replicas.keySet().containsAll(wanted), "members run replicas");
        if (replica.isIn(change.leadership())) {
          involved.addAll(wanted);
          replica.wanted = replica.node == newest ? change : null;
        }
      }
    }
  }

  @Override
  public void crashed(int node, Crash crash) {
    var fresh = new ModelReplica(node);
    fresh.gone = crash == Crash.FOR_GOOD;
    replicas.put(node, fresh);
    begun = true;
    restarts += crash.damagesDisk() ? 1 : 0;
    leave(node);
  }

  /**
   * Terms and the names of recovery points are the real log's own, and {@link LogSafetyMonitor}
   * judges a leader's dependencies. What the owner tells a replica only lets an election go on.
   */
  @Override
  public Optional<Object> abstractionOf(Object message) {
    return switch (message) {
      case Log.BecameLeader(long leadership, LeadershipStart(LogDependency start, _, _, _)) ->
          Optional.of(
              new Log.BecameLeader(
                  leadership,
                  new LeadershipStart(
                      LogDependency.startOf(start.shard()).after(start.position()))));
      case Log.ListedInTopology _,
          Log.DiskInDoubt _,
          Log.TrustSince _,
          Log.DiskVouched _,
          Log.CaughtUp _,
          Log.DependencyMessage _ ->
          Optional.empty();
      default -> Optional.of(message);
    };
  }

  @Override
  public void offer(Actions actions) {
    if (supported) {
      actions.mishap("depose the leader", context -> supported = false);
    }
    for (int node : actions.among(Integer.class, replicas.keySet())) {
      offerRetirement(replicas.get(node), actions);
    }
    for (int node : actions.among(Integer.class, involved)) {
      ModelReplica replica = replicas.get(node);
      if (replica.open) {
        offerApply(replica, actions);
        offerFollow(replica, actions);
        if (replica.leading) {
          offerAnswers(replica, actions);
        } else {
          offerLead(replica, actions);
          offerFetch(replica, actions);
        }
      }
    }
  }

  private void offerRetirement(ModelReplica replica, Actions actions) {
    int node = replica.node;
    if (replica.erasing) {
      actions.will(
          "erase at " + node,
          context -> {
            replicas.put(node, new ModelReplica(node));
            context.at(Log.REPLICA.at(node, name)).send(Log.OWNER.at(node, name), new Log.Erased());
          });
    } else if (replica.retiring && !replica.closing) {
      actions.will(
          "close at " + node,
          context -> {
            replica.closing = true;
            replica.open = false;
            replica.follow(NOBODY);
            leave(node);
            tell(replica, new Log.Closing(), context);
          });
    }
  }

  private void offerApply(ModelReplica replica, Actions actions) {
    String step = "apply at " + replica.node;
    Consumer<ModelContext> apply = context -> apply(replica, context);
    if (replica.leading && replica.node != newest) {
      if (replica.applied < replica.leadershipEnd) {
        actions.may(step, apply);
      }
    } else if (replica.applied < length) {
      offer(actions, replica.owed == 0 || !canFetch(replica), step, apply);
    } else if (!proposed.isEmpty() && (!supported || replica.node == newest)) {
      offer(actions, supported, step, apply);
    }
  }

  private void apply(ModelReplica replica, ModelContext context) {
    if (replica.applied == length) {
      committed.put(++length, proposed.removeFirst());
      if (committed.get(length) instanceof Log.HasDependencies command) {
        command
            .dependencies()
            .forEach(it -> dependencies.merge(it.shard(), it, LogDependency::orLater));
      }
    }
    Object command = committed.get(replica.applied + 1);
    replica.advanceTo(replica.applied + 1);
    tell(replica, new Log.Apply(replica.applied, command), context);
  }

  private void offerLead(ModelReplica replica, Actions actions) {
    if (!supported && replica.applied == length) {
      String step = "lead at " + replica.node;
      if (begun ? members.contains(replica.node) : members.getFirst() == replica.node) {
        actions.will(step, context -> takeOver(replica, context));
      } else {
        actions.mishap(step, context -> takeOver(replica, context));
      }
    }
    if (begun) {
      actions.mishap(
          "announce a lost leadership at " + replica.node, context -> announce(replica, context));
    }
  }

  private void takeOver(ModelReplica replica, ModelContext context) {
    if (newest != NOBODY) {
      replicas.get(newest).leadershipEnd = length;
    }
    proposed.clear();
    newest = replica.node;
    supported = true;
    begun = true;
    announce(replica, context);
  }

  private void announce(ModelReplica replica, ModelContext context) {
    replica.leading = true;
    replica.hint = NOBODY;
    var position = new LogDependency(ReplicaGroup.idOf(name), 0, restarts, 0, replica.applied);
    var start = new LeadershipStart(position, List.copyOf(dependencies.values()), 0);
    tell(replica, new Log.BecameLeader(++replica.leaderships, start), context);
  }

  private void offerAnswers(ModelReplica replica, Actions actions) {
    for (long id : actions.among(Long.class, replica.confirmable)) {
      offer(
          actions,
          replica.node == leader(),
          "confirm " + id + " at " + replica.node,
          context -> {
            replica.confirmable.removeIf(each -> each <= id);
            tell(replica, new Log.LeadershipConfirmed(replica.leaderships, id), context);
          });
    }
    if (replica.wanted != null) {
      offer(
          actions,
          replica.node == leader(),
          "change the members at " + replica.node,
          context -> changeMembers(replica, context));
    }
  }

  private void changeMembers(ModelReplica replica, ModelContext context) {
    members = replica.wanted.members();
    long epoch = replica.wanted.epoch();
    replica.wanted = null;
    if (replica.node == newest && !members.contains(newest)) {
      supported = false;
    }
    tell(replica, new Log.MembersChanged(replica.leaderships, members, epoch), context);
  }

  private void offerFollow(ModelReplica replica, Actions actions) {
    var hints = new ArrayList<>(involved);
    hints.add(NOBODY);
    for (int hint : actions.among(Integer.class, hints)) {
      if (hint == replica.node || (hint == replica.hint && !replica.leading)) {
        continue;
      }
      String step = "follow " + (hint == NOBODY ? "nobody" : hint) + " at " + replica.node;
      Consumer<ModelContext> follow =
          context -> {
            replica.follow(hint);
            leave(replica.node);
            tell(replica, new Log.BecameFollower(hint), context);
          };
      if (hint == leader() && (supported || replica.leading)) {
        actions.will(step, follow);
      } else {
        actions.mishap(step, follow);
      }
    }
  }

  private void offerFetch(ModelReplica replica, Actions actions) {
    for (long position : actions.among(Long.class, new PositionRange(replica.applied + 1, saved))) {
      for (int from : involved) {
        if (from == replica.node) {
          continue;
        }
        var fetchSnapshot = new Log.FetchSnapshot(from, position);
        String step = "fetch " + position + " from " + from + " at " + replica.node;
        Consumer<ModelContext> ask =
            context -> {
              replica.open = false;
              replica.owed = fetchSnapshot.atLeast();
              tell(replica, fetchSnapshot, context);
            };
        if (position == replica.owed && replicas.get(from).applied >= position) {
          actions.will(step, ask);
        } else {
          actions.mishap(step, ask);
        }
      }
    }
  }

  /** While another client has what this one was told to fetch, progress rests on the copy. */
  private boolean canFetch(ModelReplica replica) {
    return replicas.values().stream().anyMatch(other -> other.applied >= replica.owed);
  }

  private void leave(int node) {
    if (node == newest) {
      newest = NOBODY;
      supported = false;
    }
  }

  private void tell(ModelReplica replica, Log.Notice notice, ModelContext context) {
    context.at(Log.REPLICA.at(replica.node, name)).send(Log.CLIENT.at(replica.node, name), notice);
  }

  private static void offer(
      Actions actions, boolean certain, String name, Consumer<ModelContext> step) {
    if (certain) {
      actions.will(name, step);
    } else {
      actions.may(name, step);
    }
  }
}
