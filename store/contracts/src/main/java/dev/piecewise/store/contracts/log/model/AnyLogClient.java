package dev.piecewise.store.contracts.log.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.Log;
import java.util.List;
import java.util.TreeMap;

/**
 * The clients of all the replicas of one log, doing whatever the contract allows. They are one
 * model so that they share a budget, and so that one can copy only what another really has.
 *
 * <p>Each also lists its replica as it starts, in the owner's place. A listing that came at any
 * time would multiply the states.
 */
public final class AnyLogClient implements SharedModel<Log.Notice> {
  /**
   * The most that all the clients ask for in a run.
   *
   * @param changes the members to ask for, in turn
   * @param pace stands for {@link Log#PACE}, which no search would reach
   * @param commandBytes the size that each command states, or 0 for commands that state none
   */
  public record Demand(
      int proposals,
      int confirms,
      int saves,
      List<List<Integer>> changes,
      int pace,
      int commandBytes) {
    public Demand(int proposals, int confirms, int saves) {
      this(proposals, confirms, saves, List.of(), Log.PACE, 0);
    }

    public Demand changing(List<List<Integer>> members) {
      return new Demand(proposals, confirms, saves, members, pace, commandBytes);
    }

    public Demand atPace(int commands) {
      return new Demand(proposals, confirms, saves, changes, commands, commandBytes);
    }

    public Demand sized(int bytes) {
      return new Demand(proposals, confirms, saves, changes, pace, bytes);
    }

    private Object command(int number) {
      return commandBytes == 0 ? "c" + number : new SizedCommand(number, commandBytes);
    }
  }

  private record SizedCommand(int number, int sizeBytes) implements Log.Sized {}

  /** The client on one node. Only {@code saved} and {@code rolledBack} outlast a crash. */
  private static final class Client {
    long saved;
    boolean rolledBack;
    boolean gone;
    boolean started;
    long applied;
    int untakenBytes;
    Log.FetchSnapshot fetchSnapshot;

    /** The leadership that it is in, or 0. */
    long leadership;

    int unapplied;
    long asked;
    long confirmed;
    List<Integer> wanted;
  }

  private final String name;
  private final Demand demand;
  private final TreeMap<Integer, Client> clients = new TreeMap<>();
  private int proposals;
  private int confirms;
  private int saves;
  private int changes;

  public AnyLogClient(String name, List<Integer> nodes, Demand demand) {
    this.name = name;
    this.demand = demand;
    nodes.forEach(node -> clients.put(node, new Client()));
  }

  /** How many requests have come out of the budget. */
  public int asked() {
    return proposals + confirms + saves + changes;
  }

  /** How many clients think that they lead. */
  public long leaders() {
    return clients.values().stream().filter(client -> client.leadership > 0).count();
  }

  public boolean leads(int node) {
    return clients.get(node).leadership > 0;
  }

  public long applied(int node) {
    return clients.get(node).applied;
  }

  public long saved(int node) {
    return clients.get(node).saved;
  }

  public long highestApplied() {
    return clients.values().stream().mapToLong(client -> client.applied).max().orElseThrow();
  }

  /** How many nodes have crashed for good. */
  public long gone() {
    return clients.values().stream().filter(client -> client.gone).count();
  }

  public boolean isGone(int node) {
    return clients.get(node).gone;
  }

  /** Whether one client leads, and has the answer to all that it asked in its leadership. */
  public boolean isServed(List<Integer> members) {
    return leaders() == 1
        && clients.values().stream()
            .allMatch(
                each ->
                    each.unapplied == 0
                        && each.confirmed == each.asked
                        && !awaitsChange(each, members));
  }

