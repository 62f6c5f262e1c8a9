package dev.piecewise.checker.oracle.systems;

import dev.piecewise.machine.Crash;
import java.util.List;

/** What may go wrong, and how often. */
public record Weather(
    Network network,
    List<Crash> crashKinds,
    List<Integer> crashingNodes,
    int crashes,
    int damagedDisks,
    int duplicates,
    int timers,
    int mishaps,
    int inFlight,
    int queued) {
  public static final int UNLIMITED = Integer.MAX_VALUE;

  public enum Network {
    REORDERING,
    LOSSY,
    STICKY
  }

  public Weather on(Network other) {
    return new Weather(
        other,
        crashKinds,
        crashingNodes,
        crashes,
        damagedDisks,
        duplicates,
        timers,
        mishaps,
        inFlight,
        queued);
  }

  public Weather crashing(List<Crash> kinds, List<Integer> nodes) {
    return new Weather(
        network,
        kinds,
        nodes,
        crashes,
        damagedDisks,
        duplicates,
        timers,
        mishaps,
        inFlight,
        queued);
  }

  public Weather holding(int remote, int local) {
    return new Weather(
        network,
        crashKinds,
        crashingNodes,
        crashes,
        damagedDisks,
        duplicates,
        timers,
        mishaps,
        remote,
        local);
  }

  /** Without the bounds that a calm continuation ignores. */
  public Weather calmed() {
    return new Weather(
        network,
        crashKinds,
        crashingNodes,
        crashes,
        damagedDisks,
        duplicates,
        UNLIMITED,
        mishaps,
        UNLIMITED,
        UNLIMITED);
  }

  /** With no bound but that on crashes, which is what a plan's claim needs. */
  public Weather unrationed() {
    return new Weather(
        network,
        crashKinds,
        crashingNodes,
        crashes,
        crashes,
        0,
        UNLIMITED,
        UNLIMITED,
        UNLIMITED,
        UNLIMITED);
  }
}
