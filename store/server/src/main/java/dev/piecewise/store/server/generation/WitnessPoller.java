package dev.piecewise.store.server.generation;

import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ClusterSettings;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import dev.piecewise.store.server.witness.WitnessAccess;
import dev.piecewise.store.server.witness.WitnessFile;
import dev.piecewise.store.server.witness.WitnessFolder;
import dev.piecewise.store.server.witness.WitnessForwarding;
import dev.piecewise.store.server.witness.WitnessRedirect;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;

/** Reads what the witness has against a running node: a later generation, or a later start. */
public final class WitnessPoller {
  /** The latest file of a witness, and if it has been opened, the successor that it names. */
  private record Sighting(WitnessFile.Name name, boolean opened, Optional<String> successor) {}

  private final WitnessAccess access;
  private final WitnessForwarding forwarding;
  private final LongConsumer onGeneration;
  private final ObjLongConsumer<DiskMark> onMark;
  private final ObjLongConsumer<List<DiskMark>> onListing;

  /** By location. */
  private final Map<String, Sighting> sightings = new ConcurrentHashMap<>();

  private volatile String location;
  private final WitnessRedirect redirect;

  /**
   * Makes a poller.
   *
   * @param access one of its own, so that no read waits behind a write
   * @param onGeneration is given each generation that is read
   * @param onMark is given the marks of all nodes, with their generation
   * @param onListing is then given all that the nodes have put there themselves, at once
   */
  public WitnessPoller(
      WitnessAccess access,
      WitnessForwarding forwarding,
      String location,
      WitnessRedirect redirect,
      LongConsumer onGeneration,
      ObjLongConsumer<DiskMark> onMark,
      ObjLongConsumer<List<DiskMark>> onListing) {
    this.access = access;
    this.forwarding = forwarding;
    this.location = location;
    this.redirect = redirect;
    this.onGeneration = onGeneration;
    this.onMark = onMark;
    this.onListing = onListing;
  }

  public void moveTo(String witness) {
    location = witness;
  }

  public String location() {
    return location;
  }

  /**
   * Completes once the present witness has been read. It fails if the cluster has none.
   *
   * @param wasAway whether the node may have missed something, so that a listing is not enough
   */
  CompletableFuture<Void> read(boolean wasAway) {
    return read(redirect.target().orElse(location), wasAway, WitnessForwarding.MOST_HOPS);
  }

  /** A node that has been away may know only a former witness. */
  private CompletableFuture<Void> read(String witness, boolean wasAway, int hops) {
    if (witness.equals(Witness.NONE)) {
      return CompletableFuture.failedFuture(new IOException("the cluster has no witness"));
    } else if (hops < 0) {
      return CompletableFuture.failedFuture(new IOException("no successor is the present witness"));
    }
    return access
        .submit(witness, folder -> sight(witness, folder, wasAway))
        .thenCompose(
            seen ->
                seen.successor()
                    .map(next -> read(next, wasAway, hops - 1))
                    .orElseGet(() -> CompletableFuture.completedFuture(null)));
  }

  /**
   * A listing is enough while a witness gets new records. One that has stopped may be a former one,
   * so its last is opened, once.
   */
  private Sighting sight(String witness, WitnessFolder folder, boolean wasAway) throws IOException {
    WitnessFile.Name name = folder.latestName();
    onGeneration.accept(name.generation());
    List<DiskMark> listed = folder.starts(name.generation());
    listed.forEach(mark -> onMark.accept(mark, name.generation()));
    onListing.accept(listed, name.generation());
    Sighting before = sightings.get(witness);
    boolean isSame = before != null && before.name().equals(name);
    if (isSame && before.opened()) {
      return before;
    }
    boolean opens = isSame || wasAway || before == null;
    Optional<WitnessRecord> record = opens ? forwarding.recordIn(folder) : Optional.empty();
    record.ifPresent(it -> it.marks().forEach(mark -> onMark.accept(mark, name.generation())));
    if (wasAway && record.isPresent()) {
      record.get().topology().members().stream()
          .filter(member -> member.role() == ClusterMember.Role.REMOVED)
          .forEach(
              member ->
                  onMark.accept(
                      new DiskMark(member.id(), PeerStarts.REMOVED, 0, 0), name.generation()));
    }
    var now = new Sighting(name, opens, record.flatMap(it -> successorIn(it, witness)));
    sightings.put(witness, now);
    return now;
  }

  /** A witness that was left for none says no more than any other former one. */
  private static Optional<String> successorIn(WitnessRecord record, String witness) {
    return record
        .successorOf(witness)
        .or(
            () ->
                record
                    .topology()
                    .settings()
                    .map(ClusterSettings::witness)
                    .filter(Witness.NONE::equals));
  }
}
