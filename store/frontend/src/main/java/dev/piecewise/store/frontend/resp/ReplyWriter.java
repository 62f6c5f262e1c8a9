package dev.piecewise.store.frontend.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.machine.Bytes;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** Turns replies into bytes. */
public final class ReplyWriter {
  private static final int LINE_END = '\r' << 8 | '\n';

  /** What writing depends on, and what a deferred reply may change half-way through an array. */
  public interface Dialogue {
    boolean speaksResp3();

    RespReply resolve(RespReply.Deferred deferred);
  }

  private final Dialogue dialogue;

  public ReplyWriter(Dialogue dialogue) {
    this.dialogue = dialogue;
  }

  public void write(RespReply respReply, ByteBuf out) {
    boolean resp3 = dialogue.speaksResp3();
    switch (respReply) {
      case RespReply.Status(String text) -> line('+', text, out);
      // An error may quote what the client sent, which must not be able to end the line.
      case RespReply.Problem(String text) ->
          line('-', text.replace('\r', ' ').replace('\n', ' '), out);
      case RespReply.Count(long number) -> line(':', number, out);
      case RespReply.Bulk(Bytes bytes) -> string('$', bytes, out);
      case RespReply.Text(String text) when resp3 -> string('=', Bytes.of("txt:" + text), out);
      case RespReply.Text(String text) -> string('$', Bytes.of(text), out);
      case RespReply.Array(List<RespReply> items) -> items('*', items.size(), items, out);
      case RespReply.Pairs(List<RespReply> items) when resp3 ->
          items('%', items.size() / 2, items, out);
      case RespReply.Pairs(List<RespReply> items) -> items('*', items.size(), items, out);
      case RespReply.Null _ when resp3 -> line('_', "", out);
      case RespReply.Null kind -> line(kind == RespReply.Null.BULK ? '$' : '*', "-1", out);
      case RespReply.Deferred deferred -> write(dialogue.resolve(deferred), out);
    }
  }

  private void items(char type, int count, List<RespReply> items, ByteBuf out) {
    line(type, count, out);
    for (RespReply item : items) {
      write(item, out);
    }
  }

  private static void string(char type, Bytes bytes, ByteBuf out) {
    line(type, bytes.length(), out);
    out.writeBytes(bytes.unwrap()).writeShort(LINE_END);
  }

  private static void line(char type, long number, ByteBuf out) {
    line(type, Long.toString(number), out);
  }

  private static void line(char type, String text, ByteBuf out) {
    out.writeByte(type).writeCharSequence(text, ISO_8859_1);
    out.writeShort(LINE_END);
  }
}
