package dev.piecewise.checker.traps;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Require;
import java.util.List;

/** A monitor that forbids some words to be sent in some order, with anything between them. */
final class Forbids implements Monitor {
  private final List<String> words;
  private int seen;

  Forbids(String... words) {
    this.words = List.of(words);
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Sent sent && sent.message().equals(words.get(seen))) {
      Require.that(++seen < words.size(), "nobody says " + words);
    }
  }
}
