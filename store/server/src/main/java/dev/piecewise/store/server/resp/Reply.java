package dev.piecewise.store.server.resp;

import dev.piecewise.machine.Bytes;
import java.util.List;
import java.util.Optional;

/** An answer to a client, in a form that either version of the protocol can carry. */
public sealed interface Reply {
  Reply OK = new Status("OK");
  Reply QUEUED = new Status("QUEUED");

  record Status(String text) implements Reply {}

  /** The first word of the text is the kind of error, such as ERR or TRYAGAIN. */
  record Problem(String text) implements Reply {}

  record Count(long number) implements Reply {}

  record Bulk(Bytes bytes) implements Reply {}

  /** Lines that are meant for a person. */
  record Text(String text) implements Reply {}

  record Array(List<Reply> items) implements Reply {}

  /** A map, as keys and values in turn. */
  record Pairs(List<Reply> items) implements Reply {}

  /** RESP2 has two spellings of null. */
  enum Null implements Reply {
    BULK,
    ARRAY
  }

  /** Stands for a reply that is worked out only when its turn comes to be written. */
  non-sealed interface Deferred extends Reply {
    /** The client's words that it keeps until then. */
    List<String> words();
  }

  /** An error of the general kind. */
  static Problem error(String text) {
    return new Problem("ERR " + text);
  }

  static Reply bulk(String text) {
    return new Bulk(Bytes.of(text));
  }

  static Reply bulkOrNull(Optional<Bytes> bytes) {
    return bytes.isPresent() ? new Bulk(bytes.get()) : Null.BULK;
  }

  static Reply array(Reply... items) {
    return new Array(List.of(items));
  }

  /** About how many bytes a reply takes to hold or to send. */
  static long weight(Reply reply) {
    long framing = 16;
    return switch (reply) {
      case Bulk(Bytes bytes) -> framing + bytes.length();
      case Problem(String text) -> framing + text.length();
      case Array(List<Reply> items) -> framing + items.stream().mapToLong(Reply::weight).sum();
      case Deferred deferred ->
          32 * framing + deferred.words().stream().mapToLong(it -> 3 * framing + it.length()).sum();
      default -> framing;
    };
  }
}
