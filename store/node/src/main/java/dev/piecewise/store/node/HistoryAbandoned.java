package dev.piecewise.store.node;

/** Restarts a node whose machines run on a history that a recovery has given up. */
final class HistoryAbandoned extends RuntimeException {
  HistoryAbandoned(String sentence) {
    super(sentence);
  }
}
