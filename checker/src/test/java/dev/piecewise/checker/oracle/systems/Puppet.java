package dev.piecewise.checker.oracle.systems;

import dev.piecewise.checker.oracle.systems.Effect.Create;
import dev.piecewise.checker.oracle.systems.Effect.Later;
import dev.piecewise.checker.oracle.systems.Effect.Send;
import dev.piecewise.checker.oracle.systems.Effect.Simple;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.machine.Spontaneous;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** A machine that does what its table of rules says, and ignores whatever has no rule. */
public class Puppet implements Machine<Note> {
  static final Bytes PHASE = Bytes.of("phase");
  static final Bytes FLAG = Bytes.of("flag");

  private final List<Rule> rules;
  private final List<Later> agenda;
  private int phase;
  private boolean flag;
  private Optional<Ref<?>> acquaintance;

  Puppet(List<Rule> rules, Memory memory) {
    this.rules = rules;
    this.agenda = new ArrayList<>(memory.agenda());
    this.phase = memory.phase();
    this.flag = memory.flag();
    this.acquaintance = memory.acquaintance();
  }

  public Memory memory() {
    return new Memory(phase, flag, acquaintance, List.copyOf(agenda));
  }

  @Override
  public void receive(Note note, Context context) {
    if (note.carried().isPresent()) {
      acquaintance = note.carried();
    }
    follow(note.kind(), context);
  }

  @Override
  public void remind(Object reminder, Context context) {
    follow((Trigger) reminder, context);
  }

  final void follow(Trigger trigger, Context context) {
    List<Rule> matching = rulesFor(trigger);
    if (!matching.isEmpty()) {
      perform(context.choose(matching).effects(), context);
    }
  }

  final void offer(Actions actions, String place, UnaryOperator<ModelContext> move) {
    if (!agenda.isEmpty()) {
      actions.will(
          "later" + place, step -> perform(agenda.removeFirst().effects(), move.apply(step)));
    }
    if (!rulesFor(Trigger.WILL).isEmpty()) {
      actions.will("will" + place, step -> follow(Trigger.WILL, move.apply(step)));
    }
    if (!rulesFor(Trigger.MAY).isEmpty()) {
      actions.may("may" + place, step -> follow(Trigger.MAY, move.apply(step)));
    }
    if (!rulesFor(Trigger.MISHAP).isEmpty()) {
      actions.mishap("mishap" + place, step -> follow(Trigger.MISHAP, move.apply(step)));
    }
  }

  final void flip() {
    flag = !flag;
  }

  final List<Rule> rulesFor(Trigger trigger) {
    return rules.stream()
        .filter(rule -> rule.phase() == phase && rule.trigger() == trigger)
        .toList();
  }

  private void perform(List<Effect> effects, Context context) {
    for (Effect effect : effects) {
      if (effect == Simple.RETURN_IF_FLAG && flag) {
        return;
      }
      switch (effect) {
        case Simple simple -> perform(simple, context);
        case Send send -> send(send, context);
        case Create create -> create(create, context);
        case Later later -> agenda.add(later);
      }
    }
  }

  private void perform(Simple effect, Context context) {
    switch (effect) {
      case ADVANCE -> phase++;
      case FLIP -> flip();
      case RETURN_IF_FLAG -> {}
      case FAIL_IF_FLAG -> Require.that(!flag, "the flag is down");
      case REJECT_IF_FLAG -> Require.ofSender(!flag, "nothing is sent while the flag is up");
      case SET_TIMER -> context.setTimer(Trigger.REMINDER, Duration.ofSeconds(1));
      case SUSPECT -> context.onSuspicion(context.self().node() + 1, Trigger.REMINDER);
      case SOON -> context.soon(Trigger.REMINDER);
      case CANCEL -> context.cancel(Trigger.REMINDER);
      case SAVE_PHASE -> context.disk().put(PHASE, phase);
      case SAVE_FLAG -> context.disk().put(FLAG, flag);
      case SYNC -> context.disk().sync(Trigger.SYNCED);
      case LOAD -> {
        phase = Math.max(phase, context.disk().get(PHASE) instanceof Integer saved ? saved : 0);
        flag = context.disk().get(FLAG) instanceof Boolean saved && saved;
      }
      case STOP -> context.stop();
    }
  }

  private void send(Send send, Context context) {
    Optional<Ref<?>> carried =
        switch (send.carry()) {
          case NOTHING -> Optional.empty();
          case SELF -> Optional.of(context.self());
          case ACQUAINTANCE -> acquaintance;
        };
    send.to()
        .or(() -> acquaintance.map(ref -> ref.as(Interface.of(ref.face().name(), Note.class))))
        .ifPresent(to -> context.send(to, new Note(send.kind(), carried)));
  }

  private void create(Create create, Context context) {
    Ref<Note> made =
        create.named() ? context.create(create.face(), "named") : context.create(create.face());
    if (!create.secret()) {
      acquaintance = Optional.of(made);
    }
  }

  /** One that has a start step. */
  static class Starting extends Puppet {
    Starting(List<Rule> rules, Memory memory) {
      super(rules, memory);
    }

    @Override
    public void start(Context context) {
      follow(Trigger.START, context);
    }
  }

  /** One that also takes steps of its own accord. */
  static final class Acting extends Starting implements Spontaneous {
    Acting(List<Rule> rules, Memory memory) {
      super(rules, memory);
    }

    @Override
    public void offer(Actions actions) {
      offer(actions, "", step -> step);
    }
  }

  /** One that answers and acts at several addresses, and outlives crashes. */
  static final class Shared extends Puppet implements SharedModel<Note> {
    private final List<Ref<Note>> addresses;

    Shared(List<Rule> rules, Memory memory, List<Ref<Note>> addresses) {
      super(rules, memory);
      this.addresses = addresses;
    }

    @Override
    public void offer(Actions actions) {
      addresses.forEach(address -> offer(actions, " at " + address, step -> step.at(address)));
    }

    @Override
    public void crashed(int node, Crash crash) {
      if (!rulesFor(Trigger.CRASHED).isEmpty()) {
        flip();
      }
    }
  }
}
