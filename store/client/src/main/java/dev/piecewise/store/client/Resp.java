package dev.piecewise.store.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Writes commands and reads replies in RESP2. */
public final class Resp {
  /** Enough for the largest row that a node can store, which is 128 MiB, in Base64. */
  private static final int LONGEST_REPLY_BYTES = 256 << 20;

  private static final byte[] LINE_END = {'\r', '\n'};

  private Resp() {}

  public static byte[] encode(List<String> command) {
    var out = new ByteArrayOutputStream(32 * command.size());
    writeHeader(out, '*', command.size());
    for (String word : command) {
      byte[] bytes = word.getBytes(UTF_8);
      writeHeader(out, '$', bytes.length);
      out.writeBytes(bytes);
      out.writeBytes(LINE_END);
    }
    return out.toByteArray();
  }

  private static void writeHeader(ByteArrayOutputStream out, char kind, int count) {
    out.write(kind);
    out.writeBytes(Integer.toString(count).getBytes(UTF_8));
    out.writeBytes(LINE_END);
  }

  /** Takes the next reply from a buffer. If only part of it is there, takes nothing: null. */
  public static Reply decode(ByteBuffer in) throws ProtocolException {
    int start = in.position();
    Reply reply = value(in);
    if (reply == null) {
      in.position(start);
    }
    return reply;
  }

  /** Turns a buffer that was being decoded into one with room for more of the stream. */
  static ByteBuffer makeRoom(ByteBuffer in) throws ProtocolException {
    if (in.remaining() < in.capacity()) {
      return in.compact();
    }
    if (in.capacity() >= LONGEST_REPLY_BYTES) {
      throw new ProtocolException("a reply is longer than " + LONGEST_REPLY_BYTES + " bytes");
    }
    return ByteBuffer.allocate(2 * in.capacity()).put(in);
  }

  private static Reply value(ByteBuffer in) throws ProtocolException {
    String line = line(in);
    if (line == null) {
      return null;
    }
    String rest = line.substring(1);
    try {
      return switch (line.charAt(0)) {
        case '+' -> new Reply.Status(rest);
        case '-' -> new Reply.Failure(rest);
        case ':' -> new Reply.Numeral(Long.parseLong(rest));
        case '$' -> bulk(in, Integer.parseInt(rest));
        case '*' -> sequence(in, Integer.parseInt(rest));
        default -> throw new ProtocolException("not RESP: " + line);
      };
    } catch (NumberFormatException _) {
      throw new ProtocolException("not RESP: " + line);
    }
  }

  private static String line(ByteBuffer in) {
    for (int at = in.position() + 1; at + 1 < in.limit(); at++) {
      if (in.get(at) == '\r' && in.get(at + 1) == '\n') {
        return takeText(in, at - in.position());
      }
    }
    return null;
  }

  private static Reply bulk(ByteBuffer in, int length) {
    if (length < 0) {
      return new Reply.Nil();
    }
    return in.remaining() - LINE_END.length < length ? null : new Reply.Bulk(takeText(in, length));
  }

  private static Reply sequence(ByteBuffer in, int count) throws ProtocolException {
    if (count < 0) {
      return new Reply.Nil();
    }
    var items = new ArrayList<Reply>();
    while (items.size() < count) {
      Reply item = value(in);
      if (item == null) {
        return null;
      }
      items.add(item);
    }
    return new Reply.Sequence(List.copyOf(items));
  }

  private static String takeText(ByteBuffer in, int length) {
    byte[] bytes = new byte[length];
    in.get(bytes).position(in.position() + LINE_END.length);
    return new String(bytes, UTF_8);
  }
}
