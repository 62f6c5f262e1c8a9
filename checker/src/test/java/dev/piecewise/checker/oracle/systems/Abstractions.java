package dev.piecewise.checker.oracle.systems;

import dev.piecewise.checker.oracle.systems.Effect.Carry;
import dev.piecewise.checker.oracle.systems.Effect.Create;
import dev.piecewise.checker.oracle.systems.Effect.Later;
import dev.piecewise.checker.oracle.systems.Effect.Send;
import dev.piecewise.checker.oracle.systems.Effect.Simple;
import dev.piecewise.checker.oracle.systems.Role.Kind;
import dev.piecewise.machine.Interface;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Derives models from parts, and bugs from both. A model drawn afresh would fail at its first step.
 * These are near misses and near hits, and only the enumerator knows which.
 */
public final class Abstractions {
  private final Dice dice;

  public Abstractions(Dice dice) {
    this.dice = dice;
  }

  /** A finite model that usually allows all that the part does, and more. */
  public Part modelOf(Part part) {
    Part model = new Part(part.name() + " model", true, part.roles(), part.hidden());
    model = changingRules(model, rules -> rules.stream().map(this::withoutAssertions).toList());
    if (dice.percent(60)) {
      model = changingRules(model, this::withMoreChoices);
    }
    if (dice.percent(50)) {
      model = deferring(model);
    }
    return dice.percent(30) ? withSecretCreations(model) : model;
  }

  /** A shared model that may send, at any time, most of the plain notes that the part mentions. */
  public Part chaosOf(Part part) {
    List<Rule> rules =
        part.roles().stream()
            .flatMap(role -> role.rules().stream())
            .flatMap(rule -> rule.effects().stream())
            .filter(
                effect ->
                    effect instanceof Send send
                        && send.to().stream().allMatch(to -> part.shows(to.face())))
            .filter(_ -> dice.percent(90))
            .map(send -> new Rule(0, Trigger.MAY, List.of(send)))
            .toList();
    Role front =
        new Role(Kind.SHARED, List.of(part.front().main()), part.front().nodes(), false, rules);
    List<Role> children =
        part.roles().stream()
            .filter(role -> role.nodes().isEmpty())
            .map(role -> role.with(Kind.PLAIN, List.of()))
            .toList();
    var roles = new ArrayList<>(List.of(front));
    roles.addAll(children);
    return new Part(part.name() + " model", true, roles, List.of());
  }

  /** The same part with a few of its rules changed. */
  public Part mutated(Part part) {
    return changingRules(
        part,
        rules -> rules.stream().map(rule -> dice.percent(25) ? mutated(rule) : rule).toList());
  }

  /** The same model, blaming the sender for some inputs. */
  public Part fussy(Part model) {
    return changingRules(
        model,
        rules ->
            rules.stream()
                .map(
                    rule ->
                        rule.trigger() == Trigger.PING
                            ? rule.doing(Lists.plus(rule.effects(), Simple.REJECT_IF_FLAG))
                            : rule)
                .toList());
  }

  /** The same part, with some outputs left to spontaneous steps of their own. */
  public Part deferring(Part part) {
    return part.with(
        part.roles().stream()
            .map(
                role ->
                    role.kind() == Kind.SHARED
                        ? role
                        : role.with(
                            Kind.ACTING, role.rules().stream().map(this::deferring).toList()))
            .toList());
  }

  private Rule deferring(Rule rule) {
    boolean loops = rule.trigger() != Trigger.START && !rule.effects().contains(Simple.ADVANCE);
    if (loops || dice.percent(30)) {
      return rule;
    }
    var effects = new ArrayList<Effect>();
    for (Effect effect : rule.effects()) {
      if (!effect.isOutput()) {
        effects.add(effect);
      } else if (!effects.isEmpty()
          && effects.getLast() instanceof Later last
          && dice.percent(50)) {
        effects.set(effects.size() - 1, new Later(Lists.plus(last.effects(), effect)));
      } else {
        effects.add(new Later(List.of(effect)));
      }
    }
    return rule.doing(effects);
  }

  private Rule withoutAssertions(Rule rule) {
    return rule.doing(
        rule.effects().stream().filter(effect -> effect != Simple.FAIL_IF_FLAG).toList());
  }

  private List<Rule> withMoreChoices(List<Rule> rules) {
    var more = new ArrayList<>(rules);
    rules.stream().filter(_ -> dice.percent(30)).map(this::mutated).forEach(more::add);
    Collections.rotate(more, dice.below(3));
    return more;
  }

  /** Makes the model's generated names run ahead of the real ones. */
  private Part withSecretCreations(Part model) {
    Interface<Note> spare = Interface.of(model.front().main().name() + "-spare", Note.class);
    Part busy =
        changingRules(
            model,
            rules ->
                rules.stream()
                    .map(
                        rule ->
                            rule.doing(
                                rule.effects().stream()
                                    .flatMap(
                                        effect ->
                                            (effect instanceof Create
                                                    ? List.of(
                                                        new Create(spare, false, true), effect)
                                                    : List.of(effect))
                                                .stream())
                                    .toList()))
                    .toList());
    Role idle = new Role(Kind.PLAIN, List.of(spare), List.of(), false, List.of());
    return new Part(
        busy.name(), true, Lists.plus(busy.roles(), idle), Lists.plus(busy.hidden(), spare));
  }

  /** Never removes an advance, which is what keeps a system finite. */
  private Rule mutated(Rule rule) {
    List<Effect> effects = rule.effects();
    int first = effects.indexOf(Simple.ADVANCE) + 1;
    if (first == effects.size()) {
      return rule;
    }
    int index = first + dice.below(effects.size() - first);
    Effect effect = effects.get(index);
    if (effect instanceof Send send && dice.percent(40)) {
      Trigger other = send.kind() == Trigger.PING ? Trigger.PONG : Trigger.PING;
      return rule.doing(
          Lists.with(
              effects,
              index,
              dice.percent(50)
                  ? new Send(send.to(), other, send.carry())
                  : new Send(send.to(), send.kind(), Carry.ACQUAINTANCE)));
    }
    List<Effect> rest = Lists.without(effects, index);
    return rule.doing(dice.percent(50) ? rest : Lists.plus(rest, effect));
  }

  private static Part changingRules(Part part, UnaryOperator<List<Rule>> change) {
    return part.with(
        part.roles().stream()
            .map(role -> role.with(role.kind(), change.apply(role.rules())))
            .toList());
  }
}
