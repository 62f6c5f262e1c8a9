package dev.piecewise.store.client;

import java.util.List;

/** A RESP2 value. */
public sealed interface Reply {
  /** A line such as {@code +OK}. */
  record Status(String text) implements Reply {}

  /** A line such as {@code -ERR syntax error}. */
  record Failure(String text) implements Reply {}

  record Numeral(long value) implements Reply {}

  record Bulk(String text) implements Reply {}

  record Nil() implements Reply {}

  record Sequence(List<Reply> items) implements Reply {}

  /** Whether the service promises that the request had no effect, and never will. */
  default boolean refuses() {
    return this instanceof Failure(String text)
        && (text.startsWith("REFUSED") || text.startsWith("TRYAGAIN"));
  }

  /** Whether the service gave no outcome, and asks for the request again. */
  default boolean asksAgain() {
    return refuses() || (this instanceof Failure(String text) && text.startsWith("INDOUBT"));
  }
}
