package dev.piecewise.store.frontend.resp;

import dev.piecewise.machine.Bytes;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Cuts a client's bytes into requests, wherever the network happened to break them. It consumes all
 * that it is shown, so nobody has to keep a buffer for it. It looks at no byte more than twice.
 */
public final class RequestReader {
  public static final int MAX_WORD_BYTES = 1 << 20;

  /** Enough for a TXN with an id, a deadline, and 16,384 operations of four words. */
  public static final int MAX_WORDS = 4 + (1 << 16);

  /** The largest transaction, with room for the words that are neither keys nor values. */
  public static final int MAX_REQUEST_BYTES = 9 << 20;

  public static final int MAX_LINE_BYTES = 64 << 10;

  /** What a word costs in memory beyond its bytes. */
  private static final int WORD_OVERHEAD_BYTES = 64;

  /** Redis's own limit. A greater length is taken for noise, not for a request worth skipping. */
  private static final int MAX_PLAUSIBLE_LENGTH = 512 << 20;

  /** A longer word is given memory only as it arrives, so a bare header cannot claim a megabyte. */
  private static final int FIRST_WORD_BYTES = 4 << 10;

  /** Enough for any command's name, and for any header. */
  private static final int NAME_BYTES = 32;

  private static final String NO_MEMORY = "no memory is left for this client";

  private static final int NOT_A_LENGTH = Integer.MIN_VALUE;

  private final SmallRequest small = new SmallRequest();
  private byte[] line = new byte[NAME_BYTES];
  private int lineLength;
  private boolean keepsOnlyNames;

  private List<Bytes> words = new ArrayList<>();
  private int wordsLeft;
  private int requestBytes;

  /** Why the current request is being skipped, or null if it is being kept. */
  private String oversized;

  /** The word being read, or null if it is being skipped. */
  private byte[] word;

  private int wordLength;

  /** How much of the current word is still to come, its line end included. */
  private int wordBytesLeft;

  /** The next whole request, or null once {@code in} is used up. */
  public RespRequest next(ByteBuf in) {
    RespRequest respRequest = isBetweenRequests() ? small.read(in) : null;
    while (respRequest == null && in.isReadable()) {
      respRequest = wordBytesLeft > 0 ? readWord(in) : readLine(in);
    }
    return respRequest;
  }

  /**
   * Consumes requests without keeping their words, for as long as they are small, whole and have
   * one of these names.
   *
   * @param names of lower-case letters
   * @param skipped is told the index of each one's name
   */
  public void skipAllOf(List<Bytes> names, ByteBuf in, IntConsumer skipped) {
    if (isBetweenRequests()) {
      small.skipAllOf(names, in, skipped);
    }
  }

  /**
   * Frees its memory and keeps its place. From the current request on, all that it tells reliably
   * is each one's name, and whether it has arguments.
   */
  public void keepOnlyNames() {
    keepsOnlyNames = true;
    line = Arrays.copyOf(line, NAME_BYTES);
    lineLength = Math.min(lineLength, NAME_BYTES);
    if (!words.isEmpty() || requestBytes > NAME_BYTES) {
      oversized = NO_MEMORY;
      words =
          new ArrayList<>(words.stream().limit(1).filter(it -> it.length() <= NAME_BYTES).toList());
      word = null;
      requestBytes = 0;
    }
  }

  public boolean isBetweenRequests() {
    return wordsLeft == 0 && lineLength == 0;
  }

  /** Whether only a line's end is missing from a request. */
  public boolean isWithinInlineRequest() {
    return wordsLeft == 0 && lineLength > 0 && line[0] != '*';
  }

  /** The memory taken by the request that is not yet whole. */
  public long heldBytes() {
    int unclaimed = word == null ? 0 : wordLength - word.length;
    return line.length + requestBytes - unclaimed + (long) words.size() * WORD_OVERHEAD_BYTES;
  }

  /** The memory taken by a request that this reader returned. */
  public static long weight(List<Bytes> words) {
    long bytes = 0;
    for (Bytes word : words) {
      bytes += word.length() + WORD_OVERHEAD_BYTES;
    }
    return bytes;
  }

