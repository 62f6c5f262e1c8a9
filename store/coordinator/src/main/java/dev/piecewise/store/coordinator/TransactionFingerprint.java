package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Sha256;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Tells a resend from another transaction under the same id. Fingerprints are stored with ids, so
 * the letters and the layout below must never change.
 */
final class TransactionFingerprint {
  private static final int BYTES = 16;

  /** The most that an operation takes beyond its key and value. */
  private static final int FRAME_BYTES = 1 + 5 * Long.BYTES;

  private final ByteBuffer text;

  private TransactionFingerprint(int bytes) {
    text = ByteBuffer.allocate(bytes);
  }

  static Bytes of(List<Op> ops) {
    int bytes = 0;
    for (Op op : ops) {
      bytes += FRAME_BYTES + op.bytes();
    }
    var transactionFingerprint = new TransactionFingerprint(bytes);
    for (Op op : ops) {
      transactionFingerprint.kindAndArguments(op).bytes(op.key());
    }
    byte[] digest =
        Sha256.of(transactionFingerprint.text.array(), transactionFingerprint.text.position());
    return Bytes.wrap(Arrays.copyOf(digest, BYTES));
  }

  private TransactionFingerprint kindAndArguments(Op op) {
    return switch (op) {
      case Op.Get _ -> kind('g');
      case Op.GetRange range -> kind('r').number(range.first()).number(range.last());
      case Op.Exists _ -> kind('e');
      case Op.Length _ -> kind('l');
      case Op.Version _ -> kind('v');
      case Op.Set set -> kind('s').bytes(set.value());
      case Op.SetIfAbsent set -> kind('n').bytes(set.value());
      case Op.SetIfPresent set -> kind('x').bytes(set.value());
      case Op.Delete _ -> kind('d');
      case Op.Append append -> kind('t').bytes(append.tail());
      case Op.SetRange set -> kind('o').number(set.offset()).bytes(set.value());
      case Op.IncrementFloat increment -> kind('f').bytes(increment.delta());
      case Op.Increment increment -> kind('i').number(increment.delta());
      case Op.Add add -> kind('a').number(add.delta()).number(add.floor());
      case Op.IfEquals test -> kind('E').bytes(test.value());
      case Op.GetOrNull _ -> kind('m');
      case Op.TypeOf _ -> kind('y');
      case Op.Erase _ -> kind('D');
      case Op.IfNumber _ -> kind('N');
      case Op.AddEntry entry -> kind('X').bytes(entry.balanceKey()).bytes(entry.text());
      case Op.CountEntries _ -> kind('L');
      case Op.IfStream test -> kind('M').number(test.created());
      case Op.IfEntriesBelow test ->
          kind('B').number(test.id().millis()).number(test.id().number());
      case Op.TrimEntries trim -> kind('T').number(trim.below().number());
      case Op.ReadEntries _ -> throw new IllegalArgumentException("entries are read alone");
      case Op.ExpireAt expire -> kind('Z').number(expire.atMillis());
      case Op.ReturnAt(_, Expiry expiry) ->
          kind(expiry.entry().isPresent() ? 'S' : 'R')
              .number(expiry.atMillis())
              .bytes(expiry.returnTo().orElseThrow())
              .line(expiry.entry());
      case Op.Expire expire -> kind('z').number(expire.atMillis()).number(expire.when().ordinal());
      case Op.SetWith set ->
          kind('w')
              .bytes(set.value())
              .number(set.when().ordinal())
              .bytes(set.expected())
              .number(set.atMillis());
      case Op.DeleteIfEquals delete -> kind('q').bytes(delete.value());
      case Op.TimeLeft left -> kind('u').number(left.fromMillis());
      case Op.IfNoHold _ -> kind('H');
      case Op.Persist _ -> kind('K');
      case Op.IfAbsent _ -> kind('A');
      case Op.IfPresent _ -> kind('P');
      case Op.IfVersion test -> kind('V').number(test.version());
    };
  }

  private TransactionFingerprint line(Optional<Op.AddEntry> entry) {
    return entry.isEmpty() ? this : bytes(entry.get().key()).bytes(entry.get().text());
  }

  private TransactionFingerprint kind(char letter) {
    text.put((byte) letter);
    return this;
  }

  private TransactionFingerprint number(long number) {
    text.putLong(number);
    return this;
  }

  private TransactionFingerprint bytes(Bytes bytes) {
    number(bytes.length());
    text.put(bytes.unwrap());
    return this;
  }
}
