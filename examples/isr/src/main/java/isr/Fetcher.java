package isr;

import static isr.Contract.FETCHER;
import static isr.Contract.PEER;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import isr.Contract.Answer;
import isr.Contract.Ask;
import isr.Contract.Asked;
import isr.Contract.Got;
import isr.Contract.Quit;
import isr.Contract.ToFetcher;
import java.time.Duration;

/** One for each leader epoch in which its broker follows. */
final class Fetcher implements Machine<ToFetcher> {
  private Ask open;

  @Override
  public void receive(ToFetcher message, Context context) {
    switch (message) {
      case Ask ask -> {
        open = ask;
        remind("again", context);
      }
      case Quit _ -> context.stop();
      case Answer answer -> {
        if (open != null && open.question().equals(answer.question())) {
          open = null;
          context.cancel("again");
          context.send(PEER.at(context.self().node()), new Got(context.self(FETCHER), answer));
        }
      }
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    context.send(PEER.at(open.leader()), new Asked(context.self(FETCHER), open.question()));
    context.setTimer("again", Duration.ofMillis(50));
  }
}