  private RespRequest readLine(ByteBuf in) {
    int untilEnd = in.bytesBefore((byte) '\n');
    int count = untilEnd < 0 ? in.readableBytes() : untilEnd;
    if (count > MAX_LINE_BYTES - lineLength) {
      return new RespRequest.Malformed("too big inline request");
    }
    int kept = keepsOnlyNames ? Math.min(count, NAME_BYTES - lineLength) : count;
    if (lineLength + kept > line.length) {
      line = Arrays.copyOf(line, Math.min(MAX_LINE_BYTES, 2 * (lineLength + count)));
    }
    in.readBytes(line, lineLength, kept).skipBytes(count - kept);
    lineLength += kept;
    if (untilEnd < 0) {
      return null;
    }
    in.skipBytes(1);
    int length = lineLength > 0 && line[lineLength - 1] == '\r' ? lineLength - 1 : lineLength;
    lineLength = 0;
    if (wordsLeft > 0) {
      return startWord(length);
    }
    return length > 0 && line[0] == '*' ? startRequest(length) : InlineRequest.parse(line, length);
  }

  private RespRequest startRequest(int headerLength) {
    int count = lengthIn(headerLength);
    if (count == NOT_A_LENGTH) {
      return new RespRequest.Malformed("invalid multibulk length");
    }
    wordsLeft = Math.max(count, 0);
    oversized = null;
    return null;
  }

  private RespRequest startWord(int headerLength) {
    char type = headerLength == 0 ? '\r' : (char) (line[0] & 0xff);
    if (type != '$') {
      return new RespRequest.Malformed("expected '$', got '" + type + "'");
    }
    int length = lengthIn(headerLength);
    if (length < 0) {
      return new RespRequest.Malformed("invalid bulk length");
    }
    if (keepsOnlyNames && (!words.isEmpty() || length > NAME_BYTES)) {
      oversized = NO_MEMORY;
    } else if (oversized == null && words.size() == 1 && wordsLeft >= MAX_WORDS) {
      oversized = "request has more than " + MAX_WORDS + " arguments";
    } else if (oversized == null && length > MAX_WORD_BYTES) {
      oversized = "argument is longer than 1 MiB";
    } else if (oversized == null && length > MAX_REQUEST_BYTES - requestBytes) {
      oversized = "request is larger than 8 MiB";
    }
    if (oversized == null) {
      word = new byte[Math.min(length, FIRST_WORD_BYTES)];
      wordLength = length;
      requestBytes += length;
    }
    wordBytesLeft = length + 2;
    return null;
  }

  private RespRequest readWord(ByteBuf in) {
    if (wordBytesLeft > 2) {
      int count = Math.min(wordBytesLeft - 2, in.readableBytes());
      if (word == null) {
        in.skipBytes(count);
      } else {
        int filled = wordLength - (wordBytesLeft - 2);
        if (filled + count > word.length) {
          word = Arrays.copyOf(word, Math.min(wordLength, 4 * (filled + count)));
        }
        in.readBytes(word, filled, count);
      }
      wordBytesLeft -= count;
      return null;
    }
    if (in.readByte() != (wordBytesLeft == 2 ? '\r' : '\n')) {
      return new RespRequest.Malformed("bulk string is longer than it was said to be");
    }
    return --wordBytesLeft == 0 ? endWord() : null;
  }

  private RespRequest endWord() {
    if (word != null) {
      words.add(Bytes.wrap(word));
      word = null;
    }
    if (--wordsLeft > 0) {
      return null;
    }
    RespRequest respRequest =
        oversized == null
            ? new RespRequest.Words(List.copyOf(words))
            : new RespRequest.Oversized(
                words.isEmpty() ? Bytes.EMPTY : words.getFirst(), oversized);
    words = new ArrayList<>();
    requestBytes = 0;
    return respRequest;
  }

  /** The number that follows the first byte of the line. */
  private int lengthIn(int headerLength) {
    boolean negative = headerLength > 1 && line[1] == '-';
    int first = negative ? 2 : 1;
    long number = 0;
    for (int index = first; index < headerLength; index++) {
      int digit = line[index] - '0';
      number = number * 10 + digit;
      if (digit < 0 || digit > 9 || number > MAX_PLAUSIBLE_LENGTH) {
        return NOT_A_LENGTH;
      }
    }
    return first == headerLength ? NOT_A_LENGTH : (int) (negative ? -number : number);
  }
}
