package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * When a key ends by itself, and where its number then goes.
 *
 * @param returnTo empty, or a key of the same slot
 * @param entry the line that tells of the return in that key's history, if it has one
 */
public record Expiry(long atMillis, Optional<Bytes> returnTo, Optional<Op.AddEntry> entry) {
  /** Has passed by any clock. */
  public static final long AT_ONCE = 0;

  /** Stands for no expiry, so no key has this time. */
  public static final long NEVER = Long.MAX_VALUE;

  public Expiry {
    Require.that(atMillis >= AT_ONCE && atMillis < NEVER, "an expiry has a time");
  }

  public static Expiry at(long millis) {
    return new Expiry(millis, Optional.empty(), Optional.empty());
  }

  /** Those of the keys and the text that it names. */
  public int bytes() {
    return returnTo.map(Bytes::length).orElse(0) + entry.map(Op::bytes).orElse(0);
  }

  Expiry movedTo(long millis) {
    return new Expiry(millis, returnTo, entry);
  }

  /**
   * The target of a hold, if that must end first: the money would otherwise be deleted with a key
   * that was gone by then. No two keys wait for each other.
   */
  public static Optional<Bytes> awaitedBy(Bytes key, Function<Bytes, VersionedValue> store) {
    Expiry expiry = store.apply(key).expiry().orElseThrow();
    return expiry.returnTo.filter(
        to -> {
          VersionedValue target = store.apply(to);
          return target.endMillis() < expiry.atMillis
              || (target.endMillis() == expiry.atMillis && !target.isHold());
        });
  }

  /**
   * The transaction that ends an overdue key. It is an ordinary one, so it waits for the attempts
   * that hold its keys, and is logged, fed and backed up as any other.
   *
   * <p>If the money cannot go back, it stays where it is, and the key loses its expiry. That is so
   * if the key holds no number or a negative one, or if its target would not take it.
   */
  public static List<Op> endOf(Bytes key, Function<Bytes, VersionedValue> store) {
    VersionedValue cell = store.apply(key);
    Expiry expiry = cell.expiry().orElseThrow();
    var ops = new ArrayList<Op>(List.of(new Op.Delete(key)));
    if (expiry.returnTo.isEmpty()) {
      return ops;
    }
    long left = OpEvaluator.number(cell).orElse(-1);
    if (left > 0) {
      ops.add(new Op.Add(expiry.returnTo.get(), left));
      expiry.entry.ifPresent(ops::add);
    }
    return left >= 0 && OpEvaluator.dryRun(ops, store) instanceof OpEvaluator.AllHeld
        ? ops
        : List.of(new Op.Persist(key));
  }
}
