package dev.piecewise.store.identity.quorum;

import java.util.Comparator;
import java.util.List;

/**
 * A cluster's witnesses. A quorum is a majority of them that answers under this very set.
 *
 * @param era 0 at the founding. A reset raises it, and so voids every epoch
 * @param version 1 when an era begins, and one more for each replacement
 * @param members one or three, in order of name
 */
public record WitnessSet(long era, long version, List<Member> members) {
  /** What a client knows before any witness has answered. */
  public static final WitnessSet NONE = new WitnessSet(0, 0, List.of());

  /**
   * @param name random, and new whenever the witness starts on an empty folder
   * @param address only a hint: answers count by name
   */
  public record Member(long name, String address) {}

  public WitnessSet {
    members = members.stream().sorted(Comparator.comparingLong(Member::name)).toList();
  }

  public int majority() {
    return members.size() / 2 + 1;
  }

  public boolean has(long name) {
    return members.stream().anyMatch(member -> member.name() == name);
  }

  public List<String> addresses() {
    return members.stream().map(Member::address).toList();
  }

  public boolean isNewerThan(WitnessSet other) {
    return era == other.era ? version > other.version : era > other.era;
  }

  /** Whether both were proposed to follow the same set. At most one of them ever has a quorum. */
  boolean rivals(WitnessSet other) {
    return era == other.era && version == other.version && !equals(other);
  }

  WitnessSet followedBy(List<Member> next) {
    return new WitnessSet(era, version + 1, next);
  }
}
