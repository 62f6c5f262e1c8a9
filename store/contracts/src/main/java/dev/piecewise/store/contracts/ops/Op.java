package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import java.util.List;
import java.util.stream.Stream;

/** One step of a transaction, on one key. If any is false, the whole transaction is declined. */
public sealed interface Op {
  Bytes key();

  /** The bytes of its key, and of its value if it has one. */
  default int bytes() {
    if (this instanceof AddEntry(Bytes key, Bytes balanceKey, Bytes txn, Bytes text)) {
      return key.length() + balanceKey.length() + txn.length() + text.length();
    }
    if (this instanceof ReturnAt(Bytes key, Expiry expiry)) {
      return key.length() + expiry.bytes();
    }
    if (this instanceof SetWith set) {
      return set.key().length() + set.value().length() + set.expected().length();
    }
    Bytes value =
        switch (this) {
          case Set set -> set.value();
          case SetIfAbsent set -> set.value();
          case SetIfPresent set -> set.value();
          case Append append -> append.tail();
          case SetRange set -> set.value();
          case IncrementFloat increment -> increment.delta();
          case IfEquals test -> test.value();
          case DeleteIfEquals delete -> delete.value();
          default -> Bytes.EMPTY;
        };
    return key().length() + value.length();
  }

  /** The keys that it names besides its own. They are of the same slot. */
  default List<Bytes> otherKeys() {
    return switch (this) {
      case AddEntry entry -> entry.hasBalance() ? List.of(entry.balanceKey()) : List.of();
      case ReturnAt(_, Expiry expiry) ->
          Stream.concat(expiry.returnTo().stream(), expiry.entry().map(Op::key).stream()).toList();
      case Get _, GetOrNull _, GetRange _, Exists _, TypeOf _, Length _, Version _ -> List.of();
      case Set _, SetIfAbsent _, SetIfPresent _, SetWith _, Append _, SetRange _ -> List.of();
      case Delete _, DeleteIfEquals _, Erase _, Increment _, IncrementFloat _, Add _ -> List.of();
      case IfEquals _, IfAbsent _, IfPresent _, IfVersion _, IfNumber _, IfNoHold _ -> List.of();
      case ExpireAt _, Expire _, Persist _, TimeLeft _ -> List.of();
      case CountEntries _, ReadEntries _, IfStream _, IfEntriesBelow _, TrimEntries _ -> List.of();
    };
  }

  /** Gives a {@link OpResult.Value}. */
  record Get(Bytes key) implements Op {}

  /** The same, but a stream counts as absent, where {@link Get} is false. */
  record GetOrNull(Bytes key) implements Op {}

  /** Gives the bytes from {@code first} to {@code last}. A negative place counts from the end. */
  record GetRange(Bytes key, long first, long last) implements Op {}

  /** Gives 1 or 0. */
  record Exists(Bytes key) implements Op {}

  /** Gives a {@link KeyType}. */
  record TypeOf(Bytes key) implements Op {}

  /** Gives the length of the value, or 0. */
  record Length(Bytes key) implements Op {}

  /** Gives the key's version, for {@link IfVersion}. */
  record Version(Bytes key) implements Op {}

  record Set(Bytes key, Bytes value) implements Op {}

  /** Gives 1 if it wrote, or 0 if the key was there. */
  record SetIfAbsent(Bytes key, Bytes value) implements Op {}

  /** Gives 1 if it wrote, or 0 if the key was not there. */
  record SetIfPresent(Bytes key, Bytes value) implements Op {}

  /** Gives 1 if the key was there, or 0. */
  record Delete(Bytes key) implements Op {}

  /** The same, but it also deletes a stream, where {@link Delete} is false. */
  record Erase(Bytes key) implements Op {}

  /** Gives the new length. False if the value would be too long. */
  record Append(Bytes key, Bytes tail) implements Op {}

  /** The same for bytes that overwrite the value from an offset. A gap is filled with zeros. */
  record SetRange(Bytes key, int offset, Bytes value) implements Op {
    public SetRange {
      Require.that(offset >= 0, "an offset is not negative");
    }
  }

  /** Gives the new value, which is one of the {@link Floats}. */
  record IncrementFloat(Bytes key, Bytes delta) implements Op {}

  /** Gives the new number, so unlike {@link Add} it is also a read. */
  record Increment(Bytes key, long delta) implements Op {}

