package dev.piecewise.store.admin;

import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "split",
    sortOptions = false,
    description = {
      "Gives a shard's upper slots to a new shard, while it serves. Returns when that is done.",
      "Repeating a split at the same slot changes nothing."
    })
public final class SplitCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SHARD", description = "The shard's id.")
  private int shard;

  @Option(
      names = "--at",
      paramLabel = "SLOT",
      description = "The new shard's first slot. Default: the middle one.")
  private Integer at;

  @Mixin private ChangeOptions change;

  @Override
  public Integer call() throws InterruptedException {
    return change.make(
        at == null ? List.of("SPLIT", shard) : List.of("SPLIT", shard, at),
        done ->
            "Shard %d has the slots of shard %d from %d on."
                .formatted(done.child(), shard, done.at()));
  }
}
