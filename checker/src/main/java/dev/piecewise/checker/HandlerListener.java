package dev.piecewise.checker;

import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.checker.step.HandlerEffects;
import dev.piecewise.checker.step.StepInput;

/** Is told of every handler that a check's search runs, on all of its threads at once. */
public interface HandlerListener {
  HandlerListener NOBODY = (_, _, _, _) -> {};

  /**
   * @param machine its class
   */
  void handled(
      PrimitivePiece primitivePiece,
      Class<?> machine,
      StepInput stepInput,
      HandlerEffects handlerEffects);
}
