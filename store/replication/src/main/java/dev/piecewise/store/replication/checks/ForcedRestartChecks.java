package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.log.Log;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * After a member is lost for good, an operator forces any one survivor to restart the log. Earlier
 * commands may be lost, but from then on all clients must hold the same state, and be served.
 */
final class ForcedRestartChecks {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final Bounds BOUNDS = Bounds.standard().timers(30).duplicates(2);

  private ForcedRestartChecks() {}

  static List<Check> all() {
    Search trouble = Search.deep(BOUNDS.crashes(2).damagedDisks(1), 100_000, 150);
    return List.of(
        check("replication.forced-restart", false)
            .reaches(
                "a crash comes between the skip and the new log", ForcedRestartChecks::isResuming)
            .search(Search.deep(BOUNDS.crashes(4).damagedDisks(1), 1_500, 400)),
        check("replication.forced-restart.table-ahead", true)
            .search(
                Search.deep(BOUNDS.crashes(1), 1_000, 400)
                    .from(
                        "a member is lost, and a table has outlived its log and is ahead of the"
                            + " rest",
                        ForcedRestartChecks::isTableAhead,
                        trouble,
                        4)));
  }

  private static Check check(String name, boolean afterALostLog) {
    Piece clients =
        Piece.model("clients and operator")
            .share(() -> new Clients(afterALostLog), MEMBERS.stream().map(Log.CLIENT::at).toList());
    return Check.named(name)
        .of(Replicas.real(Group.NAME, MEMBERS).and(clients))
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK, Crash.EMPTY_DISK, Crash.FOR_GOOD))
        .damageOnlyWhen("no recovery has begun", it -> !it.only(Clients.class).hasForced)
        .reachesMark("forced restart", "snapshot installed")
        .patience(10_000)
        .finishes("one client leads, and all hold its state", it -> it.only(Clients.class).agree());
  }

  private static boolean isResuming(View view) {
    Clients clients = view.only(Clients.class);
    return States.any(
        view,
        replica -> {
          Client client = clients.running.get(replica.node());
          return replica.forcing() && !client.hasEverOpened && client.state.position() > 1 << 30;
        });
  }

  private static boolean isTableAhead(View view) {
    Clients clients = view.only(Clients.class);
    long longestLog =
        States.statuses(view).stream().mapToLong(it -> it.stored()).max().orElse(Long.MAX_VALUE);
    return clients.running.size() == 2
        && !clients.hasForced
        && States.statuses(view).size() == 2
        && clients.highestPosition() > longestLog;
  }

  /** A client's state is the list of the commands that made it. */
  private record State(long position, List<Object> commands) {}

  private static final class Client {
    /** Each command is saved at once, and the state outlives even the loss of the log's disk. */
    State state = new State(0, List.of());

    boolean open;
    boolean hasEverOpened;
    boolean hasLeader;
    long reign;
    Log.Fetch fetch;
  }

  private static final class Clients implements SharedModel<Log.Notice> {
    private static final int MOST_COMMANDS = 3;
    private static final String LOOK = "the operator looks";
    private static final Duration OPERATOR_PATIENCE = Duration.ofSeconds(10);

    /** Whether the operator acts only once a survivor has lost its log, and forces the other. */
    private final boolean afterALostLog;

    private final TreeMap<Integer, Client> running = new TreeMap<>();

    /** By position, the state that was reached under a leader since the last forced restart. */
    private final TreeMap<Long, State> agreed = new TreeMap<>();

    private int commandsLeft = MOST_COMMANDS;
    private int lastCommand;

    /** The replica that the operator forces. It stays the same for as long as it lives. */
    private int chosen = Log.NOBODY;

    private int lostLog = Log.NOBODY;
    private boolean hasForced;
    private boolean operatorLooks = true;

    Clients(boolean afterALostLog) {
      this.afterALostLog = afterALostLog;
      MEMBERS.forEach(node -> running.put(node, new Client()));
    }

    boolean agree() {
      return operatorStaysAway()
          || (running.values().stream().filter(client -> client.reign > 0).count() == 1
              && running.values().stream().map(client -> client.state).distinct().count() == 1);
    }

    private boolean operatorStaysAway() {
      return running.isEmpty() || (afterALostLog && lostLog == Log.NOBODY);
    }

    long highestPosition() {
      return running.values().stream().mapToLong(it -> it.state.position()).max().orElse(0);
    }

    @Override
    public void receive(Log.Notice notice, Context context) {
      Client client = running.get(context.self().node());
      switch (notice) {
        case Log.Apply(long position, Object command) -> apply(client, position, command);
        case Log.Lead(long reign) -> {
          client.reign = reign;
          client.hasLeader = true;
        }
        case Log.Follow(int leader) -> {
          client.reign = 0;
          client.hasLeader = leader != Log.NOBODY;
        }
        case Log.Fetch fetch -> client.fetch = fetch;
        case Log.SkipTo(long position) -> {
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
      restarted.state = running.remove(node).state;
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
      running.forEach(
          (node, client) -> {
            if (!client.open) {
              actions.will("open at " + node, step -> open(node, step));
            } else if (client.fetch != null) {
              actions.will("copy at " + node, step -> copy(node, step));
            } else if (client.reign > 0 && commandsLeft > 0) {
              actions.may("propose at " + node, step -> propose(node, step));
            }
          });
    }

    private void open(int node, ModelContext step) {
      running.get(node).open = true;
      running.get(node).hasEverOpened = true;
      send(node, new Log.Open(running.get(node).state.position()), step);
    }

    private void copy(int node, ModelContext step) {
      Client client = running.get(node);
      Client source = running.get(client.fetch.from());
      if (source != null && source.state.position() >= client.fetch.atLeast()) {
        client.state = source.state;
      }
      client.fetch = null;
      open(node, step);
    }

    private void propose(int node, ModelContext step) {
      commandsLeft--;
      send(node, new Log.Propose(running.get(node).reign, ++lastCommand), step);
    }

    private void forceIfLeaderless(ModelContext step) {
      operatorLooks = false;
      step.setTimer(LOOK, OPERATOR_PATIENCE);
      List<Integer> survivors = List.copyOf(running.keySet());
      int node = chosen == Log.NOBODY ? choose(survivors, step) : chosen;
      if (!running.get(node).hasLeader) {
        chosen = node;
        hasForced = true;
        send(node, new Log.ForceRestart(survivors, highestPosition()), step);
      }
    }

    private int choose(List<Integer> survivors, ModelContext step) {
      List<Integer> withLogs = survivors.stream().filter(node -> node != lostLog).toList();
      return step.choose(afterALostLog && !withLogs.isEmpty() ? withLogs : survivors);
    }

    private static void send(int node, Log.Request request, ModelContext step) {
      step.at(Log.CLIENT.at(node)).send(Log.REPLICA.at(node), request);
    }
  }
}
