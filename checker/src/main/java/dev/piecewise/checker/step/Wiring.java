package dev.piecewise.checker.step;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.checker.module.Composition;
import dev.piecewise.checker.module.Part;
import dev.piecewise.checker.module.Scope;
import dev.piecewise.checker.value.Values;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A closed composition made ready to run: who owns each address, and who sees what. Thread-safe.
 */
public final class Wiring {
  private static final int SECOND_RUNS_WHEN_EXPLAINING = 5_000;

  public final Check check;
  public final Composition composition;

  /** Whether this runs only a model, to explain what the real piece does. */
  public final boolean explaining;

  /** The main addresses of the machines that exist at first. They have the first slots. */
  public final List<Route> roots = new ArrayList<>();

  public final List<Composition.Watch> watches;

  /** Every crash that the faults allow. */
  public final List<Input.CrashNode> crashes = new ArrayList<>();

  /** The classes of the machines and monitors that have been made. */
  private final Set<Class<?>> classes;

  private final Scope subject;
  private final AtomicInteger secondRunsLeft = new AtomicInteger(SECOND_RUNS_WHEN_EXPLAINING);
  private final Map<Ref<?>, Route> routes = new ConcurrentHashMap<>();
  private final List<Route> homes = new CopyOnWriteArrayList<>();
  private final List<Map<Interface<?>, Integer>> seenBy = new ArrayList<>();

  /** The check's own pieces. */
  public static Wiring of(Check check) {
    return new Wiring(check, check.subject(), false, ConcurrentHashMap.newKeySet());
  }

  /** The check's model, in the place of the piece that should refine it. */
  public static Wiring ofModel(Check check) {
    return ofModel(check, ConcurrentHashMap.newKeySet());
  }

  /** The same, and its machines count as part of this one's {@link #program}. */
  public Wiring model() {
    return ofModel(check, classes);
  }

  private static Wiring ofModel(Check check, Set<Class<?>> classes) {
    Piece model = check.model().orElseThrow();
    check.subject().composition().requireSameOutside(model.composition());
    return new Wiring(check, model, true, classes);
  }

  private Wiring(Check check, Piece piece, boolean explaining, Set<Class<?>> classes) {
    this.classes = classes;
    this.check = check;
    this.explaining = explaining;
    composition = check.surrounding(piece).composition();
    subject = piece.composition().scope();
    watches = explaining ? List.of() : composition.watches();
    if (watches.size() > Integer.numberOfTrailingZeros(Sighting.REFINEMENT)) {
      throw new CompositionError(
          "The check %s has more than 30 monitors. Merge some.", check.name());
    }
    List<Part> parts = composition.parts();
    parts.forEach(_ -> seenBy.add(new ConcurrentHashMap<>()));
    parts.subList(0, explaining ? subject.to() : parts.size()).stream()
        .flatMap(Part::addresses)
        .map(address -> route(address).home)
        .distinct()
        .forEach(roots::add);
    // A model must follow the real piece through crashes of nodes that only the real piece uses.
    Stream.concat(parts.stream(), check.subject().composition().parts().stream())
        .flatMap(Part::addresses)
        .map(Ref::node)
        .distinct()
        .sorted()
        .filter(check.faults()::mayCrash)
        .forEach(
            node ->
                check
                    .faults()
                    .kinds()
                    .forEach(kind -> crashes.add(new Input.CrashNode(node, kind))));
  }

  /** A model that only explains is tested for determinism in its first steps, and as a stand-in. */
  boolean wantsSecondRun() {
    return !explaining || (secondRunsLeft.get() > 0 && secondRunsLeft.decrementAndGet() >= 0);
  }

  /** Throws {@link Found} if one of the check's predicates can see the JVM's order of a set. */
  public void vetPredicates() {
    predicates().forEach(each -> Impurity.requireNone(each.getClass(), "the check"));
  }

  /** The same for a machine or monitor. */
  void vet(Class<?> type, String piece) {
    Impurity.requireNone(type, piece);
    classes.add(type);
  }

  /** The code that the check has been seen to consist of. */
  public Program program() {
    Stream<?> factories =
        Stream.concat(Stream.of(composition), check.model().stream().map(Piece::composition))
            .flatMap(each -> each.parts().stream())
            .flatMap(part -> part.bindings().stream())
            .map(Part.Binding::factory)
            .map(it -> it instanceof Part.Sharing sharing ? sharing.maker() : it);
    return Program.ofParts(
        classes,
        Stream.of(predicates(), factories, watches.stream().map(Composition.Watch::factory))
            .flatMap(each -> each)
            .toList());
  }

  private Stream<?> predicates() {
    return Stream.of(
            check.invariants(),
            check.goals(),
            check.finishes(),
            check.constraints(),
            check.damageGuards(),
            check.readiness())
        .flatMap(List::stream)
        .map(Condition::predicate);
  }

  public String nameOf(int part) {
    return composition.parts().get(part).name();
  }

  public String subjectName() {
    return composition.name(subject);
  }

  public boolean isSubject(int part) {
    return subject.contains(part);
  }

  public Route home(int slot) {
    return homes.get(slot);
  }

  /** Null if no piece owns the address. */
  public Route route(Ref<?> address) {
    Route route = routes.get(address);
    return route != null ? route : resolve(address);
  }

