package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where each {@link ShardRow} value lives in the table. What belongs to a slot is keyed by the slot
 * first, so a range of slots is a few ranges of rows.
 *
 * <pre>
 * c cursor key     Body
 * c slot 0 tag key IndexEntry
 * c slot 0 tag …   Entry         (see EntryRows)
 * d cursor key     Data          (a cursor is the slot, then a hash of the key)
 * e cursor key     Deletion
 * f cursor id      Recorded
 * j sequence       LoggedChanges
 * m name           Key count, Ownership record, CopyProgress, Final chunk, Inheritance and LatestMove: the shard's own
 * s name           Watermarks, Generation, LastLoss, ChangeLogHead, and the progress of upkeep
 * t until first    CommittedParts (a child inherits those of its slots)
 * u                CommittedRows
 * u number         Prepared
 * u -number        VotePack
 * v stamp attempt  Cast or Abridged, and with the suffix a, its AbortRecord
 * x row            Changed
 * </pre>
 */
public final class RowKeys {
  public static final Bytes WATERMARKS = Bytes.of("sw");
  public static final Bytes GENERATION = Bytes.of("sg");
  public static final Bytes LAST_LOSS = Bytes.of("sl");
  static final Bytes AGING = Bytes.of("sa");
  static final Bytes FORGETTING = Bytes.of("sf");
  static final Bytes PARTIAL_GC = Bytes.of("st");
  static final Bytes EARLIEST_EXPIRY = Bytes.of("se");
  static final Bytes CHANGE_LOG_HEAD = Bytes.of("sj");
  static final Bytes KEY_COUNT = Bytes.of("mc");
  static final Bytes OWNERSHIP = Bytes.of("md");
  static final Bytes FINAL_CHUNK = Bytes.of("mb");
  static final Bytes INHERITANCE = Bytes.of("mi");
  static final Bytes LATEST_MOVE = Bytes.of("mm");
  static final Bytes COPY_PROGRESS = Bytes.of("mp");

  /**
   * What a new leader reads first. The ownership record comes before the final chunk, which refers
   * to it.
   */
  static final List<Bytes> SUMMARY =
      List.of(
          WATERMARKS,
          GENERATION,
          KEY_COUNT,
          OWNERSHIP,
          FINAL_CHUNK,
          INHERITANCE,
          LATEST_MOVE,
          AGING,
          FORGETTING,
          PARTIAL_GC,
          LAST_LOSS,
          COPY_PROGRESS,
          CHANGE_LOG_HEAD,
          EARLIEST_EXPIRY);

  /** The range of rows that may expire with age: deletions, then ids. */
  static final Bytes EXPIRING_FROM = Bytes.of("e");

  static final Bytes IDS_FROM = Bytes.of("f");
  static final Bytes EXPIRING_TO = Bytes.of("g");

  /** The first of the numbered rows' range, which says what the others mean. */
  public static final Bytes COMMITTED_ROWS = Bytes.of("u");

  public static final Bytes UNDECIDED_FROM = COMMITTED_ROWS;
  public static final Bytes UNDECIDED_TO = Bytes.wrap(new byte[] {'u', Byte.MIN_VALUE});

  /** The packs of votes lie between the numbered rows and this. */
  static final Bytes PACKS_TO = Bytes.of("v");

  /** The undecided attempts and the votes. */
  static final Range ATTEMPTS = new Range(Bytes.of("u"), Bytes.of("w"));

  /** A {@link SplitCheckpoint}'s marks. They come after every row that is copied. */
  static final Range MARKS = new Range(Bytes.of("x"), Bytes.of("y"));

  private static final List<Bytes> INDEX_TAGS = List.of(Bytes.of("{0}"), Bytes.of("{1}"));
  private static final List<Bytes> ENTRY_TAGS = List.of(Bytes.of("{2}"), Bytes.of("{3}"));
  private static final int SLOT_OF_FIRST_ENTRY_TAG = Slots.of(ENTRY_TAGS.getFirst());

  private static final byte BODY = 'c';
  private static final byte DATA = 'd';
  private static final byte DELETION = 'e';
  private static final byte ID = 'f';
  private static final byte CHANGE_BATCH = 'j';
  private static final byte HISTORY = 't';
  private static final byte UNDECIDED = 'u';
  private static final byte VOTE = 'v';
  private static final int PLACE_BYTES = 1 + Short.BYTES + Integer.BYTES;

