package dev.piecewise.checker.value;

import dev.piecewise.checker.agent.UnorderedStandIn;
import dev.piecewise.checker.value.ClassLayout.Kind;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.TreeSet;

/** Rebuilds an object graph from the tokens of a {@link SnapshotWriter}. */
final class SnapshotReader {
  /**
   * A sorted or linked collection, and what belongs in it. Its comparator and its keys may fail on
   * a graph that is not complete. {@link ObjectSnapshot#of} refuses one that never comes right.
   */
  private record Filling(Object container, List<Object> parts) {
    void attempt() {
      keys().clear();
      try {
        fill(container, parts);
      } catch (RuntimeException | AssertionError _) {
        keys().clear();
      }
    }

    boolean isRight() {
      int stride = container instanceof Map<?, ?> ? 2 : 1;
      boolean hashed = container instanceof HashMap<?, ?> || container instanceof HashSet<?>;
      int at = 0;
      try {
        for (Object key : keys()) {
          if (!Values.isSame(key, parts.get(at)) || (hashed && !keys().contains(key))) {
            return false;
          }
          at += stride;
        }
      } catch (RuntimeException | AssertionError _) {
        return false;
      }
      return at == parts.size();
    }

    private Collection<?> keys() {
      return container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container;
    }
  }

  private final Object[] tokens;
  private final boolean backwards;
  private final List<Object> seen = new ArrayList<>();

  /** The collections whose order may rest on objects that were not yet complete. */
  private final List<Filling> delicate = new ArrayList<>();

  private int position;

  SnapshotReader(Object[] tokens, boolean backwards) {
    this.tokens = tokens;
    this.backwards = backwards;
  }

  @SuppressWarnings("UnnecessaryStringBuilder") // The copy must be one too.
  static Object copyOf(Object cloneable) {
    return switch (cloneable) {
      case BitSet set -> set.clone();
      case StringBuilder text -> new StringBuilder(text);
      default -> ((EnumSet<?>) cloneable).clone();
    };
  }

  Object whole() {
    Object root = next();
    // The order of one may rest on another, so each round gets at least one more of them right.
    boolean changed = true;
    for (int round = 0; changed && round < delicate.size(); round++) {
      changed = false;
      for (Filling each : delicate) {
        if (!each.isRight()) {
          each.attempt();
          changed = true;
        }
      }
    }
    return root;
  }

  private Object next() {
    Object token = tokens[position++];
    if (token instanceof ObjectSnapshot.Open open) {
      return build(open);
    } else if (token instanceof ObjectSnapshot.FilledInJvmOrder) {
      var standIn = (UnorderedStandIn) next();
      standIn.takeJvmOrder();
      return standIn;
    } else if (token instanceof ObjectSnapshot.Again again) {
      if (seen.get(again.index()) instanceof ObjectSnapshot.Open unfinished) {
        seen.set(again.index(), unfinished.shape().allocate());
      }
      return seen.get(again.index());
    }
    return token instanceof ObjectSnapshot.Kept kept ? kept.object : token;
  }

  private Object build(ObjectSnapshot.Open open) {
    Kind kind = open.kind();
    switch (kind) {
      case LAMBDA -> {
        return buildLambda(open);
      }
      case RECORD -> {
        // Its constructor has run once already, and may copy, change or refuse its parts.
        return open.shape().fill(open.shape().allocate(), next(open.parts()));
      }
      case OPTIONAL -> {
        return Values.assemble(kind, null, next(open.parts()), false, backwards);
      }
      case FIXED_LIST, FIXED_SET, FIXED_MAP -> {
        return Values.assemble(kind, null, next(open.parts()), (Boolean) next(), backwards);
      }
      default -> {}
    }
    // An object is numbered before its parts are built, since they may point back to it.
    int index = seen.size();
    seen.add(null);
    Object object = empty(open);
    seen.set(index, object);
    switch (kind) {
      case OBJECT -> {
        for (int field = 0; field < open.parts(); field++) {
          open.shape().set(object, field, next());
        }
        // This cannot be meant for an object around it, which is shared only if all its parts are.
        if (position < tokens.length && tokens[position] instanceof ObjectSnapshot.Shared shared) {
          position++;
          seen.set(index, shared.object());
          return shared.object();
        }
      }
      case ARRAY -> {
        for (int at = 0; at < open.parts(); at++) {
          Array.set(object, at, next());
        }
      }
      case CLONEABLE -> {}
      default -> {
        if (open.parts() == 0) {
          return object;
        }
        List<Object> parts = next(open.parts());
        if (kind != Kind.HASH_SET && kind != Kind.HASH_MAP && asksOtherObjects(object, parts)) {
          delicate.add(new Filling(object, parts));
        } else {
          fill(object, parts);
        }
      }
    }
    return object;
  }

