package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Citation;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Vouching;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The origins that other shards have {@linkplain Vouching vouched} for, and the messages that wait
 * for that. A leader acts on a citation only if its origin was vouched for in this reign, and since
 * the last canvass about its shard. A canvass in turn waits for the leader. So either the canvass
 * hears of a citation, or the leader hears that the cited shard has begun anew.
 *
 * <p>Nothing here is stored, and it repeats no question by itself. A message that is lost or
 * dropped is sent again or asked for, and then has its question repeated.
 */
final class Vouchers {
  /** The subject of all of a split's messages. Only the latest from each shard is kept. */
  private static final String SPLIT = "split";

  private final Desk desk;
  private final int patience;
  private final Map<Integer, Citation> origins = new TreeMap<>();
  private final Map<Integer, Inquiry> inquiries = new TreeMap<>();
  private long questions;

  private record Held(Object message, Citation origin) {}

  private static final class Inquiry {
    /** By subject, so that repeats take no room. */
    final Map<Object, Held> held = new LinkedHashMap<>();

    /** Null until it is asked, and again when a canvass has made the answer worthless. */
    Vouching.Name name;

    int patrolsLeft;
  }

  Vouchers(Desk desk, Settings settings) {
    this.desk = desk;
    patience = settings.patience().beforeResolving();
  }

  /** Whether a vote or decision may be acted on now. If not, {@link #heard} may return it. */
  boolean admits(Object subject, Object message, List<Citation> cited, Context context) {
    if (cited.stream().anyMatch(this::isOfAnotherOwnOrigin)) {
      // This shard may have lost that vote, and cast another since.
      context.mark("dropped a citation of another origin");
      return false;
    }
    Citation awaited = null;
    for (Citation place : cited) {
      if (!isVouchedFor(place)) {
        awaited = place;
        Inquiry inquiry = inquiryAbout(place);
        if (inquiry.name == null || inquiry.patrolsLeft == 0) {
          // As with the questions about votes, their number grows with the square of the width.
          inquiry.patrolsLeft = patience * Math.ceilDiv(cited.size(), Decisions.FELLOWS_PER_WAIT);
          ask(place.shard(), nodesOf(place.shard()), context);
        }
      }
    }
    if (awaited != null) {
      inquiryAbout(awaited).held.put(subject, new Held(message, awaited.origin()));
    }
    return awaited == null;
  }

  /** The same for a message of a split, whose sender may be in no map. */
  boolean admits(Handover.Citable message, Context context) {
    Citation place = message.cited().getFirst();
    if (isVouchedFor(place)) {
      return true;
    }
    inquiryAbout(place).held.put(SPLIT, new Held(message, place.origin()));
    ask(place.shard(), List.of(message.sender()), context);
    return false;
  }

  /** Returns the messages that may now be offered again. Those of another origin are dropped. */
  List<Object> heard(Vouching.Answer answer, Context context) {
    int shard = answer.origin().shard();
    Inquiry inquiry = inquiries.get(shard);
    if (inquiry == null || !answer.name().equals(inquiry.name)) {
      return List.of();
    }
    inquiries.remove(shard);
    origins.put(shard, answer.origin());
    var released = new ArrayList<>();
    for (Held held : inquiry.held.values()) {
      if (held.origin().equals(answer.origin())) {
        released.add(held.message());
      } else {
        context.mark("dropped a citation of another origin");
      }
    }
    return released;
  }

  void doubt(int shard) {
    origins.remove(shard);
    if (inquiries.containsKey(shard)) {
      inquiries.get(shard).name = null;
    }
  }

  void doubtAll() {
    origins.clear();
    inquiries.values().forEach(inquiry -> inquiry.name = null);
  }

  void patrol(Set<Attempt> undecided) {
    for (Inquiry inquiry : inquiries.values()) {
      inquiry.patrolsLeft = Math.max(0, inquiry.patrolsLeft - 1);
      inquiry
          .held
          .keySet()
          .removeIf(
              subject ->
                  switch (subject) {
                    case Attempt attempt -> !undecided.contains(attempt);
                    case Fellow.Resolved stance -> !undecided.contains(stance.attempt());
                    default -> false;
                  });
    }
  }

  private boolean isOfAnotherOwnOrigin(Citation place) {
    return place.shard() == desk.shard && !place.origin().equals(desk.outbox.origin());
  }

  private boolean isVouchedFor(Citation place) {
    return place.shard() == desk.shard || place.origin().equals(origins.get(place.shard()));
  }

  private Inquiry inquiryAbout(Citation place) {
    return inquiries.computeIfAbsent(place.shard(), _ -> new Inquiry());
  }

  /** The link to the other leader may be cut, so a repeat goes through the followers too. */
  private void ask(int shard, List<Integer> nodes, Context context) {
    Inquiry inquiry = inquiries.get(shard);
    List<Integer> followers = inquiry.name == null ? List.of() : nodesOf(desk.shard);
    if (inquiry.name == null) {
      inquiry.name = new Vouching.Name(context.incarnation(), desk.reign, ++questions);
    }
    Ref<Vouching.Message> self = context.self(Vouching.SHARD);
    for (int node : nodes) {
      Ref<Vouching.Message> to = Vouching.at(node, shard);
      context.send(to, new Vouching.Question(inquiry.name, self, self));
      for (int follower : followers) {
        if (follower != self.node()) {
          Ref<Vouching.Message> via = self.on(follower);
          context.send(
              via, new Vouching.Detour(to, new Vouching.Question(inquiry.name, self, via)));
        }
      }
    }
  }

  private List<Integer> nodesOf(int shard) {
    return desk.estate.map().rangesOf(shard).stream()
        .findFirst()
        .map(range -> range.owner().nodes())
        .orElse(List.of());
  }
}
