package dev.piecewise.store.frontend.resp;

import dev.piecewise.machine.Bytes;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Reads the usual request, which is short, well formed and all there, from one copy of the buffer.
 * A buffer checks itself at each call, and {@link RequestReader} makes six for each word.
 */
final class SmallRequest {
  private static final int MOST_BYTES = 384;
  private static final int MOST_SKIPPED_BYTES = 8 << 10;
  private static final int UNUSUAL = -1;

  private final byte[] bytes;
  private int end;
  private int position;

  SmallRequest() {
    this(MOST_BYTES);
  }

  private SmallRequest(int copiedBytes) {
    bytes = new byte[copiedBytes];
  }

  /** Null, with nothing consumed, if the next request is of any other kind. */
  RespRequest read(ByteBuf in) {
    copy(in);
    int count = length('*');
    if (count <= 0) {
      return null;
    }
    var words = new Bytes[count];
    for (int index = 0; index < count; index++) {
      int length = length('$');
      int from = position;
      position += length;
      if (length == UNUSUAL || !skipLineEnd()) {
        return null;
      }
      words[index] = Bytes.wrap(Arrays.copyOfRange(bytes, from, from + length));
    }
    in.skipBytes(position);
    return new RespRequest.Words(List.of(words));
  }

  /** See {@link RequestReader#skipAllOf}. */
  void skipAllOf(List<Bytes> names, ByteBuf in, IntConsumer skipped) {
    if (skipCopied(names, in, skipped) && in.isReadable()) {
      var many = new SmallRequest(Math.min(in.readableBytes(), MOST_SKIPPED_BYTES));
      while (many.skipCopied(names, in, skipped)) {}
    }
  }

  /** Skips what fits in one copy, and returns whether that was anything. */
  private boolean skipCopied(List<Bytes> names, ByteBuf in, IntConsumer skipped) {
    copy(in);
    int whole = 0;
    for (int name; (name = skipOneOf(names)) != UNUSUAL; whole = position) {
      skipped.accept(name);
    }
    in.skipBytes(whole);
    return whole > 0;
  }

  private int skipOneOf(List<Bytes> names) {
    int count = length('*');
    int found = UNUSUAL;
    for (int index = 0; index < count; index++) {
      int length = length('$');
      int from = position;
      position += length;
      if (length == UNUSUAL || !skipLineEnd()) {
        return UNUSUAL;
      }
      for (int name = 0; index == 0 && name < names.size(); name++) {
        found = spells(names.get(name).unwrap(), from, length) ? name : found;
      }
    }
    return found;
  }

  private boolean spells(byte[] lowerCase, int from, int length) {
    boolean isEqual = length == lowerCase.length;
    for (int index = 0; isEqual && index < length; index++) {
      isEqual = (bytes[from + index] | ('a' - 'A')) == lowerCase[index];
    }
    return isEqual;
  }

  private void copy(ByteBuf in) {
    end = Math.min(in.readableBytes(), bytes.length);
    position = 0;
    in.getBytes(in.readerIndex(), bytes, 0, end);
  }

  private int length(char type) {
    if (position == end || bytes[position++] != type) {
      return UNUSUAL;
    }
    int first = position;
    int number = 0;
    while (position < end && number < MOST_BYTES && isDigit(bytes[position])) {
      number = 10 * number + bytes[position++] - '0';
    }
    return position > first && number < MOST_BYTES && skipLineEnd() ? number : UNUSUAL;
  }

  private boolean skipLineEnd() {
    position += 2;
    return position <= end && bytes[position - 2] == '\r' && bytes[position - 1] == '\n';
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}
