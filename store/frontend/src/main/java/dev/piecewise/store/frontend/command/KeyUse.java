package dev.piecewise.store.frontend.command;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.store.Command;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** What a command does to a key that it names. The id of a TXN counts as a key of the same text. */
public record KeyUse(Bytes key, boolean reads, boolean writes) {
  /**
   * Whether an add overflows tells about the value. With one of this size in a transaction, it
   * takes two billion commits to bring a balance near that.
   */
  private static final long LARGEST_BLIND_CREDIT = 1L << 32;

  /** In the order of the command's words. A key may come more than once. */
  public static List<KeyUse> allIn(Call call) {
    var uses = new ArrayList<KeyUse>();
    switch (call) {
      case Call.Data data -> add(data.ops(), uses);
      case Call.SetAllIfAbsent all -> add(all.sets(), uses);
      case Call.Watch watch -> watch.keys().forEach(key -> uses.add(new KeyUse(key, true, false)));
      case Call.Concurrent(Command.RunOnce transaction) -> {
        uses.add(new KeyUse(transaction.id(), false, true));
        add(transaction.ops(), uses);
      }
      case Call.Concurrent(Command command) ->
          uses.add(new KeyUse(((Command.Status) command).id(), true, false));
      case Call.Rename rename -> {
        uses.add(new KeyUse(rename.from(), true, true));
        uses.add(new KeyUse(rename.to(), false, true));
      }
      case Call.ReadStream read -> uses.add(new KeyUse(read.key(), true, false));
      case Call.TrimStream trim -> uses.add(new KeyUse(trim.key(), true, true));
      case Call.Keyspace _, Call.AllKeys _, Call.Flush _, Call.Control _, Call.Local _ -> {}
      case Call.Failing _, Call.Refused _, Call.RefusedWatch _ -> {}
    }
    return uses;
  }

  private static void add(List<? extends Op> ops, List<KeyUse> uses) {
    var named = new HashSet<Bytes>();
    for (Op op : ops) {
      boolean addsAfterAnother = !named.add(op.key()) && op instanceof Op.Add;
      uses.add(
          new KeyUse(op.key(), addsAfterAnother || revealsValue(op), OpEvaluator.mayWrite(op)));
      if (op instanceof Op.ReturnAt(_, Expiry expiry)) {
        // Whether the money could go back tells about the target.
        uses.add(new KeyUse(expiry.returnTo().orElseThrow(), true, true));
        expiry.entry().ifPresent(entry -> uses.add(new KeyUse(entry.key(), false, true)));
      }
      // Whoever reads the stream sees that balance.
      if (op instanceof Op.AddEntry entry && entry.hasBalance()) {
        uses.add(new KeyUse(entry.balanceKey(), true, false));
      }
    }
  }

  /**
   * A writer may learn whether a key exists. Unlike in Redis, a length counts as the value: a few
   * credits would find where a balance gains a digit.
   */
  private static boolean revealsValue(Op op) {
    return switch (op) {
      case Op.Set _, Op.SetIfAbsent _, Op.SetIfPresent _, Op.Delete _, Op.AddEntry _ -> false;
      case Op.ExpireAt _, Op.Expire _, Op.Persist _ -> false;
      case Op.SetWith set -> set.when() == Op.SetWith.When.IF_EQUAL;
      case Op.Add add ->
          add.floor() != Long.MIN_VALUE || add.delta() < 0 || add.delta() > LARGEST_BLIND_CREDIT;
      default -> true;
    };
  }
}