  @Override
  public void receive(Log.Notice notice, Context context) {
    Client client = clients.get(context.self().node());
    switch (notice) {
      case Log.Apply(long position, _) -> {
        client.applied = position;
        client.unapplied -= client.leadership > 0 ? 1 : 0;
        client.untakenBytes += demand.commandBytes();
        if (position % demand.pace() == 0 || client.untakenBytes >= Log.PACE_BYTES) {
          client.untakenBytes = 0;
          context.send(context.self(Log.REPLICA), new Log.Applied(position));
        }
      }
      case Log.BecameLeader(long leadership, _) -> client.leadership = leadership;
      case Log.BecameFollower _ -> {
        client.leadership = 0;
        client.unapplied = 0;
        client.asked = 0;
        client.confirmed = 0;
        client.wanted = null;
      }
      case Log.LeadershipConfirmed(_, long id) -> client.confirmed = id;
      case Log.Closing _ -> throw new UnexpectedInput("a log closes only when it is retired");
      case Log.SkipTo _ -> throw new UnexpectedInput("a log skips only when it is forced to");

      case Log.FetchSnapshot fetchSnapshot -> client.fetchSnapshot = fetchSnapshot;
      case Log.MembersChanged(_, var members, _) -> {
        if (members.equals(client.wanted)) {
          client.wanted = null;
        }
      }
    }
  }

  @Override
  public void crashed(int node, Crash crash) {
    Client before = clients.get(node);
    var after = new Client();
    after.gone = crash == Crash.FOR_GOOD;
    after.saved = crash == Crash.EMPTY_DISK || after.gone ? 0 : before.saved;
    after.rolledBack = after.saved > 0 && (crash == Crash.OLDER_DISK || before.rolledBack);
    clients.put(node, after);
  }

  @Override
  public void offer(Actions actions) {
    clients.forEach(
        (node, client) -> {
          if (client.gone) {
            return;
          }
          if (!client.started) {
            offerStart(node, client, actions);
          } else if (client.fetchSnapshot != null) {
            offerCopy(node, client, actions);
          } else {
            offerSave(node, client, actions);
          }
          if (client.leadership > 0) {
            offerRequests(node, client, actions);
          }
        });
  }

  /** A change may wait for ever if it adds a node which is gone, or would leave no majority. */
  private boolean awaitsChange(Client client, List<Integer> members) {
    return client.wanted != null
        && client.wanted.stream().noneMatch(node -> isGone(node) && !members.contains(node))
        && 2 * client.wanted.stream().filter(this::isGone).count() < client.wanted.size();
  }

  private void offerStart(int node, Client client, Actions actions) {
    for (long each = client.rolledBack ? 0 : client.saved; each <= client.saved; each++) {
      long position = each;
      actions.will(
          "open after " + position + " at " + node, context -> open(node, position, context));
    }
  }

  private void offerCopy(int node, Client client, Actions actions) {
    long copied = clients.get(client.fetchSnapshot.from()).applied;
    if (copied >= client.fetchSnapshot.atLeast()) {
      actions.will("copy at " + node, context -> open(node, copied, context));
      actions.may("give up copying at " + node, context -> open(node, client.applied, context));
    } else {
      actions.will("give up copying at " + node, context -> open(node, client.applied, context));
    }
  }

  private void offerSave(int node, Client client, Actions actions) {
    if (saves < demand.saves() && client.applied > client.saved) {
      actions.may(
          "save at " + node,
          context -> {
            saves++;
            client.saved = client.applied;
            ask(node, new Log.Checkpointed(client.saved), context);
          });
    }
  }

  private void offerRequests(int node, Client client, Actions actions) {
    if (proposals < demand.proposals()) {
      actions.may(
          "propose at " + node,
          context -> {
            client.unapplied++;
            ask(node, new Log.Propose(client.leadership, demand.command(++proposals)), context);
          });
    }
    if (confirms < demand.confirms()) {
      actions.may(
          "confirm at " + node,
          context -> {
            confirms++;
            ask(node, new Log.ConfirmLeadership(client.leadership, ++client.asked), context);
          });
    }
    if (changes < demand.changes().size()) {
      actions.may(
          "change the members at " + node,
          context -> {
            client.wanted = demand.changes().get(changes++);
            ask(node, new Log.ChangeMembers(client.leadership, client.wanted, changes), context);
          });
    }
  }

  private void open(int node, long position, ModelContext context) {
    Client client = clients.get(node);
    if (!client.started) {
      ask(node, SoleLogOwner.LISTING, context);
    }
    client.started = true;
    client.rolledBack = false;
    client.fetchSnapshot = null;
    client.applied = position;
    client.untakenBytes = 0;
    client.saved = position;
    ask(node, new Log.Open(position), context);
  }

  private void ask(int node, Log.Request request, ModelContext context) {
    context.at(Log.CLIENT.at(node, name)).send(Log.REPLICA.at(node, name), request);
  }
}
