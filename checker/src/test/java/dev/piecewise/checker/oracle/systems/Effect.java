package dev.piecewise.checker.oracle.systems;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.util.List;
import java.util.Optional;

/** One instruction of a rule. {@link Puppet} gives each its meaning. */
public sealed interface Effect {
  enum Simple implements Effect {
    ADVANCE,
    FLIP,
    RETURN_IF_FLAG,
    FAIL_IF_FLAG,
    REJECT_IF_FLAG,
    SET_TIMER,
    SUSPECT,
    SOON,
    CANCEL,
    SAVE_PHASE,
    SAVE_FLAG,
    SYNC,
    LOAD,
    STOP
  }

  enum Carry {
    NOTHING,
    SELF,
    ACQUAINTANCE
  }

  /** Without an address, it goes to the machine's latest acquaintance, if there is one. */
  record Send(Optional<Ref<Note>> to, Trigger kind, Carry carry) implements Effect {
    @Override
    public String toString() {
      return "%s(%s)->%s".formatted(kind, carry, to.map(Ref::toString).orElse("acquaintance"));
    }
  }

  /** The new machine becomes its creator's acquaintance, unless it is secret. */
  record Create(Interface<Note> face, boolean named, boolean secret) implements Effect {}

  /** Leaves effects for a spontaneous step. */
  record Later(List<Effect> effects) implements Effect {}

  default boolean isOutput() {
    return this instanceof Send || this instanceof Create;
  }
}
