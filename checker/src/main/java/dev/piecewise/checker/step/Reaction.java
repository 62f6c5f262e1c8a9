package dev.piecewise.checker.step;

import java.util.ArrayList;
import java.util.List;

/** What one handler did to the rest of the world. */
public final class Reaction {
  /** What the machine was reminded of, or null. */
  public Object reminder;

  public final List<Emission> emissions = new ArrayList<>();
  public final List<String> marks = new ArrayList<>(0);

  /** Its writes and syncs in words, if it was audited. */
  public final List<String> notes = new ArrayList<>(0);
}
