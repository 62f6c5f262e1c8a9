package dev.piecewise.store.frontend.resp;

import dev.piecewise.machine.Bytes;
import java.util.List;
import java.util.Optional;

/** An answer to a client, in a form that either version of the protocol can carry. */
public sealed interface RespReply {
  RespReply OK = new Status("OK");
  RespReply QUEUED = new Status("QUEUED");

  record Status(String text) implements RespReply {}

  /** The first word of the text is the kind of error, such as ERR or TRYAGAIN. */
  record Problem(String text) implements RespReply {}

  record Count(long number) implements RespReply {}

  record Bulk(Bytes bytes) implements RespReply {}

  /** Lines that are meant for a person. */
  record Text(String text) implements RespReply {}

  record Array(List<RespReply> items) implements RespReply {}

  /** A map, as keys and values in turn. */
  record Pairs(List<RespReply> items) implements RespReply {}

  /** RESP2 has two spellings of null. */
  enum Null implements RespReply {
    BULK,
    ARRAY
  }

  /** Stands for a reply that is worked out only when its turn comes to be written. */
  non-sealed interface Deferred extends RespReply {
    /** The client's words that it keeps until then. */
    List<String> words();

    /** About how large the reply will be. */
    default long replyBytes() {
      return 512;
    }
  }

  /** An error of the general kind. */
  static Problem error(String text) {
    return new Problem("ERR " + text);
  }

  static RespReply bulk(String text) {
    return new Bulk(Bytes.of(text));
  }

  static RespReply bulkOrNull(Optional<Bytes> bytes) {
    return bytes.isPresent() ? new Bulk(bytes.get()) : Null.BULK;
  }

  static RespReply array(RespReply... items) {
    return new Array(List.of(items));
  }

  /** About how many bytes a reply takes to hold or to send. */
  static long weight(RespReply respReply) {
    long framing = 16;
    return switch (respReply) {
      case Bulk(Bytes bytes) -> framing + bytes.length();
      case Problem(String text) -> framing + text.length();
      case Array(List<RespReply> items) ->
          framing + items.stream().mapToLong(RespReply::weight).sum();
      case Deferred deferred ->
          deferred.replyBytes()
              + deferred.words().stream().mapToLong(it -> 3 * framing + it.length()).sum();
      default -> framing;
    };
  }
}
