package dev.piecewise.checker.drift;

import dev.piecewise.checker.world.StepHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Ways to each cue of a script, for later attempts to begin from. The real piece's hidden choices
 * may doom a way many cues before that shows, so attempts also begin well behind the furthest.
 */
final class PrefixCache {
  /** Ways with more slips than this say little about how far the script can be followed. */
  private static final int MOST_SLIPS = 3;

  private static final int WAYS_TO_A_CUE = 6;

  /**
   * A way to a cue.
   *
   * @param slips 0 if every cue so far was followed exactly; 1 if some only by a message like the
   *     awaited one; and one more for each that was left out
   * @param strays how many messages the real piece put on local links that the model did not
   * @param ahead the later cues whose messages it has sent already
   */
  record Place(StepHistory history, int cursor, int slips, int strays, List<Integer> ahead) {
    static final Place START = new Place(StepHistory.EMPTY, 0, 0, 0, List.of());

    private int cost() {
      return 50 * strays + history.length();
    }
  }

  /** The ways to one cue, kept apart by what they have ready for later ones. */
  private static final class Ways {
    final Map<List<Integer>, List<Place>> byAhead = new HashMap<>();
    final List<List<Place>> groups = new ArrayList<>();

    List<Place> like(Place place) {
      return byAhead.computeIfAbsent(
          place.ahead,
          _ -> {
            groups.add(new ArrayList<>());
            return groups.getLast();
          });
    }
  }

  /** By slips, and then by cue. */
  private final List<TreeMap<Integer, Ways>> tiers = new ArrayList<>();

  private final SplittableRandom random;

  PrefixCache(SplittableRandom random) {
    this.random = random;
    for (int slips = 0; slips <= MOST_SLIPS; slips++) {
      tiers.add(new TreeMap<>());
    }
    add(Place.START);
  }

  /** How many cues have been followed exactly. */
  int furthest() {
    return tiers.getFirst().lastKey();
  }

  void add(Place place) {
    if (place.slips > MOST_SLIPS) {
      return;
    }
    List<Place> ways =
        tiers.get(place.slips).computeIfAbsent(place.cursor, _ -> new Ways()).like(place);
    if (ways.size() < WAYS_TO_A_CUE) {
      ways.add(place);
      return;
    }
    // Plain ways are preferred, but the plainest may be the doomed one.
    int rival = random.nextInt(WAYS_TO_A_CUE);
    if (place.cost() <= ways.get(rival).cost() || random.nextInt(8) == 0) {
      ways.set(rival, place);
    }
  }

  Place pick(boolean loose) {
    TreeMap<Integer, Ways> tier = tiers.get(loose ? random.nextInt(tiers.size()) : 0);
    tier = tier.isEmpty() ? tiers.getFirst() : tier;
    int back = (int) Math.pow(tier.lastKey() + 2, random.nextDouble()) - 1;
    var entry = tier.floorEntry(tier.lastKey() - back);
    return entry == null ? Place.START : anyOf(anyOf(entry.getValue().groups));
  }

  private <T> T anyOf(List<T> list) {
    return list.get(random.nextInt(list.size()));
  }
}
