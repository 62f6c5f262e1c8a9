package dev.piecewise.checker;

import java.util.Locale;

/** Pieces, checks or a plan were put together in a way that the theory does not allow. */
public final class CompositionError extends IllegalArgumentException {
  public CompositionError(String format, Object... arguments) {
    super(String.format(Locale.ROOT, format, arguments));
  }
}
