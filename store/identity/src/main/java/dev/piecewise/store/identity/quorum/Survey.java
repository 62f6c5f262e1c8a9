package dev.piecewise.store.identity.quorum;

import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Context;
import java.util.Collection;

/** Reads the maximum of a quorum's tables. */
public final class Survey extends SetProcedure {
  public Survey(Collection<String> addresses) {
    super(addresses);
  }

  @Override
  void begin(Table table, Context context) {
    finish(new Done(table), context);
  }

  @Override
  void proceed(Context context) {
    throw new BrokenPromise("a survey has one step");
  }
}
