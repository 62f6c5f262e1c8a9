package dev.piecewise.store.admin;

import dev.piecewise.store.contracts.placement.ReplicaGroup;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "move",
    sortOptions = false,
    description = {
      "Moves a shard's replicas or its lead, while it serves. Returns when that is done.",
      "The shard is then pinned: only a repair or a drain moves it unasked. Repeating a move"
          + " changes nothing."
    })
public final class MoveCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SHARD", description = "The shard's id, or the word directory.")
  private String shard;

  @ArgGroup(multiplicity = "1")
  private Where where;

  @Mixin private ChangeOptions change;

  private static final class Where {
    @Option(
        names = "--to",
        paramLabel = "NODE",
        split = ",",
        description = "The nodes, as A,B,C. If any is new to the shard, the first is to lead.")
    List<Integer> to;

    @Option(
        names = "--lead",
        paramLabel = "NODE",
        description = "Has one of the shard's nodes lead it, whenever that is up and not slow.")
    Integer lead;

    @Option(names = "--unpin", description = "Lets the balancer move the shard again.")
    boolean unpin;
  }

  @Override
  public Integer call() throws InterruptedException {
    if (!shard.equals("directory")
        && !(shard.matches("\\d{1,10}") && Long.parseLong(shard) <= Integer.MAX_VALUE)) {
      throw new Exit(Exit.BAD_INPUT, "there is no shard " + shard + ".");
    }
    int id = ReplicaGroup.idOf(shard);
    String subject = id == ReplicaGroup.DIRECTORY ? "The directory" : "Shard " + id;
    if (where.unpin) {
      return change.make(List.of("UNPIN", id), _ -> subject + " is not pinned.");
    } else if (where.lead != null) {
      return change.make(
          List.of("LEAD", id, where.lead),
          _ -> subject + " is led by node " + where.lead + ".",
          ClusterProgress::ofChanges,
          cluster -> whyNotLed(id, where.lead, cluster.status()));
    } else if (where.to.size() > 9) {
      throw new Exit(
          Exit.BAD_INPUT, "a shard has three or five replicas, not " + where.to.size() + ".");
    }
    return change.make(
        Stream.concat(Stream.of("MOVE", id), where.to.stream()).toList(),
        _ -> subject + " is on nodes " + where.to + ".");
  }

  private static Optional<String> whyNotLed(int group, int node, Status status) {
    boolean leads =
        group == ReplicaGroup.DIRECTORY
            ? Objects.equals(status.directoryLeader(), node)
            : status.shards().stream()
                .anyMatch(it -> it.id() == group && Objects.equals(it.leader(), node));
    return leads
        ? Optional.empty()
        : Optional.of("node " + node + " will lead only once it is up, warm and not slow");
  }
}
