package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.contracts.ops.Slots;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "locate", description = "Shows the slot, shard and leader of a key.")
public final class LocateCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private TargetOptions target;

  @Parameters(paramLabel = "KEY", description = "A key, or a transaction's id.")
  private String key;

  @Option(names = "--json", description = "Prints one JSON document.")
  private boolean json;

  /** Where a key is. The leader is null while its shard has none. */
  record Location(int slot, int shard, Integer leader) {
    @Override
    public String toString() {
      return "slot %d, shard %d, leader %s"
          .formatted(slot, shard, Objects.toString(leader, "none"));
    }
  }

  @Override
  public void run() {
    int slot = Slots.of(KeyArgument.asGiven(key));
    Status.Shard shard = target.status(spec.commandLine().getErr()::println).ownerOf(slot);
    var location = new Location(slot, shard.id(), shard.leader());
    spec.commandLine().getOut().println(json ? Json.write(location) : location);
  }
}