  /** While its parts are built, its opening token holds its place among the objects. */
  private Object buildLambda(ObjectSnapshot.Open open) {
    int index = seen.size();
    seen.add(open);
    List<Object> captured = next(open.parts());
    if (next() instanceof ObjectSnapshot.Shared(Object kept, _)) {
      seen.set(index, kept);
    } else if (seen.get(index) instanceof ObjectSnapshot.Open) {
      seen.set(index, open.shape().construct(captured.toArray()));
    } else {
      open.shape().fill(seen.get(index), captured);
    }
    return seen.get(index);
  }

  private static boolean asksOtherObjects(Object container, List<Object> parts) {
    Comparator<?> order;
    switch (container) {
      case TreeMap<?, ?> map -> order = map.comparator();
      case TreeSet<?> set -> order = set.comparator();
      case PriorityQueue<?> heap -> order = heap.comparator();
      case LinkedHashMap<?, ?> _, LinkedHashSet<?> _ -> order = null;
      default -> {
        return false;
      }
    }
    for (int key = 0; key < parts.size(); key += container instanceof Map<?, ?> ? 2 : 1) {
      if (order != null || !Values.isPlain(parts.get(key))) {
        return true;
      }
    }
    return false;
  }

  @SuppressWarnings("unchecked")
  private static void fill(Object container, List<Object> parts) {
    if (container instanceof Map<?, ?>) {
      Values.fill((Map<Object, Object>) container, parts, false);
    } else {
      ((Collection<Object>) container).addAll(parts);
    }
  }

  @SuppressWarnings({
    "unchecked",
    "JdkObsolete"
  }) // A LinkedList is rebuilt only where there was one.
  private Object empty(ObjectSnapshot.Open open) {
    return switch (open.kind()) {
      case OBJECT -> open.shape().allocate();
      case ARRAY -> Array.newInstance(open.shape().type.getComponentType(), open.parts());
      case CLONEABLE -> copyOf(next());
      case LIST -> new ArrayList<>();
      case DEQUE -> new ArrayDeque<>();
      case LINKED_LIST -> new LinkedList<>();
      case HEAP -> new PriorityQueue<>((Comparator<Object>) next());
      case HASH_SET ->
          backwards
              ? new UnorderedCollections.BackwardSet()
              : new UnorderedCollections.MutableSet();
      case LINKED_SET -> new LinkedHashSet<>();
      case TREE_SET -> new TreeSet<>((Comparator<Object>) next());
      case HASH_MAP ->
          backwards
              ? new UnorderedCollections.BackwardMap()
              : new UnorderedCollections.MutableMap();
      case LINKED_MAP -> new LinkedHashMap<>();
      case TREE_MAP -> new TreeMap<>((Comparator<Object>) next());
      case ENUM_MAP -> ((EnumMap<?, ?>) next()).clone();
      default -> throw new IllegalArgumentException(open.kind() + " is not mutable");
    };
  }

  private List<Object> next(int count) {
    var parts = new ArrayList<>(count);
    for (int done = 0; done < count; done++) {
      parts.add(next());
    }
    return parts;
  }
}
