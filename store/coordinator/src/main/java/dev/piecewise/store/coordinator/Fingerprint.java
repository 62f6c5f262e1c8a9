package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;

/**
 * Tells a resend from another transaction under the same id. Fingerprints are stored with ids, so
 * the letters and the layout below must never change.
 */
final class Fingerprint {
  private static final int BYTES = 16;

  private final MessageDigest digest = sha256();
  private final ByteBuffer scratch = ByteBuffer.allocate(Long.BYTES);

  private Fingerprint() {}

  static Bytes of(List<Op> ops) {
    var fingerprint = new Fingerprint();
    ops.forEach(op -> fingerprint.kindAndArguments(op).bytes(op.key()));
    return Bytes.wrap(Arrays.copyOf(fingerprint.digest.digest(), BYTES));
  }

  private Fingerprint kindAndArguments(Op op) {
    return switch (op) {
      case Op.Get _ -> kind('g');
      case Op.Exists _ -> kind('e');
      case Op.Length _ -> kind('l');
      case Op.Version _ -> kind('v');
      case Op.Set set -> kind('s').bytes(set.value());
      case Op.SetIfAbsent set -> kind('n').bytes(set.value());
      case Op.SetIfPresent set -> kind('x').bytes(set.value());
      case Op.Delete _ -> kind('d');
      case Op.Append append -> kind('t').bytes(append.tail());
      case Op.Increment increment -> kind('i').number(increment.delta());
      case Op.Add add -> kind('a').number(add.delta()).number(add.floor());
      case Op.IfEquals test -> kind('E').bytes(test.value());
      case Op.IfAbsent _ -> kind('A');
      case Op.IfPresent _ -> kind('P');
      case Op.IfVersion test -> kind('V').number(test.version());
    };
  }

  private Fingerprint kind(char letter) {
    digest.update((byte) letter);
    return this;
  }

  private Fingerprint number(long number) {
    digest.update(scratch.putLong(0, number).array());
    return this;
  }

  private Fingerprint bytes(Bytes bytes) {
    number(bytes.length());
    digest.update(bytes.unwrap());
    return this;
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError("every JDK has SHA-256", impossible);
    }
  }
}
