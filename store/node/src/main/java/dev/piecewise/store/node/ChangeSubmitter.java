package dev.piecewise.store.node;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.TopologyChange;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * An adapter that puts operators' requests to the node's placement desk. It waits only a moment for
 * each answer, and the operator asks again under the same id, here or at any other node.
 */
final class ChangeSubmitter implements Machine<Placement.Answer> {
  private static final int MOST_WAITING = 64;
  private static final Duration WAIT = Duration.ofMillis(500);

  private final Map<Long, CompletableFuture<Optional<ChangeOutcome>>> waiting =
      new ConcurrentHashMap<>();
  private final Node node;
  private final Ref<Placement.Answer> self;

  ChangeSubmitter(Node node) {
    this.node = node;
    self = node.attach(Placement.DESK.at(node.id()), _ -> this, Placement.CLIENT);
  }

  /**
   * Takes the words of {@code PIECEWISE CHANGE}, from the id on.
   *
   * @throws IllegalArgumentException if they name no change
   */
  CompletableFuture<ChangeReport> ask(List<String> words) {
    ClusterConfig.require(
        words.size() >= 3 || (words.size() == 2 && declaresALoss(words.getLast())),
        "CHANGE takes an id, a verb and its arguments");
    ClusterConfig.require(waiting.size() < MOST_WAITING, "too many changes are waiting");
    long id = Long.parseLong(words.getFirst());
    TopologyChange topologyChange = parse(words.get(1), words.subList(2, words.size()));
    return submit(id, topologyChange)
        .thenApply(outcome -> outcome.map(ChangeReport::of).orElse(ChangeReport.PENDING));
  }

  /** Empty if no answer comes in a moment. */
  CompletableFuture<Optional<ChangeOutcome>> submit(long id, TopologyChange topologyChange) {
    var answer = waiting.computeIfAbsent(id, _ -> new CompletableFuture<>());
    node.send(Placement.DESK.at(node.id()), new Placement.Ask(id, topologyChange, self));
    return answer
        .completeOnTimeout(Optional.empty(), WAIT.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> waiting.remove(id, answer));
  }

  @Override
  public void receive(Placement.Answer answer, Context context) {
    var waiter = waiting.get(answer.id());
    if (waiter != null) {
      waiter.complete(Optional.of(answer.outcome()));
    }
  }

  private static boolean declaresALoss(String verb) {
    return verb.equalsIgnoreCase("LOST") || verb.equalsIgnoreCase("ABANDONED");
  }

  static TopologyChange parse(String verb, List<String> arguments) {
    String name = verb.toUpperCase(Locale.ROOT);
    if (name.equals("JOIN")) {
      ClusterConfig.require(
          arguments.size() == 3, "JOIN takes a client address, a peer address and true or false");
      var member =
          new ClusterConfig.Member(
              Address.parse(arguments.get(0)), Address.parse(arguments.get(1)), false, true);
      return new TopologyChange.Join(member.addresses(), Boolean.parseBoolean(arguments.get(2)));
    }
    if (declaresALoss(name)) {
      return new TopologyChange.DeclareLost(
          arguments.stream().map(Integer::valueOf).distinct().toList(), name.equals("ABANDONED"));
    }
    ClusterConfig.require(arguments.size() <= 16, "a change has a few arguments");
    int subject = Integer.parseInt(arguments.getFirst());
    List<Integer> rest = arguments.stream().skip(1).map(Integer::valueOf).toList();
    return switch (name) {
      case "SPLIT" -> new TopologyChange.Split(subject, rest.stream().findFirst());
      case "RESPLIT" -> {
        ClusterConfig.require(rest.size() == 2, "RESPLIT takes a shard, a slot and a child");
        yield new TopologyChange.SplitAgain(subject, rest.getFirst(), rest.getLast());
      }
      case "MOVE" -> new TopologyChange.Move(subject, rest);
      case "LEAD" -> {
        ClusterConfig.require(rest.size() == 1, "LEAD takes a shard and a node");
        yield new TopologyChange.Lead(subject, rest.getFirst());
      }
      case "UNPIN" -> new TopologyChange.Unpin(subject);
      case "DRAIN" -> new TopologyChange.Drain(subject);
      case "UNDRAIN" -> new TopologyChange.Undrain(subject);
      case "REMOVE" -> new TopologyChange.Remove(subject);
      default -> throw new IllegalArgumentException("there is no such change");
    };
  }
}
