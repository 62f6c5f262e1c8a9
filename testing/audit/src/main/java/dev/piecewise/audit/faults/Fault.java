package dev.piecewise.audit.faults;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What the audit can do to a cluster. */
public enum Fault {
  KILL(Means.SIGNALS),
  KILL_TWO(Means.SIGNALS),
  KILL_ALL(Means.SIGNALS),
  PAUSE(Means.SIGNALS),
  PAUSE_ALL(Means.SIGNALS),
  /** A pause of each node in turn, too brief for one failover to end before the next. */
  STUTTER(Means.SIGNALS),

  CUT_OFF(Means.FIREWALL),
  CUT_INCOMING(Means.FIREWALL),
  CUT_OUTGOING(Means.FIREWALL),
  CUT_ONE_LINK(Means.FIREWALL),
  /** TCP's acknowledgements still pass, so messages keep flowing in the other direction. */
  CUT_MESSAGES_ONE_WAY(Means.FIREWALL),
  /** Throttled and lossy, so that messages come late and in bursts. */
  SLOW_LINKS(Means.FIREWALL),

  SLOW_DISK(Means.DISK_SHIM),
  FULL_DISK(Means.DISK_SHIM),
  FAILING_SYNC(Means.DISK_SHIM),
  /** On every node at once, so that no write may be acknowledged. */
  FAILING_SYNC_ALL(Means.DISK_SHIM),
  /** Writes and syncs never return. The status must say so, and another node is restarted by it. */
  HUNG_DISK(Means.DISK_SHIM),

  ERASED_FOLDER(Means.FILES),
  OLDER_FOLDER(Means.FILES),
  TORN_LOG(Means.FILES),
  FLIPPED_LOG(Means.FILES),
  FLIPPED_TABLE(Means.FILES),
  /** In the files that say which tables make up the saved state. */
  FLIPPED_SNAPSHOT(Means.FILES),
  /** From another cluster that was founded with the same name, shards and nodes. */
  FOREIGN_FOLDER(Means.FILES),

  /** The three former replicas of some shards are started at once on their old folders. */
  STALE_TOGETHER(Means.FILES),
  /** The same, while the three reach only each other. */
  STALE_TOGETHER_CUT_OFF(Means.FILES_AND_FIREWALL),
  /** Each gets its old folder only when the status finds nothing wrong. */
  STALE_IN_TURN(Means.FILES),
  STALE_IN_TURN_CUT_OFF(Means.FILES_AND_FIREWALL),

  JOIN(Means.MEMBERSHIP),
  DRAIN(Means.MEMBERSHIP),
  REMOVE(Means.MEMBERSHIP),

  SPLIT(Means.VERBS),
  MOVE(Means.VERBS),
  /** A process that takes part is killed before it is done. */
  KILLED_SPLIT(Means.VERBS_AND_SIGNALS),
  KILLED_MOVE(Means.VERBS_AND_SIGNALS);

  /** How a fault is brought about. */
  public enum Means {
    SIGNALS,
    FIREWALL,
    DISK_SHIM,
    FILES,
    FILES_AND_FIREWALL,
    MEMBERSHIP,
    VERBS,
    VERBS_AND_SIGNALS
  }

  private final Means means;

  Fault(Means means) {
    this.means = means;
  }

  public Means means() {
    return means;
  }

  public boolean cutsLinks() {
    return means == Means.FIREWALL || means == Means.FILES_AND_FIREWALL;
  }

  public boolean moves() {
    return this == MOVE || this == KILLED_MOVE;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
