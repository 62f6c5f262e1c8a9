package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.OrderedLinks;
import dev.piecewise.machine.OrderedLinks.Frame;
import dev.piecewise.machine.Require;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderedLinksTest {
  private static final Interface<Frame> SENDER = Interface.of("sender", Frame.class);
  private static final Interface<Frame> RECEIVER = Interface.of("receiver", Frame.class);
  private static final Duration RESEND = Duration.ofMillis(100);
  private static final int COUNT = 3;

  /** The sender's start and its connection, and a number within that. */
  record Item(long start, int connection, int number) {}

  /** Sends all its numbers, and begins again whenever the connection breaks. */
  static final class Sender implements Machine<Frame> {
    private final OrderedLinks links = new OrderedLinks(SENDER, RESEND);
    private int connection;
    private int sent;

    @Override
    public void start(Context context) {
      context.soon("next");
    }

    @Override
    public void remind(Object reminder, Context context) {
      if (reminder instanceof OrderedLinks.Resend resend) {
        links.remind(resend, context);
      } else if (sent < COUNT) {
        links.send(RECEIVER.at(1), new Item(context.incarnation(), connection, sent++), context);
        context.soon("next");
      }
    }

    @Override
    public void receive(Frame frame, Context context) {
      if (links.receive(frame, context) instanceof OrderedLinks.Broken) {
        context.mark("broken");
        connection++;
        sent = 0;
        context.soon("next");
      }
    }

    boolean isDone() {
      return sent == COUNT && links.unacknowledged(RECEIVER.at(1)) == 0;
    }
  }

  static final class Receiver implements Machine<Frame> {
    private final OrderedLinks links = new OrderedLinks(RECEIVER, RESEND);
    private final List<Item> firsts = new ArrayList<>();
    private Item last;

    @Override
    public void receive(Frame frame, Context context) {
      if (!(links.receive(frame, context)
          instanceof OrderedLinks.Arrived(_, Item item, boolean isFirst))) {
        return;
      }
      if (isFirst) {
        Require.that(item.number() == 0, "a connection begins with its first message");
        Require.that(
            firsts.stream()
                .noneMatch(
                    it -> it.start() == item.start() && it.connection() >= item.connection()),
            "no connection comes back");
        firsts.add(item);
      } else {
        Require.that(
            item.equals(new Item(last.start(), last.connection(), last.number() + 1)),
            "messages arrive in order, once, and with no gap");
      }
      last = item;
    }
  }

  @Test
  void theyKeepOrderAndGetThroughWhateverTheNetworkAndRestartsDo() {
    Piece ends =
        Piece.real("links")
            .bind(_ -> new Sender(), SENDER)
            .bind(_ -> new Receiver(), RECEIVER)
            .start(SENDER.at(0), RECEIVER.at(1));
    Result result =
        Check.named("ordered-links")
            .of(ends)
            .faults(Faults.lossy().crashing(Crash.INTACT_DISK))
            .reachesMark("broken")
            .reaches(
                "a later connection",
                view -> view.all(Receiver.class).stream().anyMatch(it -> it.firsts.size() > 1))
            .finishes(
                "all is acknowledged",
                view -> view.all(Sender.class).stream().anyMatch(Sender::isDone))
            .patience(2_000)
            .search(Search.deep(Bounds.standard().crashes(3).duplicates(12), 3_000, 120))
            .run(OPTIONS);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.SAMPLED);
  }
}
