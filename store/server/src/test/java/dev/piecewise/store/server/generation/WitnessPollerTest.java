package dev.piecewise.store.server.generation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ClusterSettings;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import dev.piecewise.store.server.node.RecordingPlan;
import dev.piecewise.store.server.witness.WitnessAccess;
import dev.piecewise.store.server.witness.WitnessFolder;
import dev.piecewise.store.server.witness.WitnessForwarding;
import dev.piecewise.store.server.witness.WitnessRedirect;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WitnessPollerTest {
  private static final String FOUNDING = "0123456789abcdef";
  private static final long GENERATION = Generation.idAfter(0, 5);

  private static final Codec CODEC = RecordingPlan.codec();
  private static final WitnessForwarding FORWARDING = new WitnessForwarding(CODEC);

  @TempDir Path data;
  private final AtomicLong uptime = new AtomicLong();
  private final AtomicLong read = new AtomicLong(-1);
  private final AtomicLong tries = new AtomicLong();
  private WitnessFolder witness;
  private WitnessAccess access;
  private WitnessPoller poller;
  private NodeLease lease;
  private final Set<Integer> silent = ConcurrentHashMap.newKeySet();

  @BeforeEach
  void claim() throws IOException {
    witness = new WitnessFolder(data.resolve("witness"), FOUNDING);
    witness.reserve(0);
    // With no timeout, one operation that hangs stands for a share on which all do.
    access = new WitnessAccess(data, FOUNDING, Duration.ofDays(1));
  }

  private LeaseRenewer renewer(LongSupplier clock) {
    lease = new NodeLease(clock);
    poller =
        new WitnessPoller(
            access,
            FORWARDING,
            "witness",
            new WitnessRedirect(data),
            read::set,
            (mark, generation) -> lease.fence().onStartOnRecord(generation, mark.serial()),
            (_, _) -> {});
    var peers =
        new LeaseRenewer.Peers(
            List.of(1, 2),
            true,
            peer ->
                silent.contains(peer)
                    ? new CompletableFuture<>()
                    : CompletableFuture.completedFuture(null));
    return new LeaseRenewer(
        lease,
        poller,
        () -> {
          tries.incrementAndGet();
          return Optional.of(peers);
        },
        clock);
  }

  @Test
  void afterAPauseThereIsNoLeaseBeforeTheWitnessHasBeenRead() throws Exception {
    silent.add(1);
    try (var renewer = renewer(uptime::get)) {
      await(lease::isHeld);
      witness.beginAfter(0, GENERATION);
      pause();
      assertThat(renewer.hasTriedLately()).isFalse();
      assertThat(lease.isHeld()).isFalse();

      renewer.start();
      await(lease::isHeld);
      assertThat(read).hasValue(GENERATION);
    }
  }

  @Test
  void aNodeThatKnowsOnlyAFormerWitnessReadsItsSuccessor() throws Exception {
    try (var renewer = renewer(uptime::get)) {
      nameASuccessor("next");
      new WitnessFolder(data.resolve("next"), FOUNDING).claimForRecovery(GENERATION);
      pause();

      renewer.start();
      await(() -> read.get() == GENERATION);
      assertThat(poller.location()).isEqualTo("witness");
    }
  }

  @Test
  void aFormerWitnessGivesNoLease() throws Exception {
    nameASuccessor("next");
    try (var _ = renewer(uptime::get)) {
      assertThat(lease.isHeld()).isFalse();
    }
  }

  /** B386. */
  @Test
  void norDoesOneThatWasLeftForNone() throws Exception {
    nameASuccessor(Witness.NONE);
    try (var _ = renewer(uptime::get)) {
      assertThat(lease.isHeld()).isFalse();
    }
  }

  @Test
  void aWitnessThatHangsDoesNotStopService() throws Exception {
    var release = new CompletableFuture<Void>();
    var _ = access.submit("witness", _ -> release.join());
    try (var renewer = renewer(uptime::get)) {
      renewer.start();
      for (int leases = 0; leases < 7; leases++) {
        assertThat(isHeldAfterRunningOn()).isTrue();
      }
      assertThat(read).hasValue(-1);
    } finally {
      release.complete(null);
    }
  }

  /** B373. The queue of a location holds 16. */
  @Test
  void readsDoNotQueueUpAtASlowWitness() throws Exception {
    var release = new CompletableFuture<Void>();
    var _ = access.submit("witness", _ -> release.join());
    try (var renewer = renewer(uptime::get)) {
      renewer.start();
      for (int leases = 0; leases < 6; leases++) {
        assertThat(isHeldAfterRunningOn()).isTrue();
      }
      assertThat(access.submit("witness", _ -> true)).isNotDone();
    } finally {
      release.complete(null);
    }
  }

  /** B238. */
  @Test
  void withoutTheWitnessAndOnePeerOnlyAnOperatorGivesALeaseAndOnlyForThatOutage() throws Exception {
    DurableFiles.erase(witness.path());
    silent.add(2);
    try (var renewer = renewer(uptime::get)) {
      renewer.start();
      await(renewer::hasTriedLately);
      assertThat(lease.isHeld()).isFalse();
      assertThat(lease.awaited()).containsExactly(2);

      lease.resume();
      assertThat(isHeldAfterRunningOn()).isTrue();
      silent.clear();
      assertThat(isHeldAfterRunningOn()).isTrue();
      silent.add(2);
      assertThat(isHeldAfterRunningOn()).isFalse();
    }
  }

  /** B237. */
  @Test
  void aLaterStartOfItsIdEndsTheLeaseUntilTheNodeHasTakenTheRecordBack() throws Exception {
    try (var renewer = renewer(uptime::get)) {
      lease.fence().onOwnMark(new DiskMark(0, 1, 11, 0));
      var record = new WitnessRecord(1, Topology.NONE, List.of(new DiskMark(0, 2, 22, 0)));
      witness.write(0, 1, Bytes.wrap(CODEC.encode(record)));
      pause();
      renewer.start();
      await(lease.fence()::isReplaced);
      assertThat(isHeldAfterAPause(renewer)).isFalse();

      lease.fence().onOwnMark(new DiskMark(0, 3, 11, 1));
      assertThat(lease.isHeld()).isTrue();
    }
  }

  /** B237. */
  @Test
  void soDoesTheRemovalOfItsIdDuringAPause() throws Exception {
    try (var renewer = renewer(uptime::get)) {
      lease.fence().onOwnMark(new DiskMark(0, 1, 11, 0));
      var removed =
          new ClusterMember(
              0, 1, new ClusterMember.Addresses("a:1", "a:2"), ClusterMember.Role.REMOVED);
      var record = new WitnessRecord(1, new Topology(1, List.of(removed), List.of()), List.of());
      witness.write(0, 1, Bytes.wrap(CODEC.encode(record)));
      pause();
      renewer.start();
      await(lease.fence()::isReplaced);
      assertThat(isHeldAfterAPause(renewer)).isFalse();
    }
  }

  @Test
  void aTryThatAPauseHasCutInTwoDoesNotCount() {
    try (var renewer = renewer(() -> uptime.getAndAdd(NodeLease.VALIDITY.toMillis()))) {
      assertThat(renewer.hasTriedLately()).isFalse();
      assertThat(lease.isHeld()).isFalse();
    }
  }

  private void nameASuccessor(String successor) throws IOException {
    var settings = new ClusterSettings(1, successor, List.of("witness"));
    var moved = new Topology(1, List.of(), List.of(), Optional.of(settings), Optional.empty());
    witness.write(0, 1, Bytes.wrap(CODEC.encode(new WitnessRecord(1, moved, List.of()))));
  }

  private boolean isHeldAfterAPause(LeaseRenewer renewer) throws InterruptedException {
    pause();
    await(renewer::hasTriedLately);
    return lease.isHeld();
  }

  /** For as long as a lease lasts, with the witness out of reach and no pause. */
  private boolean isHeldAfterRunningOn() throws InterruptedException {
    for (long second = 0; second < NodeLease.VALIDITY.toSeconds(); second++) {
      long before = tries.get();
      uptime.addAndGet(1_000);
      await(() -> tries.get() > before);
    }
    return lease.isHeld();
  }

  private void pause() {
    uptime.addAndGet(NodeLease.VALIDITY.toMillis());
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
