package dev.piecewise.checker.oracle.systems;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/** Objects that share lambdas, records and collections, and the instructions that change them. */
public final class ObjectProgram {
  /** The checker may refuse the last two. */
  public enum Operation {
    NEW_CELL,
    LAMBDA_OVER_THE_CELL,
    LAMBDA_OVER_A_VALUE,
    LAMBDA_OVER_THE_SET,
    LAMBDA_OVER_A_LAMBDA,
    SUBSCRIBE,
    UNSUBSCRIBE,
    UNSUBSCRIBE_ALL,
    CALL,
    BEGIN_A_REQUEST,
    END_A_REQUEST,
    TOGGLE,
    COPY_THE_SET,
    REMOVE_BY_AN_ITERATOR,
    SHOW_THE_ORDER,
    KEEP_AN_ITERATOR
  }

  public record Instruction(Operation operation, int number) {}

  private record Request(int id, IntUnaryOperator done) {}

  /** A hash set keeps these in another order than a sorted one. */
  private static final List<Integer> KEYS = List.of(17, 1, 2);

  private final List<IntUnaryOperator> listeners = new ArrayList<>();
  private final Map<Integer, Request> byId = new HashMap<>();
  private final Deque<Request> queue = new ArrayDeque<>();
  private Set<Integer> set = new HashSet<>();
  private int[] cell = {0};
  private IntUnaryOperator lambda = IntUnaryOperator.identity();
  private Iterator<Integer> iterator;
  private boolean showsOrder;

  public static List<Instruction> procedure(Random random) {
    Operation[] all = Operation.values();
    return Stream.generate(() -> all[random.nextInt(all.length - (random.nextInt(8) == 0 ? 0 : 2))])
        .map(operation -> new Instruction(operation, random.nextInt(KEYS.size())))
        .limit(5)
        .toList();
  }

  public void run(Instruction instruction) {
    int key = KEYS.get(instruction.number);
    int[] counter = cell;
    Set<Integer> members = set;
    switch (instruction.operation) {
      case NEW_CELL -> cell = new int[] {cell[0]};
      case LAMBDA_OVER_THE_CELL -> lambda = more -> counter[0] += more;
      case LAMBDA_OVER_A_VALUE -> lambda = more -> key + more;
      case LAMBDA_OVER_THE_SET -> lambda = more -> members.size() + more;
      case LAMBDA_OVER_A_LAMBDA -> lambda = lambda.andThen(Math::negateExact);
      case SUBSCRIBE -> listeners.add(lambda);
      case UNSUBSCRIBE -> listeners.remove(lambda);
      case UNSUBSCRIBE_ALL -> listeners.removeIf(lambda::equals);
      case CALL -> listeners.forEach(listener -> counter[0] ^= listener.applyAsInt(key) & 1);
      case BEGIN_A_REQUEST -> queue.add(byId.computeIfAbsent(key, id -> new Request(id, lambda)));
      case END_A_REQUEST -> queue.remove(byId.remove(key));
      case TOGGLE -> {
        if (!set.remove(key)) {
          set.add(key);
        }
      }
      case COPY_THE_SET -> set = new HashSet<>(set);
      case REMOVE_BY_AN_ITERATOR -> {
        for (Iterator<Integer> each = set.iterator(); each.hasNext(); ) {
          if (each.next() > key) {
            each.remove();
          }
        }
      }
      case SHOW_THE_ORDER -> {
        set.addAll(KEYS);
        showsOrder = true;
      }
      case KEEP_AN_ITERATOR -> iterator = (key == 1 ? KEYS : new ArrayList<>(KEYS)).iterator();
    }
  }

  /** All that can be told of it, without changing it. */
  public String result() {
    return List.of(
            cell[0],
            describe(lambda),
            listeners.stream().map(this::describe).toList(),
            queue.stream()
                .map(it -> it.id + describe(it.done) + it.equals(byId.get(it.id)))
                .toList(),
            new TreeMap<>(byId).keySet(),
            showsOrder ? set : new TreeSet<>(set),
            iterator != null && iterator.hasNext())
        .toString();
  }

  private String describe(IntUnaryOperator function) {
    return "(%s %s %s)"
        .formatted(function.applyAsInt(0), listeners.indexOf(function), function.equals(lambda));
  }
}
