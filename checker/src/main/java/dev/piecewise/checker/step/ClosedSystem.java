package dev.piecewise.checker.step;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Composition;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.HidingScope;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.checker.value.Values;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A closed composition made ready to run: who owns each address, and who sees what. Thread-safe.
 */
public final class ClosedSystem {
  private static final int AUDITS_WHEN_EXPLAINING = 5_000;

  private static final int USUAL_MACHINES = 27;
  private static final int LEAST_OF_A_LARGE_SYSTEM = 3 * USUAL_MACHINES;

  public final Check check;
  public final Composition composition;

  /** Whether this runs only a model, to explain what the real piece does. */
  public final boolean explaining;

  /** The main addresses of the machines that exist at first. They have the first slots. */
  public final List<AddressOwner> roots = new ArrayList<>();

  public final List<Composition.Watch> watches;

  /** Every crash that the faults allow. */
  public final List<StepInput.CrashNode> crashes = new ArrayList<>();

  /** Whether each monitor's factory was seen to make objects that share nothing. */
  volatile boolean monitorsVetted;

  private final HidingScope subject;
  private final AtomicInteger auditsLeft = new AtomicInteger(AUDITS_WHEN_EXPLAINING);
  private final Map<Ref<?>, AddressOwner> routes = new ConcurrentHashMap<>();
  private final List<AddressOwner> homes = new CopyOnWriteArrayList<>();

  /** The check's own pieces. */
  public static ClosedSystem of(Check check) {
    return new ClosedSystem(check, check.subject(), false);
  }

  /** The check's model, in the place of the piece that should refine it. */
  public static ClosedSystem ofModel(Check check) {
    Piece model = check.model().orElseThrow();
    check.subject().composition().requireSameOutside(model.composition());
    return new ClosedSystem(check, model, true);
  }

  private ClosedSystem(Check check, Piece piece, boolean explaining) {
    this.check = check;
    this.explaining = explaining;
    composition = check.surrounding(piece).composition();
    subject = piece.composition().scope();
    watches = explaining ? List.of() : composition.watches();
    if (watches.size() > Integer.numberOfTrailingZeros(ObservedEvent.REFINEMENT)) {
      throw new CompositionError(
          "The check %s has more than 30 monitors. Merge some.", check.name());
    }
    if (!check.finishesDespite().isEmpty()
        && (check.patience().isEmpty() || !check.search().samples())) {
      throw new CompositionError(
          "The check %s must finish despite an outage. Give it a deep search and a patience.",
          check.name());
    }
    if (check.drawsSettings() && !check.search().samples()) {
      throw new CompositionError(
          "The check %s draws settings, which only a deep search does. Give it one.", check.name());
    }
    List<PrimitivePiece> parts = composition.parts();

    parts.subList(0, explaining ? subject.to() : parts.size()).stream()
        .flatMap(PrimitivePiece::addresses)
        .map(address -> route(address).home)
        .distinct()
        .forEach(roots::add);
    // A model must follow the real piece through crashes of nodes that only the real piece uses.
    Stream.concat(parts.stream(), check.subject().composition().parts().stream())
        .flatMap(PrimitivePiece::addresses)
        .map(Ref::node)
        .distinct()
        .sorted()
        .filter(check.faults()::mayCrash)
        .forEach(
            node ->
                check
                    .faults()
                    .kinds()
                    .forEach(kind -> crashes.add(new StepInput.CrashNode(node, kind))));
  }

  /** A model that only explains is tested for determinism in its first steps, and as a stand-in. */
  public boolean wantsAudit() {
    return !explaining || auditsLeft.get() > 0;
  }

  void countAudit() {
    if (explaining) {
      auditsLeft.decrementAndGet();
    }
  }

  /** Against the clock, the usual number would take much of a check's share. */
  public void auditBriefly() {
    auditsLeft.set(AUDITS_WHEN_EXPLAINING / 10);
  }

  boolean mayHangDiskOf(int node) {
    return !explaining
        && check.finishesDespite().stream().anyMatch(it -> it.outage().hungDisks().contains(node));
  }

