package dev.piecewise.store.replication.checks;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.log.Log;
import java.util.List;
import java.util.TreeMap;

/**
 * What the replicas of one log are told about their disks, which is always true. A start on an
 * intact disk may be proved or not, and an operator may vouch for a disk that was never damaged.
 */
final class AnyDiskProofs implements SharedModel<Object> {
  static final Interface<Object> ADDRESS = Interface.of("disk proofs", Object.class);

  private static final class Disk {
    long trustSince;
    boolean isIntact;
    boolean wasEverDamaged;
    boolean isTold;
    boolean mayBeVouched;
    boolean isGone;
  }

  private final String log;
  private final TreeMap<Integer, Disk> disks = new TreeMap<>();

  AnyDiskProofs(String log, List<Integer> nodes) {
    this.log = log;
    nodes.forEach(node -> disks.put(node, new Disk()));
  }

  boolean hasToldAll() {
    return disks.values().stream().allMatch(disk -> disk.isTold);
  }

  @Override
  public void receive(Object message, Context context) {}

  @Override
  public void crashed(int node, Crash crash) {
    Disk disk = disks.get(node);
    disk.isIntact = !crash.damagesDisk() && (disk.isTold || disk.isIntact);
    disk.wasEverDamaged |= crash.damagesDisk();
    disk.isGone = crash == Crash.FOR_GOOD;
    disk.isTold = false;
    disk.mayBeVouched = false;
  }

  @Override
  public void offer(Actions actions) {
    disks.forEach(
        (node, disk) -> {
          if (!disk.isTold && !disk.isGone) {
            offerWord(node, disk, actions);
          } else if (disk.mayBeVouched) {
            actions.may("vouch for the disk of " + node, step -> vouch(node, disk, step));
          }
        });
  }

  private void offerWord(int node, Disk disk, Actions actions) {
    if (disk.isIntact) {
      actions.will("prove the start of " + node, step -> tell(node, disk, step));
    }
    actions.will(
        "leave the start of " + node + " unproved",
        step -> {
          disk.mayBeVouched = disk.trustSince > 0 && !disk.wasEverDamaged;
          disk.trustSince++;
          tell(node, disk, step);
        });
  }

  private void tell(int node, Disk disk, ModelContext step) {
    disk.isTold = true;
    send(node, new Log.TrustSince(disk.trustSince), step);
  }

  private void vouch(int node, Disk disk, ModelContext step) {
    disk.mayBeVouched = false;
    send(node, new Log.DiskVouched(List.copyOf(disks.keySet())), step);
  }

  private void send(int node, Log.Request request, ModelContext step) {
    step.at(ADDRESS.at(node)).send(Log.REPLICA.at(node, log), request);
  }
}
