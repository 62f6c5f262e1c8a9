package dev.piecewise.store.contracts.shard;
public final class Y {
  public static final java.util.Map<AttemptId, TransactionAge> AGES = new java.util.HashMap<>();
  public static final int V = Integer.getInteger("v", 0), F = Integer.getInteger("f", 99);
  public static final TransactionAge FRESH = new TransactionAge(0, 0);
}
