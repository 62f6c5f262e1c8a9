package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.ALICE;
import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.alice;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class OutageTest {
  /** Asks each of its servers in turn, until one answers. */
  static final class Client implements Machine<Object> {
    private final int servers;
    private int next;
    private boolean answered;

    Client(int servers) {
      this.servers = servers;
    }

    @Override
    public void start(Context context) {
      context.send(BOB.at(1 + next), "store");
      next = (next + 1) % servers;
      context.setTimer("again", Duration.ofSeconds(1));
    }

    @Override
    public void remind(Object reminder, Context context) {
      start(context);
    }

    @Override
    public void receive(Object message, Context context) {
      answered = true;
      context.cancel("again");
    }
  }

  static final class Server extends Idle {
    @Override
    public void receive(Object message, Context context) {
      context.disk().sync("stored");
    }

    @Override
    public void remind(Object reminder, Context context) {
      context.send(ALICE.at(0), reminder);
    }
  }

  static List<Outage> outages() {
    return List.of(
        Outage.stoppedNode(1), Outage.cutLink(0, 1), Outage.cutOneWay(1, 0), Outage.hungDisk(1));
  }

  private static boolean isAnswered(View view) {
    return view.only(Client.class).answered;
  }

  private static Check asking(int servers) {
    Piece both = Piece.real("servers").bind(_ -> new Server(), BOB).start(BOB.at(1), BOB.at(2));
    return Check.named("test")
        .of(alice(() -> new Client(servers)).and(both))
        .patience(200)
        .finishes("answered", OutageTest::isAnswered)
        .search(Search.deep(Bounds.standard(), 200, 4));
  }

  @ParameterizedTest
  @MethodSource("outages")
  void aClientThatWaitsForOneServerFailsOnlyIfTheFaultLasts(Outage outage) {
    assertThat(asking(1).run(OPTIONS).verdict()).isEqualTo(Verdict.SAMPLED);
    Check stubborn = asking(1).finishesDespite(outage, "meanwhile", OutageTest::isAnswered);
    assertThat(violationOf(stubborn, OPTIONS).headline()).isEqualTo("progress: meanwhile");
    Check flexible = asking(2).finishesDespite(outage, "meanwhile", OutageTest::isAnswered);
    assertThat(flexible.run(OPTIONS).verdict()).isEqualTo(Verdict.SAMPLED);
  }
}
