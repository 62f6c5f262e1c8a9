package dev.piecewise.checker;

import dev.piecewise.machine.Require;

/**
 * Watches a piece's events and states promises about them with {@link Require#that}. Like a machine
 * it is a plain mutable class. What it remembers is part of each state, so it should remember
 * little.
 */
public interface Monitor {
  void observe(Event event);
}
