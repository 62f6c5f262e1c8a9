package dev.piecewise.store.coordinator;

import java.util.ArrayList;
import java.util.Deque;

/**
 * Keeps a client's requests in the order in which it awaits their replies. A read that has waited
 * in its connection arrives after calls that are behind it.
 */
final class TagOrder {
  private TagOrder() {}

  static void insert(OpenRequest open, Deque<OpenRequest> requests) {
    long tag = open.request.tag();
    if (requests.isEmpty() || requests.getLast().request.tag() <= tag) {
      requests.addLast(open);
      return;
    }
    var earlier = new ArrayList<OpenRequest>();
    while (requests.getFirst().request.tag() <= tag) {
      earlier.add(requests.removeFirst());
    }
    requests.addFirst(open);
    earlier.reversed().forEach(requests::addFirst);
  }
}
