package dev.piecewise.store.admin;

import dev.piecewise.store.backup.KeySource;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.Connectivity;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "up",
    sortOptions = false,
    description = {
      "Starts or resumes a local cluster, a process for each node and witness.",
      "Returns when every shard serves. A new cluster has --nodes 3 --shards 16 --coordinators 0"
          + " --witnesses 1 --port 7400, unless told otherwise. A resumed one keeps what it had."
    })
public final class UpCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private FolderOption where;
  @Mixin private ShapeOptions shape;
  @Mixin private LoadOptions load;

  @Option(
      names = "--secure",
      description = "From now on, serves only clients that log in: see docs/security.md.")
  private boolean secure;

  @Option(names = "--insecure", description = "Undoes an earlier --secure, and any TLS.")
  private boolean insecure;

  @Override
  public Integer call() throws Exception {
    shape.connectBy(
        before -> {
          Connectivity own = where.tls.forNode(insecure ? Connectivity.PLAIN : before);
          return secure ? own.secured() : own;
        });
    ClusterFolder folder = where.folder();
    Optional<KeySource> keys = load.source();
    LocalCluster cluster;
    try (var _ =
        new Progress(
            spec.commandLine().getErr(), () -> ClusterProgress.ofStart(folder, keys.isPresent()))) {
      cluster = LocalCluster.up(folder, shape, keys, LocalCluster.Tenure.UNTIL_STOPPED);
    }
    ClusterConfig config = cluster.config();
    spec.commandLine()
        .getOut()
        .printf(
            "%d shards serve on %d nodes, from %s.%nTry: redis-cli -p %d%n",
            cluster.survey().atlas().shards().size(),
            config.ids().size(),
            cluster.folder().path(),
            config.node(config.ids().getFirst()).client().port());
    Optional.ofNullable(config.node(config.ids().getFirst()).http())
        .ifPresent(http -> spec.commandLine().getOut().printf("Status page: http://%s/%n", http));
    return Exit.HELD;
  }
}
