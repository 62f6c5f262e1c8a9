package dev.piecewise.checker;

import dev.piecewise.checker.module.PrimitivePiece;
import java.util.List;
import java.util.function.Consumer;

/** Is told of every handler that a check's search runs, on all of its threads at once. */
public interface HandlerListener {
  HandlerListener NOBODY = (_, _, _, _) -> {};

  /** What a handler did. */
  interface Effects {
    /** What the machine was reminded of, or null. */
    Object reminder();

    void forEachSent(Consumer<Object> visitor);

    List<String> marks();
  }

  /**
   * @param machine its class
   * @param message what it took, or null
   */
  void handled(PrimitivePiece primitivePiece, Class<?> machine, Object message, Effects effects);
}
