package dev.piecewise.store.admin;

import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.admin.WitnessStatus.State;
import dev.piecewise.store.identity.link.WitnessClient;
import dev.piecewise.store.identity.quorum.Procedure;
import dev.piecewise.store.identity.quorum.Table;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Inspected;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.Witnesses;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** What the subcommands that talk to witnesses share. */
final class WitnessProcedures {
  static final Duration SILENCE = Duration.ofSeconds(3);

  private WitnessProcedures() {}

  /** Ends the verb if the procedure fails. */
  static Table run(WitnessClient client, Procedure procedure) throws InterruptedException {
    return switch (client.run(procedure)) {
      case Procedure.Done(Table table) -> table;
      case Procedure.Failed(String reason) -> throw failure(reason, client);
    };
  }

  static Exit failure(String reason, WitnessClient client) {
    Collection<String> problems = client.problems();
    return new Exit(
        Exit.FAILED,
        reason + (problems.isEmpty() ? "" : " (" + String.join("; ", problems) + ")") + ".");
  }

  static Optional<Table> tableIn(Answer answer) {
    return answer.reply() instanceof Inspected inspected ? inspected.table() : Optional.empty();
  }

  /** What is at each of these addresses, for the described cluster. */
  static Map<String, State> statesOf(
      WitnessClient client, Collection<String> addresses, ClusterConfig config) {
    Map<String, Answer> answers = client.inspect(addresses, SILENCE);
    var own =
        answers.values().stream()
            .flatMap(it -> tableIn(it).stream())
            .filter(
                it ->
                    config.founding() == null || it.founding().id().equals(config.founding().id()))
            .toList();
    var newest =
        own.stream().map(Table::set).reduce((one, other) -> other.isNewerThan(one) ? other : one);
    return addresses.stream()
        .collect(
            Collectors.toMap(
                address -> address,
                address -> {
                  Answer answer = answers.get(address);
                  if (answer == null) {
                    return State.DOWN;
                  } else if (tableIn(answer).isEmpty()) {
                    return State.EMPTY;
                  }
                  boolean isMember =
                      own.contains(tableIn(answer).get())
                          && newest.orElseThrow().has(answer.name());
                  return isMember ? State.UP : State.FOREIGN;
                }));
  }

  /** Nodes cannot tell why a witness gives them no lease, and none may be running. */
  static Status askedDirectly(Status status, ClusterConfig config, ClusterSecret secret) {
    try (WitnessClient client = Witnesses.client(config.connectivity(), secret)) {
      List<String> addresses = status.witnesses().stream().map(WitnessStatus::address).toList();
      Map<String, State> states = statesOf(client, addresses, config);
      return status.withWitnesses(
          status.witnesses().stream()
              .map(it -> it.state() == State.UP ? it : it.in(states.get(it.address())))
              .toList());
    }
  }

  static String announce(Table table, boolean isLocal) {
    String addresses = table.set().addresses().stream().sorted().collect(Collectors.joining(","));
    return "The witnesses are %s.%s"
        .formatted(
            addresses, isLocal ? "" : " Put these in each node's description, or in --witnesses.");
  }
}
