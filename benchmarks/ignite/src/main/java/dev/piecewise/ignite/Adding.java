package dev.piecewise.ignite;

import javax.cache.processor.MutableEntry;
import org.apache.ignite.IgniteCache;
import org.apache.ignite.cache.CacheEntryProcessor;

/** Adds to a balance where it lies, unless that would take it below 0. */
final class Adding implements CacheEntryProcessor<String, Object, Boolean> {
  @Override
  public Boolean process(MutableEntry<String, Object> account, Object... arguments) {
    long balance = (Long) account.getValue() + (Long) arguments[0];
    if (balance >= 0) {
      account.setValue(balance);
    }
    return balance >= 0;
  }

  /** In the caller's transaction. A credit that had to be locked first is undone on a decline. */
  static boolean pay(IgniteCache<String, Object> cache, Payment payment) {
    Object earlier = cache.get(payment.journalKey());
    if (earlier != null) {
      return !earlier.equals(Payment.DECLINED);
    }
    boolean creditFirst = payment.to().compareTo(payment.from()) > 0;
    if (creditFirst) {
      cache.invoke(payment.to(), new Adding(), payment.amount());
    }
    boolean paid = cache.invoke(payment.from(), new Adding(), -payment.amount());
    if (paid != creditFirst) {
      cache.invoke(payment.to(), new Adding(), paid ? payment.amount() : -payment.amount());
    }
    cache.put(payment.journalKey(), paid ? payment.entry() : Payment.DECLINED);
    return paid;
  }
}
