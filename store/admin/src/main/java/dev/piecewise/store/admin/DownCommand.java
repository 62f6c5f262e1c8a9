package dev.piecewise.store.admin;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "down", description = "Stops a local cluster, keeping its data.")
public final class DownCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private FolderOption where;

  @Override
  public Integer call() throws Exception {
    LocalCluster cluster = LocalCluster.in(where.folder());
    cluster.down();
    spec.commandLine().getOut().printf("Stopped. The data is in %s.%n", cluster.folder().path());
    return Exit.HELD;
  }
}
