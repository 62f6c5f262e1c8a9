package dev.piecewise.store.node;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.runtime.MachineBinding;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.NodeSettings;
import dev.piecewise.runtime.StartRefused;
import dev.piecewise.runtime.StorageKind;
import dev.piecewise.runtime.Uptime;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.identity.RunFile;
import dev.piecewise.store.identity.generation.GenerationState;
import dev.piecewise.store.identity.generation.NodeGeneration;
import dev.piecewise.store.identity.lease.IdentityControl;
import dev.piecewise.store.identity.lease.IdentitySettings;
import dev.piecewise.store.identity.lease.IdentityStatus;
import dev.piecewise.store.identity.lease.NodeIdentity;
import dev.piecewise.store.identity.link.WitnessClient;
import dev.piecewise.store.identity.quorum.Epoch;
import dev.piecewise.store.identity.quorum.Procedure;
import dev.piecewise.store.identity.quorum.Survey;
import dev.piecewise.store.identity.quorum.Table;
import dev.piecewise.store.identity.quorum.WitnessLink;
import dev.piecewise.store.identity.quorum.WitnessSet;
import dev.piecewise.store.identity.version.NodeVersion;
import dev.piecewise.store.identity.version.VersionAdmission;
import dev.piecewise.store.replication.Raft;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Connects a node's {@link NodeIdentity} with its witnesses, its {@link NodeGeneration} and its
 * sockets. It keeps the identity's last status, which every thread reads before it sends.
 */
final class IdentityWiring implements Machine<IdentityControl.Notice>, AutoCloseable {
  static final List<Interface<?>> IDENTITY =
      List.of(Identity.NODE, IdentityControl.CONTROL, WitnessLink.CLIENT);

  /** Clients wait for so long before they are refused, since a renewal is one round trip. */
  private static final long GRACE_MILLIS = 1_000;

  private static final long NEVER = Long.MIN_VALUE;
  private static final Duration SEAL_LIMIT = Duration.ofSeconds(2);

  /** Where {@code up} puts witnesses. Such a cluster takes its own along to another port. */
  private static final String LOCAL_WITNESSES = "127.0.70.";

  private final ClusterConfig config;
  private final Path folder;
  private final NodeGeneration generation;
  private final CountDownLatch sealed = new CountDownLatch(1);
  private final AtomicBoolean hasClaimed = new AtomicBoolean();

  /** When the present lapse was first noticed. */
  private final AtomicLong lapsedAtMillis = new AtomicLong(NEVER);

  private volatile IdentityStatus status = IdentityStatus.OPENING;
  private volatile boolean isStopped;

  /** These are null or empty until the node serves. */
  private Node node;

  private WitnessClient client;
  private IdentitySettings settings;
  private Consumer<Throwable> onFailure;
  private Optional<RunFile> runFile = Optional.empty();

  IdentityWiring(ClusterConfig config, int id, Path folder) throws IOException {
    this.config = config;
    this.folder = folder;
    generation = new NodeGeneration(folder, Node.hasStores(folder), id, config.peerAddresses());
  }

  NodeGeneration generation() {
    return generation;
  }

  IdentityStatus status() {
    return status;
  }

  NodeSettings applyTo(NodeSettings others, NodeVersion version) {
    return others
        .admission(new VersionAdmission(version, generation))
        .discardingStores(generation.state().stores() == GenerationState.Stores.ABANDONED);
  }

  /** They run apart from all other machines, so that no load delays a renewal. */
  List<MachineBinding> bindings() {
    return List.of(
        MachineBinding.of(new Blueprint(IDENTITY, _ -> new NodeIdentity(settings)))
            .storing(StorageKind.SHARED_LOG)
            .placedApart(),
        MachineBinding.of(_ -> client.link(node::send), WitnessLink.LINK).placedApart(),
        MachineBinding.of(_ -> this, IdentityControl.HOST).placedApart());
  }

  /** Comes before the node's machines start. */
  void connect(Node opened, ClusterSecret secret, Consumer<Throwable> failures) {
    node = opened;
    onFailure = failures;
    client = Witnesses.client(config, node.id(), secret);
    runFile = RunFile.lock(folder, config.founding().id(), node.id());
    runFile.ifPresent(file -> node.onLogSynced(file::noteSync));
    settings =
        new IdentitySettings(
            config.founding().id(),
            Witnesses.addressesOf(config),
            config.node(node.id()).peer().toString(),
            config.peerAddresses(),
            isLocal(),
            node.place(),
            runFile.map(RunFile::ended).orElse(Epoch.NONE),
            runFile.stream()
                .flatMapToLong(it -> it.lastSync().stream())
                .anyMatch(node::logEndedWith),
            generation.state().current().id(),
            generation.state().pending());
    node.sendOnlyWhile(this::holdsLease);
    node.restrict(this::maySend);
    generation.listen(new GenerationListener());
  }

