package dev.piecewise.checker;

import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.machine.Ref;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * How to build the real piece that a model stands for, at whatever size a check gave the model.
 * With it, a violation that was found against the model can be tried on real code. Immutable.
 *
 * @param model the model's class, or that of its factory, which may be a record of its sizes
 * @param real gets that factory or the model before its first step, and the model's addresses. The
 *     piece that it returns may rest on further models
 * @param damageGuards what the real piece assumes about damaged disks, and the model does not
 */
public record ModelImplementation(
    Class<?> model, BiFunction<Object, List<Ref<?>>, Piece> real, List<Condition> damageGuards) {
  /**
   * A monitor of the real piece that can say what its model would hold now. Invariants that look
   * inside the model get this instead, and so can be tested on real code.
   */
  public interface Portrait extends Monitor {
    Object asModel();
  }

  public static <M> ModelImplementation of(Class<M> model, Function<M, Piece> real) {
    return at(model, (each, _) -> real.apply(each));
  }

  /** For a model that does not know its own addresses. */
  public static <M> ModelImplementation at(
      Class<M> model, BiFunction<M, List<Ref<?>>, Piece> real) {
    return new ModelImplementation(
        model, (each, where) -> real.apply(model.cast(each), where), List.of());
  }

  /** See {@link Check#damageOnlyWhen}. */
  public ModelImplementation damageOnlyWhen(String name, Predicate<View> holds) {
    return new ModelImplementation(
        model, real, ImmutableLists.plus(damageGuards, new Condition(name, holds)));
  }
}