  /** The rows from {@code from} up to but not including {@code to}. */
  record Range(Bytes from, Bytes to) {
    boolean contains(Bytes row) {
      return row.compareTo(from) >= 0 && row.compareTo(to) < 0;
    }
  }

  private RowKeys() {}

  /** The rows that are in some slots, in order. */
  static List<Range> ownedWith(SlotRange slots) {
    long from = ScanCursors.startOf(slots.first());
    long to = ScanCursors.startOf(slots.last() + 1);
    return Stream.of(BODY, DATA, DELETION, ID)
        .map(kind -> new Range(placed(kind, from, Bytes.EMPTY), placed(kind, to, Bytes.EMPTY)))
        .toList();
  }

  /**
   * All that a child needs with some slots, in order. It gets every vote and undecided attempt:
   * those of other slots do it no harm, and are soon gone.
   */
  static List<Range> inheritedWith(SlotRange slots) {
    var ranges = new ArrayList<>(ownedWith(slots));
    ranges.add(new Range(Bytes.of("s"), Bytes.of("w")));
    return List.copyOf(ranges);
  }

  /**
   * The same without the undecided attempts, for slots that were given up earlier. The rows that
   * those attempts were judged by may have been deleted.
   */
  static List<Range> inheritedAgainWith(SlotRange slots) {
    var ranges = new ArrayList<>(ownedWith(slots));
    ranges.add(new Range(Bytes.of("s"), UNDECIDED_FROM));
    ranges.add(new Range(UNDECIDED_TO, Bytes.of("w")));
    return List.copyOf(ranges);
  }

  /** The row that a change is filed under. The end of a deleted range is never a real row. */
  static Bytes of(Disk.Change change) {
    return switch (change) {
      case Disk.Put put -> put.key();
      case Disk.Delete delete -> delete.key();
      case Disk.DeleteRange range -> range.to();
    };
  }

  static boolean isIn(List<Range> ranges, Bytes row) {
    for (Range range : ranges) {
      if (range.contains(row)) {
        return true;
      }
    }
    return false;
  }

  static Bytes markOf(Bytes row) {
    return MARKS.from().concat(row);
  }

  static Bytes markedBy(Bytes mark) {
    return mark.slice(MARKS.from().length(), mark.length());
  }

  /** The least row after this one. */
  public static Bytes after(Bytes row) {
    return row.concat(Bytes.of("\0"));
  }

  static Bytes data(Bytes key) {
    return placed(DATA, ScanCursors.of(key), key);
  }

  /** Just before the data with this cursor. */
  static Bytes dataFrom(long cursor) {
    return placed(DATA, cursor, Bytes.EMPTY);
  }

  /** Where the value is that a row of data outlines. */
  static Bytes bodyOf(Bytes dataRow) {
    byte[] row = dataRow.unwrap().clone();
    row[0] = BODY;
    return Bytes.wrap(row);
  }

  /**
   * Index entries lie among the bodies of their slot, so that a split has no further range to copy.
   * They begin with the tag of another slot, as no body here can.
   */
  static Bytes indexEntry(Bytes key) {
    int slot = Slots.of(key);
    Bytes tag = INDEX_TAGS.get(Slots.of(INDEX_TAGS.getFirst()) == slot ? 1 : 0);
    return placed(BODY, ScanCursors.startOf(slot), tag.concat(key));
  }

  /** What all entries of a slot's streams begin with. They lie beside its index entries. */
  static Bytes streamEntriesIn(int slot) {
    Bytes tag = ENTRY_TAGS.get(slot == SLOT_OF_FIRST_ENTRY_TAG ? 1 : 0);
    return placed(BODY, ScanCursors.startOf(slot), tag);
  }

  static Bytes indexedBy(Bytes entry) {
    return entry.slice(PLACE_BYTES + INDEX_TAGS.getFirst().length(), entry.length());
  }

  /** The least row above all that begin with this one. */
  static Bytes beyond(Bytes prefix) {
    int last = prefix.length() - 1;
    while (prefix.at(last) == 0xff) {
      last--;
    }
    byte[] row = Arrays.copyOf(prefix.unwrap(), last + 1);
    row[last]++;
    return Bytes.wrap(row);
  }

