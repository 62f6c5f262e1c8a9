package dev.piecewise.store.identity.quorum;

import dev.piecewise.machine.Context;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Inspect;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Puts an empty witness in the place of one of three, while the cluster serves.
 *
 * <p>It stores the next set on <em>both</em> others, which from then on refuse calls under the
 * former one, and answer with their tables. Whatever a quorum has ever stored is in one of those,
 * and the newcomer is loaded with their maximum.
 *
 * <p>A witness keeps the first of two rival sets, and any two replacements need a common witness,
 * so at most one of them succeeds. Each asks in order of name, so that one does.
 */
public final class Replacement extends SetProcedure {
  private final String leaver;
  private final String newcomer;
  private Table table;

  /** The addresses of the others that have yet to return their tables. */
  private final List<String> others = new ArrayList<>();

  /** The two addresses may be the same, for a witness that has lost its folder. */
  public Replacement(Collection<String> addresses, String leaver, String newcomer) {
    super(Stream.concat(addresses.stream(), Stream.of(newcomer)).toList());
    this.leaver = leaver;
    this.newcomer = newcomer;
  }

  @Override
  void begin(Table agreed, Context context) {
    WitnessSet set = agreed.set();
    Optional<Seen> found = seenAt(newcomer);
    Optional<WitnessSet.Member> old =
        set.members().stream().filter(member -> isAt(leaver, member)).findFirst();
    if (set.members().size() == 1) {
      fail("a cluster's only witness is replaced by `witness reset`", context);
    } else if (found.isEmpty()) {
      fail("the new witness does not answer at " + newcomer, context);
    } else if (found.get().isUnder(set) && old.isEmpty() && set.version() > 1) {
      finish(new Done(agreed), context);
    } else if (found.get().table().isPresent()) {
      fail("the new witness must be empty, but " + describe(List.of(newcomer)), context);
    } else if (set.has(found.get().name())) {
      context.mark("interrupted replacement resumed");
      storeOnOthers(agreed, found.get().name(), set, context);
    } else if (old.isEmpty()) {
      fail(leaver + " is none of the witnesses " + set.addresses(), context);
    } else {
      var next = new ArrayList<>(List.of(new WitnessSet.Member(found.get().name(), newcomer)));
      seenUnder(set).stream()
          .filter(it -> it.name() != old.get().name())
          .forEach(it -> next.add(new WitnessSet.Member(it.name(), it.address())));
      storeOnOthers(agreed, old.get().name(), set.followedBy(next), context);
    }
  }

  private boolean isAt(String address, WitnessSet.Member member) {
    return member.address().equals(address)
        || seenAt(address).filter(it -> it.name() == member.name()).isPresent();
  }

  private void storeOnOthers(Table agreed, long replaced, WitnessSet next, Context context) {
    seenUnder(agreed.set()).stream()
        .filter(it -> it.name() != replaced)
        .forEach(it -> others.add(it.address()));
    if (others.size() < 2) {
      List<String> addresses = agreed.set().addresses();
      fail("both of the other witnesses must answer: " + describe(addresses), context);
    } else {
      table = agreed.under(next);
      askNext(context);
    }
  }

  private void askNext(Context context) {
    if (others.isEmpty()) {
      load(List.of(newcomer), table, context);
    } else {
      ask(others.subList(0, 1), table.founding().id(), table.set(), new Inspect(), context);
    }
  }

  @Override
  void proceed(Context context) {
    List<Seen> stored = seenUnder(table.set());
    if (stored.isEmpty()) {
      String asked = others.isEmpty() ? newcomer : others.getFirst();
      fail("the replacement is unfinished, since " + describe(List.of(asked)), context);
    } else if (others.isEmpty()) {
      finish(new Done(table), context);
    } else {
      table = table.max(maxOf(stored).orElseThrow());
      others.removeFirst();
      askNext(context);
    }
  }
}
