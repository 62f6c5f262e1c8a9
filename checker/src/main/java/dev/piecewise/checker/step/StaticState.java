package dev.piecewise.checker.step;

import dev.piecewise.checker.agent.Agent;
import dev.piecewise.checker.agent.NondeterminismDetector;
import dev.piecewise.checker.agent.StaticUses;
import dev.piecewise.checker.value.ReachableContents;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The static fields that one search uses. They are part of no state, so if one changes, it carries
 * news from node to node and from run to run, and a pass means nothing.
 *
 * <p>Hooks tell of each field that an instruction names. A class that reflection or a handle can
 * reach, or that has static variables and runs, is compared whole, and so are the system
 * properties.
 */
public final class StaticState implements StaticUses {
  private record FirstSight(Object value, ReachableContents contents) {}

  /**
   * A change may be undone before the search ends, so a handler's reads compare too. The first
   * shows whatever another handler has left. The rest may show a scratch table.
   */
  private static final int READS_COMPARED_IN_A_HANDLER = 4;

  private static final String CHANGED =
      "static state has changed, which all nodes and runs share: ";
  private static final String ADVICE =
      ". Keep it in a machine, fill it in a static initializer, or name a cache in ignoringStatic";

  // A change outlasts its search, and the next one may merely repeat it. So these are of the JVM.
  private static final Map<String, FirstSight> FIRST_SIGHTS = new ConcurrentHashMap<>();
  private static final Set<String> CHANGED_FIELDS = ConcurrentHashMap.newKeySet();
  private static final Set<Field> CHANGED_WITHOUT_A_HOOK = ConcurrentHashMap.newKeySet();

  /** What searches have found before they changed it. Each counts until it has been put back. */
  private static final Map<Object, Optional<Object>> FORMER_PROPERTIES = new ConcurrentHashMap<>();

  /** The fields that this search uses, and whether their contents need comparing. */
  private final Map<String, Boolean> used = new ConcurrentHashMap<>();

  /** All static fields of the classes that are compared whole, as this search first saw them. */
  private final Map<Class<?>, Map<Field, FirstSight>> classes = new ConcurrentHashMap<>();

  private final Set<Class<?>> unwatched = ConcurrentHashMap.newKeySet();
  private final Map<Object, Object> properties;

  StaticState() {
    Agent.install();
    properties = systemProperties();
  }

  @Override
  public boolean readAgain(String field) {
    Boolean compares = used.get(field);
    if (compares != null
        && compares
        && NondeterminismDetector.countRead(field) <= READS_COMPARED_IN_A_HANDLER
        && hasChanged(field)) {
      used.put(field, false);
    }
    return compares != null;
  }

  @Override
  public Set<Class<?>> read(String field, Object value) {
    FirstSight known = FIRST_SIGHTS.get(field);
    if (known == null || known.value != value) {
      FIRST_SIGHTS.merge(
          field,
          new FirstSight(value, new ReachableContents(value).asConstants()),
          (first, now) -> first.value == value ? first : now);
    }
    used.putIfAbsent(field, FIRST_SIGHTS.get(field).contents.mayChange() && !hasChanged(field));
    return FIRST_SIGHTS.get(field).contents.classesBehindHandles();
  }

  @Override
  public void written(String field) {
    CHANGED_FIELDS.add(field);
    used.putIfAbsent(field, false);
  }

  @Override
  public boolean compares(Class<?> type) {
    return classes.containsKey(type);
  }

  @Override
  public Set<Class<?>> compare(Class<?> type) {
    var sights = new HashMap<Field, FirstSight>();
    var further = new HashSet<Class<?>>();
    for (Field field : fieldsOf(type)) {
      if (Modifier.isStatic(field.getModifiers()) && !field.isSynthetic()) {
        Object value = valueOf(field);
        var contents = new ReachableContents(value).asConstants();
        sights.put(field, new FirstSight(value, contents));
        further.addAll(contents.classesBehindHandles());
      }
    }
    classes.putIfAbsent(type, sights);
    return further;
  }

  private Field[] fieldsOf(Class<?> type) {
    try {
      return type.getDeclaredFields();
    } catch (LinkageError _) {
      // The type of one is missing from the class path.
      unwatched.add(type);
      return new Field[0];
    }
  }

