package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.replication.RaftEntry;
import dev.piecewise.store.replication.ReplicaStatus;
import dev.piecewise.store.replication.Replication;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * After a member is lost for good, an operator forces any one survivor to restart the log. Earlier
 * commands may be lost, but from then on all clients must hold the same state, and be served.
 *
 * <p>With no operator they must hold the same state throughout, however many logs are lost or go
 * back, since their own state outlives those logs.
 */
final class ForcedRestartChecks {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final Bounds BOUNDS = Bounds.standard().timers(30).duplicates(2);

  private ForcedRestartChecks() {}

  static List<Check> all() {
    Search trouble = Search.deep(BOUNDS.crashes(2).damagedDisks(1), 100_000, 150);
    return List.of(
        check("replication.forced-restart", Occasion.LOST_MEMBER)
            .reaches(
                "a crash comes between the skip and the new log", ForcedRestartChecks::isResuming)
            .search(Search.deep(BOUNDS.crashes(4).damagedDisks(1), 1_500, 400)),
        check("replication.forced-restart.table-ahead", Occasion.LOST_LOG)
            .search(
                Search.deep(BOUNDS.crashes(1), 1_000, 400)
                    .from(
                        "a member is lost, and a table has outlived its log and is ahead of the"
                            + " rest",
                        ForcedRestartChecks::isTableAhead,
                        trouble,
                        4)),
        afterTwoLosses(
            "replication.logs-behind-their-tables", "nothing", (_, it) -> it.stored() == 0),
        afterTwoLosses(
            "replication.uncommitted-tail-beside-a-table",
            "another",
            ForcedRestartChecks::holdsAnother),
        salvaging());
  }

