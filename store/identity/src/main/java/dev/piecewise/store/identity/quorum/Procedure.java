package dev.piecewise.store.identity.quorum;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Call;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Inspect;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Inspected;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Load;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Request;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An operator's procedure on the witnesses. It sends one {@link Outcome} to its own node's {@link
 * #CALLER} and stops. One that was interrupted can be run again.
 *
 * <p>Each goes in steps: it makes calls, repeats those that go unanswered, and acts on the answers.
 */
public abstract class Procedure implements Machine<WitnessLink.Delivery> {
  public static final Interface<Outcome> CALLER = Interface.of("witness procedure", Outcome.class);

  /** A step goes on with the answers that it has after so many ticks. */
  private static final int PATIENCE_TICKS = 5;

  public sealed interface Outcome {}

  /** With the latest that the procedure has seen of the witnesses' table. */
  public record Done(Table table) implements Outcome {}

  /** With a sentence for the operator. */
  public record Failed(String reason) implements Outcome {}

  /** A witness's answer to an {@link Inspect} or a {@link Load}. */
  record Seen(String address, long name, Inspected inspected) {
    Optional<Table> table() {
      return inspected.table();
    }

    boolean isUnder(WitnessSet set) {
      return table().filter(table -> table.set().equals(set)).isPresent();
    }
  }

  private record Tick() {}

  /** Tells this step's answers from those to earlier ones. */
  private long caller;

  private int ticksLeft;
  private final TreeMap<String, Call> unanswered = new TreeMap<>();
  private final TreeSet<String> unreachable = new TreeSet<>();
  private final TreeMap<String, Answer> answers = new TreeMap<>();

  Procedure() {}

  public Blueprint blueprint() {
    return new Blueprint(List.of(WitnessLink.CLIENT), _ -> this);
  }

  /** Every call of the last step has been answered, has failed, or has had its time. */
  abstract void next(Context context);

  final void ask(
      Collection<String> addresses,
      String founding,
      WitnessSet set,
      Request request,
      Context context) {
    caller = caller == 0 ? context.incarnation() : caller + 1;
    ticksLeft = PATIENCE_TICKS;
    unanswered.clear();
    unreachable.clear();
    answers.clear();
    addresses.forEach(address -> unanswered.put(address, new Call(caller, founding, set, request)));
    repeat(context);
  }

  final void inspect(Collection<String> addresses, Context context) {
    ask(addresses, "", WitnessSet.NONE, new Inspect(), context);
  }

  final void load(Collection<String> addresses, Table table, Context context) {
    ask(addresses, "", WitnessSet.NONE, new Load(table), context);
  }

  private void repeat(Context context) {
    unanswered.forEach((address, call) -> WitnessLink.send(address, call, context));
    context.setTimer(new Tick(), LeaseTimes.TICK);
  }

  @Override
  public final void receive(WitnessLink.Delivery delivery, Context context) {
    if (unanswered.isEmpty()) {
      return;
    }
    switch (delivery) {
      case WitnessLink.Received(String address, Answer answer) -> {
        if (answer.caller() == caller && unanswered.remove(address) != null) {
          answers.put(address, answer);
        }
      }
      case WitnessLink.Failed(String address) -> unreachable.add(address);
    }
    // A failure may be that of an earlier step's call, so each call is made at least twice.
    if (unanswered.isEmpty()
        || (ticksLeft < PATIENCE_TICKS && unreachable.containsAll(unanswered.keySet()))) {
      endStep(context);
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    if (--ticksLeft == 0) {
      endStep(context);
    } else {
      unreachable.clear();
      repeat(context);
    }
  }

  private void endStep(Context context) {
    unanswered.clear();
    context.cancel(new Tick());
    next(context);
  }

  final Collection<Answer> answers() {
    return answers.values();
  }

  /** The last step's answers, in order of address. */
  final List<Seen> seen() {
    var seen = new ArrayList<Seen>();
    answers.forEach(
        (address, answer) -> {
          if (answer.reply() instanceof Inspected inspected) {
            seen.add(new Seen(address, answer.name(), inspected));
          }
        });
    return seen;
  }

  final Optional<Seen> seenAt(String address) {
    return seen().stream().filter(it -> it.address().equals(address)).findFirst();
  }

  /** One answer from each witness that is under this set, at its address there if it can. */
  final List<Seen> seenUnder(WitnessSet set) {
    var byName = new TreeMap<Long, Seen>();
    for (Seen witness : seen()) {
      if (witness.isUnder(set)
          && (!byName.containsKey(witness.name()) || set.addresses().contains(witness.address()))) {
        byName.put(witness.name(), witness);
      }
    }
    return List.copyOf(byName.values());
  }

  /** The maximum of the tables of a quorum, under the newest set that has one. */
  final Optional<Table> agreedTable() {
    return tables()
        .map(Table::set)
        .filter(set -> seenUnder(set).size() >= set.majority())
        .reduce((one, other) -> other.isNewerThan(one) ? other : one)
        .flatMap(set -> maxOf(seenUnder(set)));
  }

  final Stream<Table> tables() {
    return seen().stream().flatMap(it -> it.table().stream());
  }

  static Optional<Table> maxOf(List<Seen> witnesses) {
    return witnesses.stream().flatMap(it -> it.table().stream()).reduce(Table::max);
  }

  /** Says of each address what is there. */
  final String describe(Collection<String> addresses) {
    return addresses.stream()
        .map(it -> it + seenAt(it).map(Procedure::describe).orElse(" does not answer"))
        .collect(Collectors.joining("; "));
  }

  private static String describe(Seen seen) {
    return seen.table()
        .map(it -> " is of founding " + it.founding().id() + ", with " + it.set().addresses())
        .orElse(" is empty");
  }

  static void finish(Outcome outcome, Context context) {
    context.send(CALLER.at(context.self().node()), outcome);
    context.stop();
  }

  static void fail(String reason, Context context) {
    finish(new Failed(reason), context);
  }
}
