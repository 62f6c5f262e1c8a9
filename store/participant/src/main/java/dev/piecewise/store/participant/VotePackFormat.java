package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.participant.ShardRow.VotePack;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The bytes of a {@link VotePack}.
 *
 * <pre>
 * first, for each vote:  the low half of its attempt's number(4), which a look-up searches
 * then, for each vote:   the high half, stamp - leastStamp, the origin, slots, results, id
 * origin:                its index among the earlier ones; a new one is followed by its 8 bytes
 * slots:                 a count, and 2 bytes for each
 * results:               a count, and for each 0 if it is done, or 1 and its number
 * id:                    0, or its length + 1 and its bytes
 * </pre>
 *
 * Numbers without a width are varints.
 */
final class VotePackFormat {
  private static final int MOST_SLOTS = 16;
  private static final int MOST_RESULTS = 16;
  private static final int LONGEST_VARINT = 10;

  private VotePackFormat() {}

  /** Whether a vote is a small yes that shows no values. */
  static boolean canHold(Vote vote, List<Integer> slots) {
    if (!(vote instanceof Vote.Yes(List<OpResult> results))
        || results.size() > MOST_RESULTS
        || slots.size() > MOST_SLOTS) {
      return false;
    }
    for (OpResult result : results) {
      if (!(result instanceof OpResult.Done || result instanceof OpResult.Count)) {
        return false;
      }
    }
    return true;
  }

  /** Takes at least one vote. An id is left out if the {@link CommitHistory} gets it. */
  static VotePack pack(List<CommittedYes> votes) {
    long least = Long.MAX_VALUE;
    long greatest = 0;
    int room = 0;
    for (CommittedYes vote : votes) {
      least = Math.min(least, vote.attempt().stamp());
      greatest = Math.max(greatest, vote.attempt().stamp());
      room += (LONGEST_VARINT + 1) * (5 + vote.results().size());
      room += Short.BYTES * vote.slots().size() + vote.id().orElse(Bytes.EMPTY).length();
    }
    ByteBuffer out = ByteBuffer.allocate(room);
    votes.forEach(vote -> out.putInt((int) vote.attempt().number()));
    var origins = new ArrayList<Long>();
    for (CommittedYes vote : votes) {
      putVarint(out, vote.attempt().number() >>> Integer.SIZE);
      putVarint(out, vote.attempt().stamp() - least);
      putOrigin(out, vote.attempt().origin(), origins);
      putDetails(out, vote);
    }
    return new VotePack(
        least, greatest, votes.size(), Bytes.wrap(Arrays.copyOf(out.array(), out.position())));
  }

  /** Null if it has none on this attempt. */
  static CommittedYes find(VotePack pack, AttemptId attempt) {
    if (attempt.stamp() < pack.leastStamp() || attempt.stamp() > pack.greatestStamp()) {
      return null;
    }
    ByteBuffer in = ByteBuffer.wrap(pack.bytes().unwrap());
    for (int index = 0; index < pack.count(); index++) {
      if (in.getInt() == (int) attempt.number()) {
        return unpack(pack).stream()
            .filter(it -> it.attempt().equals(attempt))
            .findAny()
            .orElse(null);
      }
    }
    return null;
  }

  static List<CommittedYes> unpack(VotePack pack) {
    int count = pack.count();
    ByteBuffer lowHalves = ByteBuffer.wrap(pack.bytes().unwrap());
    ByteBuffer in = lowHalves.duplicate().position(count * Integer.BYTES);
    var origins = new ArrayList<Long>();
    var votes = new ArrayList<CommittedYes>(count);
    while (votes.size() < count) {
      long number = varint(in) << Integer.SIZE | Integer.toUnsignedLong(lowHalves.getInt());
      long stamp = pack.leastStamp() + varint(in);
      int origin = (int) varint(in);
      if (origin == origins.size()) {
        origins.add(in.getLong());
      }
      votes.add(details(in, new AttemptId(stamp, origins.get(origin), number)));
    }
    return votes;
  }

  private static void putOrigin(ByteBuffer out, Long origin, List<Long> earlier) {
    int index = earlier.indexOf(origin);
    putVarint(out, index < 0 ? earlier.size() : index);
    if (index < 0) {
      earlier.add(origin);
      out.putLong(origin);
    }
  }

  private static void putDetails(ByteBuffer out, CommittedYes vote) {
    putVarint(out, vote.slots().size());
    for (int slot : vote.slots()) {
      out.putShort((short) slot);
    }
    putVarint(out, vote.results().size());
    for (OpResult result : vote.results()) {
      if (result instanceof OpResult.Count(long number)) {
        putVarint(out.put((byte) 1), number);
      } else {
        out.put((byte) 0);
      }
    }
    if (vote.id().isEmpty() || vote.history().isPresent()) {
      putVarint(out, 0);
    } else {
      putVarint(out, vote.id().get().length() + 1L);
      out.put(vote.id().get().unwrap());
    }
  }

  private static CommittedYes details(ByteBuffer in, AttemptId attempt) {
    var slots = new Integer[(int) varint(in)];
    Arrays.setAll(slots, _ -> (int) in.getShort());
    var results = new OpResult[(int) varint(in)];
    Arrays.setAll(results, _ -> in.get() == 0 ? OpResult.DONE : new OpResult.Count(varint(in)));
    Optional<Bytes> id = Optional.empty();
    int idLength = (int) varint(in) - 1;
    if (idLength >= 0) {
      id = Optional.of(Bytes.wrap(new byte[idLength]));
      in.get(id.get().unwrap());
    }
    return new CommittedYes(attempt, List.of(results), List.of(slots), id, Optional.empty());
  }

  private static void putVarint(ByteBuffer out, long number) {
    long rest = number;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  private static long varint(ByteBuffer in) {
    long number = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      number |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }
}
