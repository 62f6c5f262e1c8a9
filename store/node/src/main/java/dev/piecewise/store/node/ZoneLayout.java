package dev.piecewise.store.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which founders shared a zone, as a text that is short enough for the cluster's identity. The
 * founding topology follows from it, so it must outlast any later change to the description.
 *
 * <p>It is a pattern that repeats, of runs with dots between them. {@code 40} is a run of 40 nodes
 * in a new zone, and {@code 2z0} one of two more in the first. It is empty if zones make no
 * difference.
 */
final class ZoneLayout {
  static final String NONE = "";
  static final String PATTERN =
      "[1-9][0-9]{0,3}(?:z[0-9]{1,4})?(?:\\.[1-9][0-9]{0,3}(?:z[0-9]{1,4})?)*";
  static final int LONGEST = 400;

  private ZoneLayout() {}

  /** A founder whose zone is null shares it with no other. */
  static String of(List<String> names) {
    var numbers = new HashMap<Object, Integer>();
    var zones = new ArrayList<Integer>();
    for (String name : names) {
      zones.add(numbers.computeIfAbsent(name == null ? zones.size() : name, _ -> numbers.size()));
    }
    if (numbers.size() == 1 || numbers.size() == zones.size()) {
      return NONE;
    }
    int period = 1;
    while (!zones.subList(period, zones.size()).equals(zones.subList(0, zones.size() - period))) {
      period++;
    }
    var runs = new ArrayList<String>();
    for (int first = 0, end = 0; first < period; first = end) {
      int zone = zones.get(first);
      while (end < period && zones.get(end) == zone) {
        end++;
      }
      runs.add((end - first) + (zones.indexOf(zone) == first ? "" : "z" + zone));
    }
    return String.join(".", runs);
  }

  /** The number of each founder's zone. */
  static int[] zonesIn(String layout, int founders) {
    var pattern = new ArrayList<Integer>();
    int known = 0;
    for (String run : layout.split("\\.", -1)) {
      String[] parts = run.split("z", -1);
      pattern.addAll(
          Collections.nCopies(
              Integer.parseInt(parts[0]),
              parts.length == 1 ? known++ : Integer.parseInt(parts[1])));
    }
    return IntStream.range(0, founders).map(it -> pattern.get(it % pattern.size())).toArray();
  }
}
