package dev.piecewise.examples.microraft.driver;

import dev.piecewise.checker.drive.Driver;
import dev.piecewise.checker.drive.Host;
import dev.piecewise.examples.microraft.Setup;
import dev.piecewise.examples.microraft.Setup.Guard;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.transport.Transport;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * One life of one node. It is the library's executor and transport, and passes both to the host.
 */
final class Member implements Driver.Node, RaftNodeExecutor, Transport {
  private static final int SEEDS = 4;

  private final Group group;
  private final Setup setup;
  private final Host host;
  private final Store store;
  private final RaftNode node;

  Member(Group group, Host host, Store store) {
    this.group = group;
    this.host = host;
    this.store = store;
    setup = group.setup;
    RaftNode.RaftNodeBuilder builder =
        RaftNode.newBuilder()
            .setGroupId("group")
            .setConfig(config())
            .setExecutor(this)
            .setTransport(this)
            .setStore(store)
            .setStateMachine(new Replica(group))
            .setClock(host.clock())
            .setRandom(new Random(group.run.choose(SEEDS)));
    Optional<RestoredRaftState> restored = store.restore();
    restored.ifPresentOrElse(
        builder::setRestoredState,
        () ->
            builder
                .setLocalEndpoint(new Endpoint(host.node()))
                .setInitialGroupMembers(
                    Endpoint.first(setup.nodes()), Endpoint.first(setup.voters())));
    node = builder.build();
    group.run.require(!node.start().isCompletedExceptionally(), "a node starts");
    new Clients(group, node, restored.isPresent()).offerAt(host);
  }

  /** Timeouts are few periods long and the log is short, so that a run of few steps gets far. */
  private RaftConfig config() {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(2)
        .setCommitCountToTakeSnapshot(setup.has(Setup.Extra.SNAPSHOTS) ? 4 : 200)
        .setMaxPendingLogEntryCount(10)
        .setAppendEntriesRequestBatchSize(2)
        .setRaftNodeReportPublishPeriodSecs(3600)
        .build();
  }

  @Override
  public void receive(int from, Object message) {
    var raft = (RaftMessage) message;
    boolean answer =
        raft instanceof AppendEntriesSuccessResponse
            || raft instanceof AppendEntriesFailureResponse;
    boolean old = answer && raft.getTerm() < node.getTerm().getTerm();
    if (!(old && setup.has(Guard.DROPPING_OLD_ANSWERS))) {
      node.handle(raft);
    }
  }

  @Override
  public void crash() {
    store.crash();
    if (node.getStatus() == RaftNodeStatus.TERMINATED) {
      group.retired.add(host.node());
    }
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    host.send(((Endpoint) target).node(), message);
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  /** The library allows this to run at once, and calls it only when the node is idle. */
  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void submit(Runnable task) {
    host.submit(nameOf(task), task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    host.schedule(nameOf(task), Duration.of(delay, unit.toChronoUnit()), task);
  }

  /** A lambda's own name differs from one JVM to the next. */
  private static String nameOf(Runnable task) {
    return task.getClass().getNestHost().getSimpleName();
  }
}
