package dev.piecewise.store.identity.quorum;

import dev.piecewise.machine.Context;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Inspected;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Raise;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Raised;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/**
 * Makes a recovery's generation take effect, and waits until every lease of an earlier one has run
 * out. The survivors must have stored it as pending, and so keep theirs.
 *
 * <p>It refuses while any other process renews. A node's id does not tell, since the survivors may
 * be copies of nodes that run.
 */
public final class GenerationRaise extends SetProcedure {
  private record Outwaited() {}

  private record LookAgain() {}

  private final long generation;
  private Table table;

  /** A node that has just died is still heard. */
  private long looksLeft = LeaseTimes.SILENCE.dividedBy(LeaseTimes.TICK) + 1;

  public GenerationRaise(Collection<String> addresses, long generation) {
    super(addresses);
    this.generation = generation;
  }

  @Override
  void begin(Table agreed, Context context) {
    table = agreed;
    List<Seen> members = seenUnder(table.set());
    var running = new TreeSet<Integer>();
    for (Seen member : members) {
      Inspected inspected = member.inspected();
      inspected.heard().stream()
          .filter(node -> !inspected.renewals().get(node).contains(generation))
          .forEach(running::add);
    }
    if (running.isEmpty()) {
      List<String> addresses = members.stream().map(Seen::address).toList();
      ask(addresses, table.founding().id(), table.set(), new Raise(generation), context);
    } else if (looksLeft-- > 0) {
      context.setTimer(new LookAgain(), LeaseTimes.TICK);
    } else {
      fail("nodes " + running + " are not lost: they still renew their leases", context);
    }
  }

  @Override
  void proceed(Context context) {
    List<Answer> raised = answers().stream().filter(it -> it.reply() instanceof Raised).toList();
    if (raised.stream().anyMatch(answer -> answer.generation() > generation)) {
      fail("the witnesses have the generation of a later recovery", context);
    } else if (raised.size() < table.set().majority()) {
      fail("no majority of the witnesses has stored the new generation", context);
    } else if (raised.stream().filter(it -> it.reply().equals(new Raised(false))).count()
        >= table.set().majority()) {
      context.mark("recovery need not wait");
      finish(context);
    } else {
      context.mark("recovery outwaits leases");
      context.setTimer(new Outwaited(), LeaseTimes.SILENCE);
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    if (reminder instanceof Outwaited) {
      finish(context);
    } else if (reminder instanceof LookAgain) {
      start(context);
    } else {
      super.remind(reminder, context);
    }
  }

  private void finish(Context context) {
    var raised =
        new Table(table.founding(), table.set(), generation, table.topology(), table.rows());
    finish(new Done(raised), context);
  }
}