  private synchronized Route resolve(Ref<?> address) {
    int owner = ownerOf(address);
    if (owner < 0 || routes.containsKey(address)) {
      return routes.get(address);
    }
    Part part = composition.parts().get(owner);
    Part.Binding binding = part.binding(address.face());
    boolean shared = binding.shared().contains(address);
    Ref<?> main =
        shared
            ? binding.shared().getFirst()
            : binding.shared().isEmpty() ? address.as(binding.faces().getFirst()) : address;
    Route home = main.equals(address) ? null : resolve(main);
    Part.Root root =
        shared
            ? new Part.Root(main, Map.of(), true)
            : part.roots().stream()
                .filter(each -> each.address().equals(main))
                .findFirst()
                .orElse(null);
    var route =
        new Route(
            address,
            owner,
            binding,
            home,
            home == null ? homes.size() : home.slot,
            seenBy(owner, address.face()),
            root);
    if (home == null) {
      homes.add(route);
    }
    routes.put(address, route);
    return route;
  }

  private int ownerOf(Ref<?> address) {
    List<Part> parts = composition.parts();
    int[] binders =
        IntStream.range(0, parts.size())
            .filter(part -> parts.get(part).binding(address.face()) != null)
            .toArray();
    return binders.length == 1
        ? binders[0]
        : IntStream.of(binders)
            .filter(part -> parts.get(part).claims(address))
            .findFirst()
            .orElse(-1);
  }

  /** Where a part's send or creation really goes, if the side conditions allow it. */
  Route routeFrom(int part, Ref<?> named, Object message) {
    Map<Interface<?>, Interface<?>> links = composition.parts().get(part).links();
    Ref<?> address =
        links.isEmpty() ? named : named.as(links.getOrDefault(named.face(), named.face()));
    Route route = route(address);
    if (route == null) {
      throw misuse(
          part,
          message,
          address,
          "which no piece owns",
          "Add the piece that binds it, or its model.");
    }
    if (route.part() != part || route.root == null) {
      for (Scope.Hiding hiding : composition.hidings()) {
        if (hiding.face().equals(address.face())
            && (hiding.contains(part) != hiding.contains(route.part())
                || (hiding.contains(part) && isOnlyClaimedOutside(hiding, address)))) {
          throw misuse(
              part,
              message,
              address,
              "across the border where it is hidden",
              "Hide it only once both ends are composed.");
        }
      }
    }
    return route;
  }

  /**
   * A sibling's model does not bind the sibling's private interfaces, yet the address is theirs.
   */
  private boolean isOnlyClaimedOutside(Scope.Hiding hiding, Ref<?> address) {
    List<Part> parts = composition.parts();
    return !address.isGenerated()
        && parts.subList(hiding.from(), hiding.to()).stream()
            .noneMatch(each -> each.claims(address))
        && parts.stream().anyMatch(each -> each.claims(address));
  }

  /**
   * Throws if a message that is visible outside a piece holds a reference that is private to it.
   */
  void requireNoLeak(int part, Envelope envelope) {
    Values.forEachRef(
        envelope.message(),
        carried -> {
          for (Scope.Hiding secret : composition.hidings()) {
            if (secret.contains(part)
                && secret.face().equals(carried.face())
                && !hidesToo(secret, part, envelope.to().face())) {
              throw misuse(
                  part,
                  envelope.message(),
                  envelope.to(),
                  "with a reference to the hidden interface " + carried.face(),
                  "Hand out a public interface instead, or do not hide this one.");
            }
          }
        });
  }

  private boolean hidesToo(Scope.Hiding secret, int part, Interface<?> face) {
    return composition.hidings().stream()
        .anyMatch(
            each ->
                each.face().equals(face)
                    && each.contains(part)
                    && secret.from() <= each.from()
                    && each.to() <= secret.to());
  }

  private Found misuse(int part, Object message, Ref<?> address, String problem, String advice) {
    String act =
        message == null ? " creates" : " sends " + message.getClass().getSimpleName() + " to";
    return new Found(
        Kind.COMPOSITION,
        nameOf(part) + act + " interface " + address.face() + ", " + problem,
        nameOf(part),
        "The address is " + address + ". " + advice);
  }

  private int seenBy(int part, Interface<?> face) {
    Integer known = seenBy.get(part).get(face);
    if (known != null) {
      return known;
    }
    int bits = check.model().isPresent() && subject.shows(part, face) ? Sighting.REFINEMENT : 0;
    for (int index = 0; index < watches.size(); index++) {
      bits |= watches.get(index).scope().shows(part, face) ? 1 << index : 0;
    }
    seenBy.get(part).put(face, bits);
    return bits;
  }

  /** Null if nobody sees it. */
  public Sighting sightingOf(Route target, Envelope delivered) {
    return target.seenBy == 0
        ? null
        : new Sighting(
            new Event.Delivered(delivered.to(), delivered.message()), target.seenBy, true);
  }

  /** Null if nobody sees it. */
  public Sighting sightingOf(Emission emission) {
    Route target = emission.target();
    Envelope envelope = emission.envelope();
    int bits =
        seenBy(emission.part(), target.address().face()) | (envelope == null ? target.seenBy : 0);
    if (bits == 0) {
      return null;
    }
    Event event =
        envelope == null
            ? new Event.Created(target.address())
            : new Event.Sent(envelope.to(), envelope.message(), envelope.localSender());
    return new Sighting(event, bits, !isSubject(emission.part()));
  }
}