  /** Gives nothing, so adds can run together. False if the sum is below {@code floor}. */
  record Add(Bytes key, long delta, long floor) implements Op {
    public Add(Bytes key, long delta) {
      this(key, delta, Long.MIN_VALUE);
    }
  }

  record IfEquals(Bytes key, Bytes value) implements Op {}

  record IfAbsent(Bytes key) implements Op {}

  record IfPresent(Bytes key) implements Op {}

  /** False if the key was written since {@link Version} gave this number. */
  record IfVersion(Bytes key, long version) implements Op {}

  /** Holds where an {@link Add} of 0 would, and runs together with adds, but writes nothing. */
  record IfNumber(Bytes key) implements Op {}

  /** Gives the key an {@link Expiry}, or moves the one that it has. False if the key is absent. */
  record ExpireAt(Bytes key, long atMillis) implements Op {}

  /** Makes the key a hold. False if it is absent, or holds no number. */
  record ReturnAt(Bytes key, Expiry expiry) implements Op {
    public ReturnAt {
      Require.that(
          expiry
              .returnTo()
              .filter(to -> !to.equals(key) && Slots.of(to) == Slots.of(key))
              .isPresent(),
          "a hold returns to another key of its slot");
    }
  }

  /** Gives 1 if the key had an expiry, which it then loses, or else 0. */
  record Persist(Bytes key) implements Op {}

  /**
   * Redis's EXPIRE. Gives 1 if it set the time, or 0. {@link Expiry#AT_ONCE} deletes any key but a
   * hold.
   */
  record Expire(Bytes key, long atMillis, Expire.When when) implements Op {
    /** What it asks of the key's present time. A key without one ends later than any other. */
    public enum When {
      ALWAYS,
      IF_NONE,
      IF_ANY,
      IF_LATER,
      IF_SOONER,
      IF_ANY_AND_SOONER
    }
  }

  /**
   * Redis's SET with its options. Gives 1 if its condition held, or 0.
   *
   * @param expected empty unless that is {@code IF_EQUAL}
   * @param atMillis a time, {@link Expiry#NEVER}, {@link Expiry#AT_ONCE} or {@link #SAME_EXPIRY}
   */
  record SetWith(Bytes key, Bytes value, SetWith.When when, Bytes expected, long atMillis)
      implements Op {
    public static final long SAME_EXPIRY = -1;

    /** What it asks of the key. */
    public enum When {
      ALWAYS,
      IF_ABSENT,
      IF_PRESENT,
      IF_EQUAL
    }
  }

  /** Gives 1 if the key had this value, or 0. */
  record DeleteIfEquals(Bytes key, Bytes value) implements Op {}

  /**
   * Gives the milliseconds from a time until the key ends, and at least 0; or else {@link #NO_KEY}
   * or {@link #NO_EXPIRY}.
   */
  record TimeLeft(Bytes key, long fromMillis) implements Op {
    public static final long NO_KEY = -2;
    public static final long NO_EXPIRY = -1;
  }

  /** False if the key is a hold. */
  record IfNoHold(Bytes key) implements Op {}

  /** False if its key holds a string. An absent key counts as an empty stream. */
  sealed interface OnStream extends Op {}

  /**
   * Gives nothing, so that several can run together. The shard makes the {@link StreamEntry} when
   * it applies the commit.
   *
   * @param balanceKey empty, or a key of the same slot that an earlier operation holds to be a
   *     number: an {@link Add} or an {@link IfNumber}
   */
  record AddEntry(Bytes key, Bytes balanceKey, Bytes txn, Bytes text) implements OnStream {
    public boolean hasBalance() {
      return balanceKey.length() > 0;
    }
  }

  /** Gives {@link OpResult.Entries}, with none listed. */
  record CountEntries(Bytes key) implements OnStream {}

  /** The same, but if it is all that a read does, the shard lists a page of the range. */
  record ReadEntries(Bytes key, EntryRange range) implements OnStream {}

  /** Holds of the stream that gave this {@link OpResult.Entries#created}, and of no later one. */
  record IfStream(Bytes key, long created) implements OnStream {}

  /** False if the stream was ever given an entry that is not below this id. */
  record IfEntriesBelow(Bytes key, EntryId id) implements OnStream {}

  /**
   * Deletes the oldest entries, and gives how many.
   *
   * @param below its number alone says which they are: it is the successor of an entry's id, or has
   *     the greatest number to delete all
   */
  record TrimEntries(Bytes key, EntryId below) implements OnStream {}
}
