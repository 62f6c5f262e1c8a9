package dev.piecewise.checker;

import dev.piecewise.checker.module.Part;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Reaction;

/** Is told of every handler that a check's search runs, on all of its threads at once. */
public interface Onlooker {
  Onlooker NOBODY = (_, _, _, _) -> {};

  /**
   * @param machine its class
   */
  void handled(Part part, Class<?> machine, Input input, Reaction reaction);
}
