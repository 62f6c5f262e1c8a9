package dev.piecewise.checker.conform;

import dev.piecewise.checker.conform.Handling.Letter;
import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.machine.UnexpectedInput;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/** Follows a recording with one state of a model, which is stepped in place as a guide directs. */
public final class Guided<M extends SharedModel<?>> implements Follower {
  /** How far a guide may look ahead. */
  private static final int MOST_ENTRIES_AHEAD = 100_000;

  private static final int MOST_OPTIONS_SHOWN = 8;

  private final String name;
  private final Boundary boundary;
  private final M model;
  private final Guide<M> guide;
  private final Deque<Entry> ahead = new ArrayDeque<>();
  private final Debts debts = new Debts();
  private long explained;

  public Guided(String name, Boundary boundary, M model, Guide<M> guide) {
    this.name = name;
    this.boundary = boundary;
    this.model = model;
    this.guide = guide;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public long explained() {
    return explained;
  }

  @Override
  public int waiting() {
    return ahead.size();
  }

  @Override
  public void follow(Entry entry) {
    guide.foresee(entry);
    ahead.add(entry);
    catchUp();
    if (ahead.size() > MOST_ENTRIES_AHEAD) {
      throw new Lost("too much came before it could be told why " + ahead.getFirst());
    }
  }

  @Override
  public void finish() {
    guide.foreseeEnd();
    catchUp();
    if (!ahead.isEmpty()) {
      throw new Lost(
          "The last " + ahead.size() + " entries are unjudged: what they began has not ended.");
    }
  }

  private void catchUp() {
    while (!ahead.isEmpty() && guide.isReadyFor(ahead.getFirst())) {
      new Turn(ahead.removeFirst()).run();
    }
  }

  /** The following of one entry. */
  private final class Turn implements Steering<M> {
    private final Entry entry;
    private boolean maySend;

    Turn(Entry entry) {
      this.entry = entry;
    }

    void run() {
      try {
        if (boundary.shows(entry)) {
          match();
        }
        guide.notice(entry, this);
      } catch (UnexpectedInput rejection) {
        throw new Unexplained(entry, "The sender broke a promise: " + rejection.getMessage() + ".");
      } catch (BrokenPromise broken) {
        throw new Unexplained(entry, "The model broke a promise: " + broken.getMessage() + ".");
      }
    }

    private void match() {
      if (entry.isEnd()) {
        debts.forgive(entry);
        model.crashed(entry.node(), Crash.INTACT_DISK);
        return;
      }
      if (entry.isSend() && debts.dueAt(entry) == null) {
        maySend = true;
        guide.explain(entry, this);
        if (maySend) {
          throw new Unexplained(entry, "The model has no step that sends this.");
        }
      }
      Letter due = debts.dueAt(entry);
      if (due != null && !debts.pay(entry)) {
        throw new Unexplained(entry, "Here the model sends " + due + ".");
      }
      if (entry.kind() == Entry.Kind.TOOK) {
        debts.add(entry, deliver(entry));
      }
      explained += entry.message() == null ? 0 : 1;
    }

    @SuppressWarnings("unchecked") // The boundary, not the model's type, says what it is sent.
    private List<Letter> deliver(Entry taken) {
      var context = new Handling(taken.to(), _ -> 0);
      ((SharedModel<Object>) model).receive(taken.message(), context);
      return context.sent;
    }

    @Override
    public M model() {
      return model;
    }

    @Override
    public void redeliver(Entry taken) {
      // Any answers are as if lost on their way back.
      deliver(taken);
    }

    @Override
    public void take(Move move) {
      if (!tryTo(move)) {
        List<String> offered = Menu.about(move.topics(), model).names;
        throw new Unexplained(
            entry, "The model cannot '%s' here. It can: %s.".formatted(move.name(), some(offered)));
      }
    }

    @Override
    public boolean tryTo(Move move) {
      Menu menu = Menu.about(move.topics(), model);
      int place = menu.names.indexOf(move.name());
      if (place < 0) {
        return false;
      }
      var context = new Handling(entry.machine(), new Told(move, move.choices().iterator(), entry));
      menu.steps.get(place).accept(context);
      if (!context.sent.isEmpty()) {
        if (!maySend) {
          throw new Lost("its guide took '" + move.name() + "' for a hidden step");
        }
        maySend = false;
        debts.add(entry, context.sent);
      }
      return true;
    }
  }

  /** Chooses as a move says. */
  private record Told(Move move, Iterator<?> choices, Entry entry) implements Handling.Chooser {
    @Override
    public int among(List<?> options) {
      if (!choices.hasNext()) {
        for (int place = 0; place < options.size(); place++) {
          if (move.preferred().contains(options.get(place))) {
            return place;
          }
        }
        return 0;
      }
      Object choice = choices.next();
      int place = options.indexOf(choice);
      if (place < 0) {
        throw new Unexplained(
            entry,
            "To '%s', the model cannot choose %.600s, but only: %s."
                .formatted(move.name(), choice, some(options)));
      }
      return place;
    }

    @Override
    public long count(int searched) {
      return choices.hasNext() && choices.next() instanceof Long count ? Math.max(0, count) : 0;
    }
  }

  static String some(List<?> all) {
    List<String> shown =
        all.stream().limit(MOST_OPTIONS_SHOWN).map(each -> "%.300s".formatted(each)).toList();
    int more = all.size() - shown.size();
    return all.isEmpty()
        ? "nothing"
        : String.join("; ", shown) + (more > 0 ? "; and " + more + " more" : "");
  }
}
