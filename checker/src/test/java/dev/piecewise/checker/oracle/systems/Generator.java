package dev.piecewise.checker.oracle.systems;

import static dev.piecewise.checker.oracle.systems.Weather.UNLIMITED;

import dev.piecewise.checker.oracle.systems.Effect.Carry;
import dev.piecewise.checker.oracle.systems.Effect.Create;
import dev.piecewise.checker.oracle.systems.Effect.Send;
import dev.piecewise.checker.oracle.systems.Effect.Simple;
import dev.piecewise.checker.oracle.systems.Role.Kind;
import dev.piecewise.checker.oracle.systems.Weather.Network;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Draws systems of two or three parts on two nodes.
 *
 * <p>They are finite without any bound. A rule that does much also advances its machine's phase,
 * and phases run out. A rule that stays in its phase uses up one input and leaves at most one.
 */
public final class Generator {
  public static final int PHASES = 2;
  private static final List<Integer> NODES = List.of(0, 1);

  /** What a system may contain besides the basics. */
  public enum Feature {
    ASSERTIONS,
    ENDLESS_TALK,
    MUCH_STORAGE,
    SHARED_MODELS
  }

  private final Dice dice;
  private final List<Feature> features;

  public Generator(Dice dice, Feature... features) {
    this.dice = dice;
    this.features = List.of(features);
  }

  public Weather weather() {
    Network network =
        dice.pick(
            Network.REORDERING, Network.REORDERING, Network.LOSSY, Network.LOSSY, Network.STICKY);
    List<Crash> kinds = dice.percent(25) ? List.of() : dice.some(List.of(Crash.values()));
    int crashes = kinds.isEmpty() ? 0 : dice.pick(1, 1, 1, 2);
    return new Weather(
        network,
        kinds,
        dice.some(NODES),
        crashes,
        Math.min(crashes, dice.pick(0, 1, 1, 1, 2)),
        network == Network.LOSSY ? dice.below(2) : 0,
        dice.pick(0, 1, 2, UNLIMITED, UNLIMITED),
        dice.pick(0, 1, UNLIMITED),
        network == Network.LOSSY ? dice.pick(1, 2, UNLIMITED) : UNLIMITED,
        UNLIMITED);
  }

  public List<Part> parts(Network network) {
    List<Part> outlines = IntStream.range(0, dice.pick(2, 2, 3)).mapToObj(this::outline).toList();
    boolean endless = features.contains(Feature.ENDLESS_TALK) && network != Network.STICKY;
    return outlines.stream()
        .map(
            part ->
                part.with(
                    part.roles().stream()
                        .map(
                            role ->
                                role.with(
                                    role.kind(), new Table(outlines, part, role, endless).draw()))
                        .toList()))
        .toList();
  }

  /** Draws a monitor over things that the parts' tables mention. */
  public Watch watch(List<Part> parts, boolean mayBeInsider) {
    var sights = new ArrayList<>(List.of(Watch.crashed(0), Watch.crashed(1)));
    sights.addAll(sightsIn(parts));
    return new Watch(
        dice.percent(50) ? Watch.WHOLE : dice.below(parts.size()),
        mayBeInsider && dice.percent(40),
        IntStream.range(0, dice.pick(1, 2, 2, 3)).mapToObj(_ -> dice.pick(sights)).toList(),
        dice.pick(sights));
  }

  /** Draws a monitor that the models tend to satisfy only because they leave something out. */
  public Watch watchBetween(List<Part> parts, List<Part> models) {
    var sights = new ArrayList<>(sightsIn(parts));
    sights.removeAll(sightsIn(models));
    return sights.isEmpty()
        ? watch(parts, false)
        : new Watch(Watch.WHOLE, false, List.of(dice.pick(sights)), "");
  }

  private static List<String> sightsIn(List<Part> parts) {
    return parts.stream()
        .flatMap(part -> part.roles().stream())
        .flatMap(role -> role.rules().stream())
        .flatMap(rule -> rule.effects().stream())
        .flatMap(effect -> sightsOf(effect).stream())
        .toList();
  }

  private static List<String> sightsOf(Effect effect) {
    return switch (effect) {
      case Send(Optional<Ref<Note>> to, Trigger kind, _) when to.isPresent() ->
          List.of(Watch.sent(to.get(), kind), Watch.delivered(to.get(), kind));
      case Create create -> List.of(Watch.created(create.face().at(0)));
      case Effect.Later later ->
          later.effects().stream().flatMap(each -> sightsOf(each).stream()).toList();
      default -> List.of();
    };
  }

  /** Chooses a part's roles and where they run, with empty tables. */
  private Part outline(int index) {
    String name = String.valueOf((char) ('a' + index));
    Interface<Note> front = Interface.of(name, Note.class);
    Interface<Note> back = Interface.of(name + "-back", Note.class);
    if (features.contains(Feature.SHARED_MODELS) && index > 0 && dice.percent(20)) {
      return new Part(
          name, true, List.of(role(Kind.SHARED, dice.some(NODES), List.of(front))), List.of());
    }
    List<Integer> nodes = dice.percent(10) ? NODES : List.of(dice.pick(NODES));
    Kind kind = index == 0 ? dice.pick(Kind.STARTING, Kind.STARTING, Kind.ACTING) : anyKind();
    boolean twoFaced = dice.percent(15);
    boolean helped = !twoFaced && dice.percent(25);
    var roles = new ArrayList<Role>();
    roles.add(role(kind, nodes, twoFaced ? List.of(front, back) : List.of(front)));
    if (helped) {
      roles.add(role(anyKind(), List.of(dice.pick(NODES)), List.of(back)));
    }
    if (dice.percent(35)) {
      roles.add(role(anyKind(), List.of(), List.of(Interface.of(name + "-child", Note.class))));
    }
    return new Part(name, false, roles, twoFaced || helped ? List.of(back) : List.of());
  }

