package dev.piecewise.mutants;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Verdict;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import org.junit.jupiter.api.Test;

class ProbeTest {
  private static final Interface<Object> FACE = Interface.of("probed", Object.class);

  record Probed() implements Machine<Object> {
    @Override
    public void start(Context context) {
      Probe.hit();
    }

    @Override
    public void receive(Object message, Context context) {}
  }

  @Test
  void aProbeAloneRaisesNoAlarm() {
    Piece piece = Piece.real("probed").bind(_ -> new Probed(), FACE).start(FACE.at(0));
    Result result = Check.named("probed").of(piece).run(Options.standard().threads(1));
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.EXHAUSTED);
  }
}
