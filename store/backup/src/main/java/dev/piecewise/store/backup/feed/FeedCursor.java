package dev.piecewise.store.backup.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.ops.Slots;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * A point of the feed: a prefix of each shard's change log. A transaction is before it if any of
 * its parts is. A shard that it does not name was split off later.
 *
 * @param places in the order of their slots
 * @param history a hash of the {@linkplain ChangeBatch#author authors} of the batches that they end
 *     in. It is 0 if all of those are, as for a cursor of version 1 or 2
 */
public record FeedCursor(List<Place> places, int history) {
  private static final String FORMAT = "c";
  private static final int MOST_VARINT_BYTES = 10;

  /**
   * In the log of the shard that begins at a slot: after a batch, and so many commits of the next.
   */
  public record Place(int firstSlot, long batch, int commits) {}

  public FeedCursor {
    places = List.copyOf(places);
  }

  /** Takes an author for each place. */
  public static FeedCursor of(List<Place> places, IntStream authors) {
    return new FeedCursor(places, authors.reduce(0, (hash, author) -> 31 * hash + author));
  }

  /**
   * One word. It has the differences between neighbouring places, since it is printed on every
   * line, the history unless that is 0, and a checksum that also covers the cluster's identity.
   */
  public String text(String cluster) {
    var out = ByteBuffer.allocate(Integer.BYTES + MOST_VARINT_BYTES * (3 * places.size() + 1));
    var last = new Place(0, 0, 0);
    for (Place place : places) {
      put(place.firstSlot() - last.firstSlot(), out);
      put(place.batch() - last.batch(), out);
      put(place.commits(), out);
      last = place;
    }
    if (history != 0) {
      put(history, out);
    }
    out.putInt(checksum(cluster, out.array(), out.position()));
    return FORMAT
        + Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString(Arrays.copyOf(out.array(), out.position()));
  }

  /** Empty unless it is the {@link #text} of a cursor of this cluster. */
  public static Optional<FeedCursor> parse(String text, String cluster) {
    if (!text.startsWith(FORMAT)) {
      return Optional.empty();
    }
    try {
      var in = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text.substring(FORMAT.length())));
      var places = new ArrayList<Place>();
      var last = new Place(0, 0, 0);
      int history = 0;
      while (in.remaining() > Integer.BYTES) {
        int number = (int) get(in);
        if (in.remaining() == Integer.BYTES) {
          history = number;
          break;
        }
        last = new Place(last.firstSlot() + number, last.batch() + get(in), (int) get(in));
        if (last.firstSlot() < 0
            || last.firstSlot() >= Slots.COUNT
            || last.batch() < 0
            || last.commits() < 0) {
          return Optional.empty();
        }
        places.add(last);
      }
      return Optional.of(new FeedCursor(places, history))
          .filter(it -> it.text(cluster).equals(text));
    } catch (IllegalArgumentException | BufferUnderflowException _) {
      return Optional.empty();
    }
  }

  private static int checksum(String cluster, byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(cluster.getBytes(UTF_8));
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  /** A zigzag varint. Cursors outlive releases, so this does not use the codec. */
  private static void put(long number, ByteBuffer out) {
    long bits = (number << 1) ^ (number >> 63);
    for (; (bits & ~0x7fL) != 0; bits >>>= 7) {
      out.put((byte) (bits | 0x80));
    }
    out.put((byte) bits);
  }

  private static long get(ByteBuffer in) {
    long bits = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      bits |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
  }
}
