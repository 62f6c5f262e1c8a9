package dev.piecewise.store.frontend.resp;

import dev.piecewise.machine.Bytes;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** A request as a person would type it: words on a line, quoted as redis-cli quotes them. */
final class InlineRequest {
  private final byte[] line;
  private final int length;
  private final ByteArrayOutputStream word = new ByteArrayOutputStream();
  private int position;

  private InlineRequest(byte[] line, int length) {
    this.line = line;
    this.length = length;
  }

  /** The request in the first {@code length} bytes, or null if they are blank. */
  static RespRequest parse(byte[] line, int length) {
    return new InlineRequest(line, length).words();
  }

  private RespRequest words() {
    var words = new ArrayList<Bytes>();
    while (position < length) {
      if (atBoundary()) {
        position++;
      } else if (readWord()) {
        words.add(Bytes.wrap(word.toByteArray()));
        word.reset();
      } else {
        return new RespRequest.Malformed("unbalanced quotes in request");
      }
    }
    if (words.isEmpty()) {
      return null;
    }
    // A web page can make a browser post commands to a port that only the browser can reach.
    String name = words.getFirst().utf8();
    return name.equalsIgnoreCase("POST") || name.equalsIgnoreCase("Host:")
        ? new RespRequest.Malformed("this port does not speak HTTP")
        : new RespRequest.Words(List.copyOf(words));
  }

  /** False if a quote is left open, or is closed in the middle of the word. */
  private boolean readWord() {
    while (!atBoundary()) {
      byte next = line[position++];
      if (next == '"' || next == '\'') {
        return readQuoted(next) && atBoundary();
      }
      word.write(next);
    }
    return true;
  }

  private boolean readQuoted(byte quote) {
    while (position < length) {
      byte next = line[position++];
      if (next == quote) {
        return true;
      }
      boolean escapes = next == '\\' && position < length && (quote == '"' || peek(0) == quote);
      word.write(escapes ? readEscape() : next);
    }
    return false;
  }

  private int readEscape() {
    byte escaped = line[position++];
    if (escaped == 'x' && HexFormat.isHexDigit(peek(0)) && HexFormat.isHexDigit(peek(1))) {
      int value = HexFormat.fromHexDigit(peek(0)) << 4 | HexFormat.fromHexDigit(peek(1));
      position += 2;
      return value;
    }
    return switch (escaped) {
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'b' -> '\b';
      case 'a' -> 7;
      default -> escaped;
    };
  }

  private boolean atBoundary() {
    int next = peek(0);
    return next == ' ' || (next >= '\t' && next <= '\r');
  }

  /** The byte so far ahead, where the end of the line counts as spaces. */
  private int peek(int ahead) {
    return position + ahead < length ? line[position + ahead] & 0xff : ' ';
  }
}
