package dev.piecewise.store.server.resp;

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

    Reply resolve(Reply.Deferred deferred);
  }

  private final Dialogue dialogue;

  public ReplyWriter(Dialogue dialogue) {
    this.dialogue = dialogue;
  }

  public void write(Reply reply, ByteBuf out) {
    boolean resp3 = dialogue.speaksResp3();
    switch (reply) {
      case Reply.Status(String text) -> line('+', text, out);
      // An error may quote what the client sent, which must not be able to end the line.
      case Reply.Problem(String text) -> line('-', text.replace('\r', ' ').replace('\n', ' '), out);
      case Reply.Count(long number) -> line(':', number, out);
      case Reply.Bulk(Bytes bytes) -> string('$', bytes, out);
      case Reply.Text(String text) when resp3 -> string('=', Bytes.of("txt:" + text), out);
      case Reply.Text(String text) -> string('$', Bytes.of(text), out);
      case Reply.Array(List<Reply> items) -> items('*', items.size(), items, out);
      case Reply.Pairs(List<Reply> items) when resp3 -> items('%', items.size() / 2, items, out);
      case Reply.Pairs(List<Reply> items) -> items('*', items.size(), items, out);
      case Reply.Null _ when resp3 -> line('_', "", out);
      case Reply.Null kind -> line(kind == Reply.Null.BULK ? '$' : '*', "-1", out);
      case Reply.Deferred deferred -> write(dialogue.resolve(deferred), out);
    }
  }

  private void items(char type, int count, List<Reply> items, ByteBuf out) {
    line(type, count, out);
    for (Reply item : items) {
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