  /** How many times as large it is as the systems that the search was tuned on. At least 1. */
  public int scale() {
    return roots.size() < LEAST_OF_A_LARGE_SYSTEM ? 1 : roots.size() / USUAL_MACHINES;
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

  public AddressOwner home(int slot) {
    return homes.get(slot);
  }

  /** The main address of each machine that any run has had. */
  List<Ref<?>> addresses() {
    return homes.stream()
        .sorted(Comparator.comparing(AddressOwner::label))
        .<Ref<?>>map(AddressOwner::address)
        .toList();
  }

  /** Null if no piece owns the address. */
  public AddressOwner route(Ref<?> address) {
    AddressOwner addressOwner = routes.get(address);
    return addressOwner != null ? addressOwner : resolve(address);
  }

  private synchronized AddressOwner resolve(Ref<?> address) {
    int owner = ownerOf(address);
    if (owner < 0 || routes.containsKey(address)) {
      return routes.get(address);
    }
    PrimitivePiece primitivePiece = composition.parts().get(owner);
    PrimitivePiece.Binding binding = primitivePiece.binding(address.face());
    boolean shared = binding.shared().contains(address);
    Ref<?> main =
        shared
            ? binding.shared().getFirst()
            : binding.shared().isEmpty() ? address.as(binding.faces().getFirst()) : address;
    AddressOwner home = main.equals(address) ? null : resolve(main);
    PrimitivePiece.Root root =
        shared
            ? new PrimitivePiece.Root(main, Map.of(), true)
            : primitivePiece.roots().stream()
                .filter(each -> each.address().equals(main))
                .findFirst()
                .orElse(null);
    var addressOwner =
        new AddressOwner(
            address,
            owner,
            binding,
            home,
            home == null ? homes.size() : home.slot,
            seenBy(owner, address.face()),
            root,
            composition.parts().size());
    if (home == null) {
      homes.add(addressOwner);
    }
    routes.put(address, addressOwner);
    return addressOwner;
  }

  private int ownerOf(Ref<?> address) {
    List<PrimitivePiece> parts = composition.parts();
    int[] binders =
        IntStream.range(0, parts.size())
            .filter(part -> parts.get(part).binding(address.face()) != null)
            .toArray();
    if (binders.length == 1) {
      return binders[0];
    }
    // Machines are created on their creator's node, under any name.
    int[] onItsNode =
        IntStream.of(binders)
            .filter(part -> parts.get(part).addresses().anyMatch(it -> it.node() == address.node()))
            .toArray();
    return onItsNode.length == 1
        ? onItsNode[0]
        : IntStream.of(onItsNode)
            .filter(part -> parts.get(part).claims(address))
            .findFirst()
            .orElse(-1);
  }

  /** Where a part's send or creation really goes, if the side conditions allow it. */
  AddressOwner routeFrom(int part, Ref<?> named, Object message) {
    Map<Interface<?>, Interface<?>> links = composition.parts().get(part).links();
    Ref<?> address =
        links.isEmpty() ? named : named.as(links.getOrDefault(named.face(), named.face()));
    AddressOwner addressOwner = route(address);
    if (addressOwner == null) {
      throw misuse(
          part,
          message,
          address,
          "which no piece owns",
          composition.parts().stream().anyMatch(each -> each.binding(address.face()) != null)
              ? "Several pieces bind its interface. Reserve the address in one of them."
              : "Add the piece that binds it, or its model.");
    }
    if (addressOwner.sendsSeenBy[part] == 0) {
      requireNotHidden(part, addressOwner, message);
      addressOwner.sendsSeenBy[part] = Integer.MIN_VALUE | seenBy(part, address.face());
    }
    return addressOwner;
  }

  private void requireNotHidden(int part, AddressOwner addressOwner, Object message) {
    Ref<?> address = addressOwner.address();
    if (addressOwner.part() != part || addressOwner.root == null) {
      for (HidingScope.Hiding hiding : composition.hidings()) {
        if (hiding.face().equals(address.face())
            && (hiding.contains(part) != hiding.contains(addressOwner.part())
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
  }

  /**
   * A sibling's model does not bind the sibling's private interfaces, yet the address is theirs.
   */
  private boolean isOnlyClaimedOutside(HidingScope.Hiding hiding, Ref<?> address) {
    List<PrimitivePiece> parts = composition.parts();
    return !address.isGenerated()
        && parts.subList(hiding.from(), hiding.to()).stream()
            .noneMatch(each -> each.claims(address))
        && parts.stream().anyMatch(each -> each.claims(address));
  }

  /**
   * Throws if a message that is visible outside a piece holds a reference that is private to it.
   */
  void requireNoLeak(int part, InFlightMessage inFlightMessage) {
    Values.forEachRef(
        inFlightMessage.message(),
        carried -> {
          for (HidingScope.Hiding secret : composition.hidings()) {
            if (secret.contains(part)
                && secret.face().equals(carried.face())
                && !hidesToo(secret, part, inFlightMessage.to().face())) {
              throw misuse(
                  part,
                  inFlightMessage.message(),
                  inFlightMessage.to(),
                  "with a reference to the hidden interface " + carried.face(),
                  "Hand out a public interface instead, or do not hide this one.");
            }
          }
        });
  }

  private boolean hidesToo(HidingScope.Hiding secret, int part, Interface<?> face) {
    return composition.hidings().stream()
        .anyMatch(
            each ->
                each.face().equals(face)
                    && each.contains(part)
                    && secret.from() <= each.from()
                    && each.to() <= secret.to());
  }

  private ViolationFound misuse(
      int part, Object message, Ref<?> address, String problem, String advice) {
    String act =
        message == null ? " creates" : " sends " + message.getClass().getSimpleName() + " to";
    return new ViolationFound(
        Kind.COMPOSITION,
        nameOf(part) + act + " interface " + address.face() + ", " + problem,
        nameOf(part),
        "The address is " + address + ". " + advice);
  }

  private int seenBy(int part, Interface<?> face) {

    int bits =
        check.model().isPresent() && subject.shows(part, face) ? ObservedEvent.REFINEMENT : 0;
    for (int index = 0; index < watches.size(); index++) {
      bits |= watches.get(index).scope().shows(part, face) ? 1 << index : 0;
    }

    return bits;
  }

  /** Null if nobody sees it. */
  public ObservedEvent sightingOf(AddressOwner target, InFlightMessage delivered) {
    return target.seenBy == 0
        ? null
        : new ObservedEvent(
            new Event.Delivered(delivered.to(), delivered.message()), target.seenBy, true);
  }

  /** Null if nobody sees it. */
  public ObservedEvent sightingOf(Emission emission) {
    AddressOwner target = emission.target();
    InFlightMessage inFlightMessage = emission.envelope();
    int bits =
        (target.sendsSeenBy[emission.part()] & Integer.MAX_VALUE)
            | (inFlightMessage == null ? target.seenBy : 0);
    if (bits == 0) {
      return null;
    }
    Event event =
        inFlightMessage == null
            ? new Event.Created(target.address())
            : new Event.Sent(
                inFlightMessage.to(), inFlightMessage.message(), inFlightMessage.localSender());
    return new ObservedEvent(event, bits, !isSubject(emission.part()));
  }
}