  @Override
  public void enteredUnwatched(Class<?> type) {
    unwatched.add(type);
  }

  /**
   * Why the search cannot pass, if any of them has changed, or could do so unseen.
   *
   * @param ignored see {@link dev.piecewise.checker.Check#ignoringStatic}
   */
  public Optional<String> objection(List<String> ignored) {
    Predicate<String> counts = name -> ignored.stream().noneMatch(it -> covers(it, name));
    List<String> fields = used.keySet().stream().filter(counts).sorted().toList();
    return Stream.of(
            fields.stream().filter(StaticState::hasChanged),
            changedInClasses().filter(counts),
            changedProperties().filter(counts).map(it -> "the system property " + it))
        .flatMap(names -> names)
        .distinct()
        .reduce((some, next) -> some + ", " + next)
        .map(changed -> CHANGED + changed + ADVICE)
        .or(() -> fields.stream().flatMap(field -> unseenIn(field).stream()).findFirst())
        .map(why -> SearchInconclusive.unrepeatable(why).getMessage())
        .or(this::unwatchedCode);
  }

  /** Why the search cannot pass, if it may have run code that has no hooks. */
  public Optional<String> unwatchedCode() {
    return Stream.concat(unwatched.stream().map(Class::getName), Agent.unhookedClasses().stream())
        .sorted()
        .findFirst()
        .map(
            name ->
                "the checker cannot watch "
                    + name
                    + " for static state and nondeterminism. Split its largest method, or keep the"
                    + " class out of the check")
        .map(why -> SearchInconclusive.unrepeatable(why).getMessage());
  }

  private static boolean covers(String ignored, String name) {
    String whole = "." + name.replace('$', '.') + ".";
    String part = "." + ignored.replace('$', '.') + ".";
    return whole.contains(part);
  }

  private Stream<String> changedInClasses() {
    var changed = new TreeSet<String>();
    for (Map<Field, FirstSight> sights : classes.values()) {
      sights.forEach(
          (field, first) -> {
            String name = field.getDeclaringClass().getName() + '.' + field.getName();
            if (CHANGED_WITHOUT_A_HOOK.contains(field)
                || !ReachableContents.isSame(first.value, valueOf(field))
                || first.contents.hasChanged()) {
              changed.add(name);
              if (!used.containsKey(name)) {
                CHANGED_WITHOUT_A_HOOK.add(field);
              }
            }
          });
    }
    return changed.stream();
  }

  private static Object valueOf(Field field) {
    try {
      return Agent.trustedLookup().unreflectVarHandle(field).get();
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException("the trusted lookup reaches every field", impossible);
    }
  }

  private Stream<String> changedProperties() {
    Map<Object, Object> now = systemProperties();
    Stream.concat(properties.keySet().stream(), now.keySet().stream())
        .filter(key -> !Objects.equals(properties.get(key), now.get(key)))
        .forEach(
            key -> FORMER_PROPERTIES.putIfAbsent(key, Optional.ofNullable(properties.get(key))));
    FORMER_PROPERTIES
        .entrySet()
        .removeIf(
            it ->
                it.getValue().equals(Optional.ofNullable(now.get(it.getKey())))
                    && Objects.equals(properties.get(it.getKey()), now.get(it.getKey())));
    return FORMER_PROPERTIES.keySet().stream().map(String::valueOf).sorted();
  }

  private static Map<Object, Object> systemProperties() {
    var all = new HashMap<>(System.getProperties());
    // The JDK sets this at the first use of the default zone.
    all.remove("user.timezone");
    return all;
  }

  private static Optional<String> unseenIn(String field) {
    return FIRST_SIGHTS
        .get(field)
        .contents
        .opaquePart()
        .map(
            type ->
                "the static field %s holds a %s, whose contents all nodes and runs may share. Keep them in a machine"
                    .formatted(field, type.getSimpleName()));
  }

  private static boolean hasChanged(String field) {
    FirstSight first = FIRST_SIGHTS.get(field);
    if (!CHANGED_FIELDS.contains(field) && first.contents.hasChanged()) {
      CHANGED_FIELDS.add(field);
    }
    return CHANGED_FIELDS.contains(field);
  }
}
