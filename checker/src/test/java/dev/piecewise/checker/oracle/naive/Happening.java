package dev.piecewise.checker.oracle.naive;

import dev.piecewise.checker.oracle.systems.Note;
import dev.piecewise.checker.oracle.systems.Part;
import dev.piecewise.checker.oracle.systems.Watch;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;

/** Something that a step does and an observer may see. */
sealed interface Happening {
  record Sent(Ref<?> from, Ref<?> to, Note note) implements Happening {
    boolean isLocal() {
      return from.node() == to.node();
    }
  }

  record Delivered(Ref<?> to, Note note) implements Happening {}

  record Created(Ref<?> by, Ref<?> machine) implements Happening {}

  record Crashed(int node, Crash crash) implements Happening {}

  default boolean involves(Part part) {
    return switch (this) {
      case Sent sent -> part.binds(sent.from().face());
      case Delivered delivered -> part.binds(delivered.to().face());
      case Created(Ref<?> by, Ref<?> machine) ->
          part.binds(by.face()) || part.binds(machine.face());
      case Crashed _ -> true;
    };
  }

  default boolean isHiddenBy(Part part) {
    return switch (this) {
      case Sent sent -> !part.shows(sent.to().face());
      case Delivered delivered -> !part.shows(delivered.to().face());
      case Created created -> !part.shows(created.machine().face());
      case Crashed _ -> false;
    };
  }

  default String sight() {
    return switch (this) {
      case Sent sent -> Watch.sent(sent.to(), sent.note().kind());
      case Delivered(Ref<?> to, Note note) -> Watch.delivered(to, note.kind());
      case Created created -> Watch.created(created.machine());
      case Crashed crashed -> Watch.crashed(crashed.node());
    };
  }
}
