package dev.piecewise.checker.agent;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Marks objects that have no field to spare, and does not keep them alive. Thread-safe. */
public final class WeakIdentitySet {
  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object object, ReferenceQueue<Object> queue) {
      super(object, queue);
      hash = System.identityHashCode(object);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(Object other) {
      Object object = get();
      return this == other || (object != null && other instanceof Key key && key.refersTo(object));
    }
  }

  private final Set<Key> keys = ConcurrentHashMap.newKeySet();
  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

  public void add(Object object) {
    for (Reference<?> gone; (gone = collected.poll()) != null; ) {
      keys.remove((Key) gone);
    }
    keys.add(new Key(object, collected));
  }

  void remove(Object object) {
    keys.remove(new Key(object, null));
  }

  public boolean contains(Object object) {
    return !keys.isEmpty() && keys.contains(new Key(object, null));
  }
}
