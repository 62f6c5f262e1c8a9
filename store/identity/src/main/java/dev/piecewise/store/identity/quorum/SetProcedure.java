package dev.piecewise.store.identity.quorum;

import dev.piecewise.machine.Context;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Inspect;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** A procedure that begins by finding a quorum, from addresses that may be out of date. */
abstract class SetProcedure extends Procedure {
  private final TreeSet<String> addresses;
  private final List<WitnessSet> passedOn = new ArrayList<>();
  private boolean hasQuorum;

  SetProcedure(Collection<String> addresses) {
    this.addresses = new TreeSet<>(addresses);
  }

  /** A quorum has this table. Every address that was tried has had its chance to answer. */
  abstract void begin(Table table, Context context);

  /** As {@link #next}, for the steps after the first. */
  abstract void proceed(Context context);

  /** Also begins again. */
  @Override
  public final void start(Context context) {
    hasQuorum = false;
    inspect(addresses, context);
  }

  @Override
  final void next(Context context) {
    if (hasQuorum) {
      proceed(context);
      return;
    }
    Optional<Table> agreed = agreedTable();
    // A set that has none of the caller's addresses is a copy's, and those are the originals'.
    List<String> named =
        tables()
            .map(Table::set)
            .filter(set -> !Collections.disjoint(set.addresses(), addresses))
            .flatMap(set -> set.members().stream())
            .filter(member -> seen().stream().noneMatch(it -> it.name() == member.name()))
            .map(WitnessSet.Member::address)
            .toList();
    Optional<Table> halfStored =
        tables().filter(it -> !passedOn.contains(it.set()) && isAwaited(it)).findFirst();
    if (addresses.addAll(named)) {
      inspect(addresses, context);
    } else if (tables().map(table -> table.founding().id()).distinct().count() > 1) {
      fail("these are the witnesses of several clusters: " + describe(addresses), context);
    } else if (halfStored.isPresent()) {
      context.mark("half-stored set passed on");
      Table table = halfStored.get();
      passedOn.add(table.set());
      ask(addresses, table.founding().id(), table.set(), new Inspect(), context);
    } else if (agreed.isPresent()) {
      hasQuorum = true;
      begin(agreed.get(), context);
    } else {
      fail("no majority of the witnesses answers: " + describe(addresses), context);
    }
  }

  /** Whether a member has yet to adopt this set, as an interrupted replacement leaves it. */
  private boolean isAwaited(Table table) {
    return seen().stream()
        .filter(witness -> table.set().has(witness.name()))
        .anyMatch(it -> it.table().filter(own -> table.set().isNewerThan(own.set())).isPresent());
  }
}