  static Bytes deletion(Bytes key) {
    return placed(DELETION, ScanCursors.of(key), key);
  }

  public static Bytes id(Bytes id) {
    return placed(ID, ScanCursors.of(id), id);
  }

  /** Just before the ids with this cursor. */
  static Bytes idsFrom(long cursor) {
    return placed(ID, cursor, Bytes.EMPTY);
  }

  static Bytes changeBatch(long sequence) {
    return Bytes.wrap(
        ByteBuffer.allocate(1 + Long.BYTES).put(CHANGE_BATCH).putLong(sequence).array());
  }

  static Range idsIn(int slot) {
    return new Range(
        placed(ID, ScanCursors.startOf(slot), Bytes.EMPTY),
        placed(ID, ScanCursors.startOf(slot + 1), Bytes.EMPTY));
  }

  /** The client's key or id in a row of data, a deletion or an id. */
  public static Bytes keyIn(Bytes row) {
    return row.slice(PLACE_BYTES, row.length());
  }

  static boolean hasSlot(Bytes row) {
    return row.at(0) >= BODY && row.at(0) <= ID;
  }

  static long cursorIn(Bytes row) {
    int hash = ByteBuffer.wrap(row.unwrap()).getInt(1 + Short.BYTES);
    return ScanCursors.startOf(slotIn(row)) | Integer.toUnsignedLong(hash);
  }

  static int slotIn(Bytes row) {
    return (row.at(1) << Byte.SIZE) | row.at(2);
  }

  /**
   * Undecided attempts reuse a few numbered rows. Under keys of their own they would leave a trail
   * of deleted rows for a new leader's scan to wade through.
   */
  public static Bytes undecided(int rowNumber) {
    return Bytes.wrap(
        ByteBuffer.allocate(1 + Integer.BYTES).put(UNDECIDED).putInt(rowNumber).array());
  }

  public static boolean isUndecided(Bytes row) {
    return row.compareTo(COMMITTED_ROWS) > 0 && row.compareTo(UNDECIDED_TO) < 0;
  }

  /** Packs reuse their rows too. */
  static Bytes votePack(int rowNumber) {
    return undecided(Integer.MIN_VALUE | rowNumber);
  }

  public static int rowNumberIn(Bytes row) {
    return ByteBuffer.wrap(row.unwrap()).getInt(1) & Integer.MAX_VALUE;
  }

  static Bytes abortRecord(AttemptId attemptId) {
    return vote(attemptId).concat(Bytes.of("a"));
  }

  public static Bytes vote(AttemptId attemptId) {
    ByteBuffer row = ByteBuffer.allocate(1 + 3 * Long.BYTES).put(VOTE).putLong(attemptId.stamp());
    return Bytes.wrap(row.putLong(attemptId.origin()).putLong(attemptId.number()).array());
  }

  /** An attempt commits once on a shard, so a row's first one tells it from the others. */
  static Bytes history(long lastGeneration, AttemptId first) {
    Bytes vote = vote(first);
    return historyFrom(lastGeneration).concat(vote.slice(1, vote.length()));
  }

  /** Just before the rows of the history that are needed until this generation. */
  static Bytes historyFrom(long lastGeneration) {
    return Bytes.wrap(
        ByteBuffer.allocate(1 + Long.BYTES).put(HISTORY).putLong(lastGeneration).array());
  }

  public static AttemptId attemptIn(Bytes voteRow) {
    return new AttemptId(
        voteRow.longAt(1), voteRow.longAt(1 + Long.BYTES), voteRow.longAt(1 + 2 * Long.BYTES));
  }

  static boolean isVote(Bytes row) {
    return row.at(0) == VOTE;
  }

  public static boolean isId(Bytes row) {
    return row.at(0) == ID;
  }

  /** Just before the votes with this stamp. */
  static Bytes votesFrom(long stamp) {
    return Bytes.wrap(ByteBuffer.allocate(1 + Long.BYTES).put(VOTE).putLong(stamp).array());
  }

  private static Bytes placed(byte kind, long cursor, Bytes key) {
    ByteBuffer row = ByteBuffer.allocate(PLACE_BYTES + key.length()).put(kind);
    row.putShort((short) ScanCursors.slotOf(cursor)).putInt((int) cursor);
    return Bytes.wrap(row.put(key.unwrap()).array());
  }
}
