package dev.piecewise.machine;

/** The context of a spontaneous step. */
public interface ModelContext extends Context {
  /** Makes the rest of this step come from one of a {@link SharedModel}'s addresses. */
  ModelContext at(Ref<?> address);
}
