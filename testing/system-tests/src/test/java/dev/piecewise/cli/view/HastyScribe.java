package dev.piecewise.cli.view;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import java.util.List;

/** A scribe who acknowledges a note before it is synced. The note would break a careless page. */
final class HastyScribe implements Suite {
  static final String TEXT = "</script><img src=x>";

  private record Note(String text) {}

  private record Kept() {}

  private static final Bytes KEY = Bytes.of("note");
  private static final Ref<Note> SCRIBE = Interface.of("scribe", Note.class).at(0);
  private static final Ref<Kept> AUTHOR = Interface.of("author", Kept.class).at(1);

  private static final class Scribe implements Machine<Note> {
    @SuppressWarnings("unused") // The page shows it.
    int notes;

    @Override
    public void receive(Note note, Context context) {
      notes++;
      context.disk().put(KEY, note.text());
      context.send(AUTHOR, new Kept());
    }
  }

  private static final class Author implements Machine<Kept> {
    boolean assured;

    @Override
    public void start(Context context) {
      context.send(SCRIBE, new Note(TEXT));
    }

    @Override
    public void receive(Kept kept, Context context) {
      assured = true;
    }
  }

  @Override
  public List<Check> checks() {
    return List.of(
        Check.named("hasty-scribe")
            .of(Piece.real("scribe").bind(_ -> new Scribe(), SCRIBE.face()).start(SCRIBE))
            .within(Piece.model("author").bind(_ -> new Author(), AUTHOR.face()).start(AUTHOR))
            .faults(Faults.reordering().crashing(Crash.INTACT_DISK).onNodes(0))
            .invariant(
                "what was kept is on the disk",
                view -> !view.only(Author.class).assured || view.disk(SCRIBE).containsKey(KEY))
            .search(Search.exhaustive(Bounds.standard().crashes(1))));
  }
}