  /** Every crash before the recovery costs a client its state, which its log has forgotten. */
  private static Check salvaging() {
    Search losingTables =
        Search.deep(BOUNDS.crashes(3), 50_000, 60)
            .from(
                "every log has forgotten a command",
                ForcedRestartChecks::haveAllForgotten,
                Search.deep(BOUNDS, 50_000, 200),
                4);
    return safeUntilForced("replication.forced-restart.salvage")
        .of(RaftPieces.real(RaftScenario.NAME, MEMBERS).and(clients(Occasion.LOST_TABLES)))
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK))
        .reaches("a client skips a gap", view -> view.only(Clients.class).hasSkippedAGap)
        .reachesMark("forced restart", "forced restart given up", "snapshot installed")
        .patience(10_000)
        .finishes("one client leads, and all hold its state", it -> it.only(Clients.class).agree())
        .search(
            Search.deep(BOUNDS.crashes(2), 1_000, 400)
                .from(
                    "no client holds what the logs have forgotten",
                    view ->
                        haveAllForgotten(view) && view.only(Clients.class).highestPosition() == 0,
                    losingTables,
                    4));
  }

  private static boolean haveAllForgotten(View view) {
    return RaftStates.statuses(view).stream().filter(it -> it.forgotten() > 0).count()
        == MEMBERS.size();
  }

  /** Two logs have a command, and go back to before it. At most one is seen to be lost. */
  private static Check afterTwoLosses(
      String name, String what, BiPredicate<View, ReplicaStatus> third) {
    Predicate<View> lags =
        view ->
            view.only(Clients.class).highestPosition() == 1
                && RaftStates.any(
                    view, it -> it.trusted() && it.applied() == 0 && third.test(view, it));
    Search damaging =
        Search.deep(BOUNDS.crashes(2).damagedDisks(2), 50_000, 12)
            .from(
                "a command is committed, and one replica has " + what,
                lags,
                Search.deep(BOUNDS, 50_000, 200),
                8);
    return Check.named(name)
        .of(RaftPieces.real(RaftScenario.NAME, MEMBERS).and(clients(Occasion.LOST_MEMBER)))
        .faults(Faults.lossy().crashing(Crash.EMPTY_DISK, Crash.OLDER_DISK))
        .reachesMark("log below a floor")
        .search(
            Search.deep(BOUNDS.crashes(1), 500, 200)
                .from(
                    "only a table has the command",
                    lags.and(ForcedRestartChecks::haveTwoGoneBack),
                    damaging,
                    4));
  }

  private static Piece clients(Occasion occasion) {
    return Piece.model("clients and operator")
        .share(
            () -> new Clients(occasion),
            MEMBERS.stream().map(node -> Log.CLIENT.at(node, RaftScenario.NAME)).toList());
  }

  private static Check safeUntilForced(String name) {
    return RaftInvariants.addTo(
        Check.named(name),
        view ->
            view.only(Clients.class).hasForced ? List.of() : List.of(RaftStates.replicas(view)));
  }

  private static Check check(String name, Occasion occasion) {
    return safeUntilForced(name)
        .of(RaftPieces.real(RaftScenario.NAME, MEMBERS).and(clients(occasion)))
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK, Crash.EMPTY_DISK, Crash.FOR_GOOD))
        .damageOnlyWhen("no recovery has begun", it -> !it.only(Clients.class).hasForced)
        .reachesMark("forced restart", "snapshot installed")
        .patience(10_000)
        .finishes("one client leads, and all hold its state", it -> it.only(Clients.class).agree());
  }

  private static boolean isResuming(View view) {
    Clients clients = view.only(Clients.class);
    return RaftStates.any(
        view,
        replica -> {
          Client client = clients.running.get(replica.node());
          return replica.forcing() && !client.hasEverOpened && client.state.position() > 1 << 30;
        });
  }

  private static boolean isTableAhead(View view) {
    Clients clients = view.only(Clients.class);
    long longestLog =
        RaftStates.statuses(view).stream()
            .mapToLong(it -> it.stored())
            .max()
            .orElse(Long.MAX_VALUE);
    return clients.running.size() == 2
        && !clients.hasForced
        && RaftStates.statuses(view).size() == 2
        && clients.highestPosition() > longestLog;
  }

  private static boolean holdsAnother(View view, ReplicaStatus replica) {
    Map<Bytes, Object> disk = view.durableDisk(Log.REPLICA.at(replica.node(), RaftScenario.NAME));
    return replica.stored() == 1
        && Replication.entryIn(disk, replica.lastIndex())
            instanceof RaftEntry.Command(Object command)
        && view.only(Clients.class).running.values().stream()
            .noneMatch(client -> client.state.commands().contains(command));
  }

  private static boolean haveTwoGoneBack(View view) {
    List<ReplicaStatus> all = RaftStates.statuses(view);
    return view.crashes() == 2
        && all.stream().filter(it -> !it.trusted() && it.stored() == 0).count() == 2
        && all.stream().filter(ReplicaStatus::refilling).count() < 2;
  }

  /** What the operator waits for. */
  private enum Occasion {
    LOST_MEMBER,
    /** A survivor has also lost its log, and the other is forced. */
    LOST_LOG,
    /** No client holds what the logs have forgotten, so one is told to salvage. */
    LOST_TABLES
  }

  private record Numbered(long stamp) implements Log.Stamped {}

  /** A client's state is the list of the commands that made it. */
  private record State(long position, List<Object> commands) {
    Log.Open opening() {
      return new Log.Open(
          position, commands.isEmpty() ? Log.NO_STAMP : Log.stampOf(commands.getLast()));
    }
  }

  private static final class Client {
    /** Each command is saved at once, and the state outlives even the loss of the log's disk. */
    State state = new State(0, List.of());

    boolean open;
    boolean hasEverOpened;
    boolean hasLeader;
    long leadership;
    Log.FetchSnapshot fetchSnapshot;

    /** Whether a copy that no client can serve has gone on for long enough. */
    boolean givesUp;

    boolean hasGivenUp;
  }

  private static final class Clients implements SharedModel<Log.Notice> {
    private static final int MOST_COMMANDS = 3;
    private static final String LOOK = "the operator looks";
    private static final Duration OPERATOR_PATIENCE = Duration.ofSeconds(10);

    private final Occasion occasion;

    private final TreeMap<Integer, Client> running = new TreeMap<>();

    /** By position, the state that was reached under a leader since the last forced restart. */
    private final TreeMap<Long, State> agreed = new TreeMap<>();

    private int commandsLeft = MOST_COMMANDS;
    private int lastCommand;

    /** The replica that the operator forces. It stays the same for as long as it lives. */
    private int chosen = Log.NOBODY;

    private int lostLog = Log.NOBODY;
    private boolean hasForced;
    private boolean hasSkippedAGap;
    private boolean operatorLooks = true;

    Clients(Occasion occasion) {
      this.occasion = occasion;
      MEMBERS.forEach(node -> running.put(node, new Client()));
    }

    boolean agree() {
      return operatorStaysAway()
          || (running.values().stream().filter(client -> client.leadership > 0).count() == 1
              && running.values().stream().map(client -> client.state).distinct().count() == 1);
    }

    private boolean operatorStaysAway() {
      return running.isEmpty() || (occasion == Occasion.LOST_LOG && lostLog == Log.NOBODY);
    }

    long highestPosition() {
      return running.values().stream().mapToLong(it -> it.state.position()).max().orElse(0);
    }

    @Override
    public void receive(Log.Notice notice, Context context) {
      Client client = running.get(context.self().node());
      switch (notice) {
        case Log.Apply(long position, Object command) -> {
          apply(client, position, command);
          if (occasion == Occasion.LOST_TABLES) {
            context.send(context.self(Log.REPLICA), new Log.Checkpointed(position));
          }
        }
        case Log.BecameLeader(long leadership, _) -> {
          client.leadership = leadership;
          client.hasLeader = true;
        }
        case Log.BecameFollower(int leader) -> {
          client.leadership = 0;
          client.hasLeader = leader != Log.NOBODY;
        }
        case Log.FetchSnapshot fetchSnapshot -> client.fetchSnapshot = fetchSnapshot;
        case Log.SkipTo(long position) -> {
          hasSkippedAGap |= client.hasGivenUp;
          client.state = new State(position, client.state.commands());
          client.open = false;
          agreed.clear();
          commandsLeft = MOST_COMMANDS + 1;
        }
        default -> {}
      }
    }

    private void apply(Client client, long position, Object command) {
      Require.ofSender(position == client.state.position() + 1, "commands have no gaps");
      List<Object> commands =
          Stream.concat(client.state.commands().stream(), Stream.of(command)).toList();
      client.state = new State(position, commands);
      if (client.hasLeader) {
        Require.ofSender(
            agreed.computeIfAbsent(position, _ -> client.state).equals(client.state),
            "clients at one position hold the same state");
      }
    }

    @Override
    public void remind(Object reminder, Context context) {
      operatorLooks = true;
    }

    @Override
    public void crashed(int node, Crash crash) {
      lostLog = crash.damagesDisk() ? node : lostLog;
      var restarted = new Client();
      State state = running.remove(node).state;
      if (occasion != Occasion.LOST_TABLES || hasForced) {
        restarted.state = state;
      }
      if (crash != Crash.FOR_GOOD) {
        running.put(node, restarted);
      } else if (node == chosen) {
        chosen = Log.NOBODY;
      }
    }

    @Override
    public void offer(Actions actions) {
      if (operatorLooks && !operatorStaysAway() && running.size() < MEMBERS.size()) {
        actions.will("look for a leader", this::forceIfLeaderless);
      }
      if (operatorLooks && occasion == Occasion.LOST_TABLES) {
        actions.will("look for lost tables", this::salvageIfStuck);
      }
      running.forEach(
          (node, client) -> {
            if (!client.open) {
              actions.will("open at " + node, step -> open(node, step));
            } else if (client.fetchSnapshot != null && (client.givesUp || !waitsInVain(client))) {
              actions.will("copy at " + node, step -> copy(node, step));
            } else if (client.leadership > 0 && commandsLeft > 0) {
              actions.may("propose at " + node, step -> propose(node, step));
            }
          });
    }

    /** Such a copy is given up only after a while, or a calm run would do nothing else. */
    private boolean waitsInVain(Client client) {
      return occasion == Occasion.LOST_TABLES
          && client.fetchSnapshot != null
          && running.get(client.fetchSnapshot.from()).state.position()
              < client.fetchSnapshot.atLeast();
    }

    private void open(int node, ModelContext step) {
      running.get(node).open = true;
      running.get(node).hasEverOpened = true;
      send(node, running.get(node).state.opening(), step);
    }

    private void copy(int node, ModelContext step) {
      Client client = running.get(node);
      Client source = running.get(client.fetchSnapshot.from());
      if (source != null && source.state.position() >= client.fetchSnapshot.atLeast()) {
        client.state = source.state;
      }
      client.hasGivenUp = waitsInVain(client);
      client.givesUp = false;
      client.fetchSnapshot = null;
      open(node, step);
    }

    private void propose(int node, ModelContext step) {
      commandsLeft--;
      send(node, new Log.Propose(running.get(node).leadership, new Numbered(++lastCommand)), step);
    }

    private void forceIfLeaderless(ModelContext step) {
      operatorLooks = false;
      step.setTimer(LOOK, OPERATOR_PATIENCE);
      List<Integer> survivors = List.copyOf(running.keySet());
      int node = chosen == Log.NOBODY ? choose(survivors, step) : chosen;
      if (!running.get(node).hasLeader) {
        chosen = node;
        hasForced = true;
        send(node, new Log.ForceRestart(survivors, highestPosition(), false), step);
      }
    }

    /** The replica may well have a leader, or be one, though none will ever leadership. */
    private void salvageIfStuck(ModelContext step) {
      operatorLooks = false;
      step.setTimer(LOOK, OPERATOR_PATIENCE);
      running.values().forEach(client -> client.givesUp = waitsInVain(client));
      if (running.values().stream().allMatch(it -> it.givesUp)
          && running.values().stream()
              .anyMatch(it -> it.fetchSnapshot.atLeast() > highestPosition())) {
        chosen = chosen == Log.NOBODY ? step.choose(MEMBERS) : chosen;
        hasForced = true;
        send(chosen, new Log.ForceRestart(MEMBERS, highestPosition(), true), step);
      }
    }

    private int choose(List<Integer> survivors, ModelContext step) {
      List<Integer> withLogs = survivors.stream().filter(node -> node != lostLog).toList();
      return step.choose(
          occasion == Occasion.LOST_LOG && !withLogs.isEmpty() ? withLogs : survivors);
    }

    private static void send(int node, Log.Request request, ModelContext step) {
      step.at(Log.CLIENT.at(node, RaftScenario.NAME))
          .send(Log.REPLICA.at(node, RaftScenario.NAME), request);
    }
  }
}