  private boolean isLocal() {
    return config.witnesses().stream().anyMatch(it -> it.host().startsWith(LOCAL_WITNESSES));
  }

  /** A hello may have changed the generation before this machine and the identity existed. */
  @Override
  public void start(Context context) {
    tellGeneration();
  }

  /** Synchronized, or an earlier state could be told after a later one. */
  private synchronized void tellGeneration() {
    GenerationState state = generation.state();
    control(new IdentityControl.InGeneration(state.current().id(), state.pending()));
  }

  @Override
  public void receive(IdentityControl.Notice notice, Context context) {
    switch (notice) {
      case IdentityStatus latest -> publish(latest);
      // Storing it waits for the disk, and renewals must not.
      case IdentityControl.GenerationFound(long found) ->
          Thread.startVirtualThread(() -> generation.learn(found));
    }
  }

  private void publish(IdentityStatus latest) {
    IdentityStatus before = status;
    if (!latest.epoch().equals(before.epoch())) {
      runFile.ifPresent(file -> file.note(latest.epoch()));
    }
    status = latest;
    if (latest.state() == IdentityStatus.State.SERVING) {
      lapsedAtMillis.set(NEVER);
    }
    if (latest.state() != before.state()) {
      switch (latest.state()) {
        case STOPPED -> sealed.countDown();
        case REPLACED ->
            onFailure.accept(
                new HistoryAbandoned(
                    "Another process may have run with this node's id, so it starts again."));
        case FOREIGN ->
            onFailure.accept(
                new StartRefused(
                    ("%s is of founding %s, but %s. Give this node its own folder or an empty one."
                            + " If this folder is the right one, name its witnesses instead.")
                        .formatted(folder, config.founding().id(), latest.problem())));
        default -> {}
      }
    }
  }

  /** Whether what the node's machines have said until now may be passed on. */
  boolean holdsLease() {
    return status.lease().isHeldAt(Uptime.SYSTEM.getAsLong(), System.currentTimeMillis())
        && !isStopped
        && !generation.isStopping();
  }

  /** False for the moment that the node needs to learn whether it has a lease, or to stop. */
  boolean mayServe() {
    if (holdsLease()) {
      return true;
    }
    long now = Uptime.SYSTEM.getAsLong();
    if (lapsedAtMillis.compareAndSet(NEVER, now)) {
      control(new IdentityControl.RenewNow());
    }
    long since = lapsedAtMillis.get();
    return !generation.isStopping() && (since == NEVER || now - since >= GRACE_MILLIS);
  }

  /**
   * A replica on an old or unvouched disk may take part in an election. It leads or answers a
   * leader only once the witnesses have that disk's mark, so that the disk before it is then known
   * to be old.
   */
  private boolean maySend(Object message) {
    if (status.isClaimed()
        || !(message instanceof Raft.FromLeader || message instanceof Raft.Reply)) {
      return true;
    } else if (holdsLease()) {
      claim();
    }
    return false;
  }

  void claim() {
    if (!hasClaimed.getAndSet(true)) {
      node.send(Identity.NODE.at(node.id()), new Identity.Claim());
    }
  }

  /** Their addresses, as far as the node knows them. */
  List<String> witnesses() {
    IdentityStatus now = status;
    List<String> members = now.set().addresses();
    if (members.isEmpty() || (isLocal() && !members.containsAll(now.answering()))) {
      return Witnesses.addressesOf(config);
    }
    return now.answering().size() == members.size() ? now.answering() : members;
  }

  void use(WitnessSet set) {
    control(new IdentityControl.UseSet(set));
  }

  /** Blocks. Empty if no majority of the witnesses answers, or they are another cluster's. */
  Optional<Table> survey() {
    try {
      return client.run(new Survey(witnesses())) instanceof Procedure.Done(Table table)
          ? Optional.of(table).filter(it -> it.founding().id().equals(config.founding().id()))
          : Optional.empty();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  /** Lets nothing more leave the node, and stores that, so that no later start waits for it. */
  void seal() throws InterruptedException {
    isStopped = true;
    control(new IdentityControl.Stop());
    var _ = sealed.await(SEAL_LIMIT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void control(IdentityControl.Command command) {
    node.send(IdentityControl.CONTROL.at(node.id()), command);
  }

  @Override
  public void close() {
    isStopped = true;
    generation.close();
    if (client != null) {
      client.close();
    }
    runFile.ifPresent(RunFile::close);
  }

  private final class GenerationListener implements NodeGeneration.Listener {
    @Override
    public void changed() {
      tellGeneration();
      var _ = node.reviewPeers();
    }

    @Override
    public void restart(String reason) {
      onFailure.accept(new HistoryAbandoned(reason));
    }

    @Override
    public void removed() {
      onFailure.accept(new NodeRemoved(node.id()));
    }

    @Override
    public void unknown(String reason) {
      onFailure.accept(new StartRefused(reason));
    }

    @Override
    public void failed(UncheckedIOException failure) {
      onFailure.accept(failure);
    }
  }
}