  private Kind anyKind() {
    return dice.pick(Kind.PLAIN, Kind.PLAIN, Kind.STARTING, Kind.STARTING, Kind.ACTING);
  }

  private Role role(Kind kind, List<Integer> nodes, List<Interface<Note>> faces) {
    return new Role(
        kind, faces, nodes, kind != Kind.SHARED && !nodes.isEmpty() && dice.percent(15), List.of());
  }

  /** Draws the rules of one role. */
  private final class Table {
    private final Role role;
    private final boolean endless;
    private final boolean secret;
    private final boolean stores;
    private final List<Ref<Note>> addresses = new ArrayList<>();
    private final List<Interface<Note>> children = new ArrayList<>();

    Table(List<Part> parts, Part part, Role role, boolean endless) {
      this.role = role;
      this.endless = endless;
      this.secret = !part.shows(role.main());
      this.stores =
          role.kind() != Kind.SHARED
              && (role.prepared() || features.contains(Feature.MUCH_STORAGE) || dice.percent(40));
      for (Part other : parts) {
        for (Role theirs : other.roles()) {
          for (Interface<Note> face : theirs.faces()) {
            if (other.shows(face) || other.equals(part)) {
              theirs.nodes().forEach(node -> addresses.add(face.at(node)));
            }
          }
          if (theirs.nodes().isEmpty() && !role.nodes().isEmpty() && role.kind() != Kind.SHARED) {
            children.add(theirs.main());
          }
        }
      }
    }

    List<Rule> draw() {
      var rules = new ArrayList<Rule>();
      for (int phase = 0; phase < PHASES; phase++) {
        for (Trigger trigger : Trigger.values()) {
          for (int percent = oddsOf(phase, trigger);
              dice.percent(percent);
              percent = Math.min(percent, 15)) {
            rules.add(new Rule(phase, trigger, effects(trigger)));
          }
        }
      }
      return rules;
    }

    private int oddsOf(int phase, Trigger trigger) {
      Kind kind = role.kind();
      return switch (trigger) {
        case START -> phase == 0 && (kind == Kind.STARTING || kind == Kind.ACTING) ? 95 : 0;
        case PING, PONG -> 70;
        case REMINDER -> kind == Kind.SHARED ? 0 : 70;
        case SYNCED -> stores ? 80 : 0;
        case WILL, MAY, MISHAP -> kind == Kind.ACTING || kind == Kind.SHARED ? 25 : 0;
        case CRASHED -> kind == Kind.SHARED ? 50 : 0;
      };
    }

    private List<Effect> effects(Trigger trigger) {
      boolean input = List.of(Trigger.PING, Trigger.PONG, Trigger.REMINDER).contains(trigger);
      if (trigger != Trigger.START && dice.percent(30)) {
        return input && endless
            ? List.of(dice.pick(Simple.FLIP, Simple.RETURN_IF_FLAG), passOn())
            : List.of(Simple.FLIP);
      }
      var effects = new ArrayList<Effect>();
      if (trigger != Trigger.START) {
        effects.add(Simple.ADVANCE);
      } else if (stores) {
        effects.add(Simple.LOAD);
      }
      for (int count = dice.pick(1, 2, 2, 3); count > 0; count--) {
        effects.addAll(anything());
      }
      return effects;
    }

    private Effect passOn() {
      return role.kind() == Kind.SHARED || dice.percent(75) ? send() : Simple.SET_TIMER;
    }

    private List<Effect> anything() {
      if (stores && dice.percent(features.contains(Feature.MUCH_STORAGE) ? 70 : 35)) {
        List<Effect> write =
            dice.percent(50) ? List.of(Simple.SAVE_PHASE) : List.of(Simple.FLIP, Simple.SAVE_FLAG);
        return dice.percent(50) ? write : Lists.plus(write, Simple.SYNC);
      }
      if (!children.isEmpty() && dice.percent(20)) {
        return List.of(new Create(dice.pick(children), dice.percent(30), false), send());
      }
      if (features.contains(Feature.ASSERTIONS) && dice.percent(8)) {
        return List.of(Simple.FAIL_IF_FLAG);
      }
      if (role.kind() != Kind.SHARED && dice.percent(20)) {
        return List.of(
            dice.pick(
                Simple.SET_TIMER,
                Simple.SET_TIMER,
                Simple.SUSPECT,
                Simple.SOON,
                Simple.CANCEL,
                Simple.STOP));
      }
      return List.of(
          dice.percent(25) ? dice.pick(Simple.FLIP, Simple.FLIP, Simple.RETURN_IF_FLAG) : send());
    }

    private Send send() {
      return new Send(
          dice.percent(25) ? Optional.empty() : Optional.of(dice.pick(addresses)),
          dice.pick(Trigger.PING, Trigger.PONG),
          dice.pick(
              Carry.NOTHING,
              Carry.NOTHING,
              Carry.ACQUAINTANCE,
              secret ? Carry.NOTHING : Carry.SELF));
    }
  }
}
