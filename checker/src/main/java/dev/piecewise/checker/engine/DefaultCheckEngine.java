package dev.piecewise.checker.engine;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.CheckEngine;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.plan.AssumeGuaranteeRules;
import dev.piecewise.checker.search.Checker;
import dev.piecewise.checker.search.Replayer;
import dev.piecewise.checker.trace.StepMatching;
import dev.piecewise.checker.trace.TraceFile;
import java.nio.file.Path;

/** Connects the methods that users call to the searches, the replayer and the rules of plans. */
public final class DefaultCheckEngine implements CheckEngine {
  @Override
  public Result run(Check check, Options options) {
    return new Checker(check, options).run();
  }

  @Override
  public Replay replay(Check check, Path trace, Options options, boolean stored) {
    StepMatching matching = stored ? StepMatching.SHARED_FIELDS : StepMatching.EXACT;
    return Replayer.replay(check, TraceFile.read(trace), options, matching);
  }

  @Override
  public String verify(Plan plan) {
    return new AssumeGuaranteeRules(plan).verify().describe();
  }
}
