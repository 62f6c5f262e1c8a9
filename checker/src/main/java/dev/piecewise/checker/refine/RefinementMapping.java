package dev.piecewise.checker.refine;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.checker.step.ObservedEvent;
import dev.piecewise.checker.step.UserCallback;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.SharedModel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Turns the events of a step into what the model says of them: see {@link
 * SharedModel#abstractionOf}. An input stays as it was sent, since that is how the model gets it
 * where it stands in.
 */
final class RefinementMapping {
  private final List<SharedModel<?>> models = new ArrayList<>();
  private final Map<Interface<?>, List<SharedModel<?>>> receivers = new HashMap<>();
  private final UserCallback userCallback;

  RefinementMapping(Check check) {
    userCallback = new UserCallback(() -> "abstractionOf", check.model().orElseThrow()::name);
    for (PrimitivePiece part : check.model().orElseThrow().composition().parts()) {
      for (PrimitivePiece.Binding binding : part.bindings()) {
        if (!binding.shared().isEmpty()) {
          var model = (SharedModel<?>) binding.factory().apply(binding.shared().getFirst());
          models.add(model);
          binding
              .faces()
              .forEach(face -> receivers.computeIfAbsent(face, _ -> new ArrayList<>()).add(model));
        }
      }
    }
  }

  /** The events of a real step that the model has to explain. */
  List<ObservedEvent> visiblePart(List<ObservedEvent> step) {
    var visible = new ArrayList<ObservedEvent>(step.size());
    for (ObservedEvent observed : step) {
      if (observed.isSeenBy(ObservedEvent.REFINEMENT)) {
        of(observed).ifPresent(visible::add);
      }
    }
    return visible;
  }

  List<ObservedEvent> of(List<ObservedEvent> step) {
    var mapped = new ArrayList<ObservedEvent>(step.size());
    for (ObservedEvent observed : step) {
      of(observed).ifPresent(mapped::add);
    }
    return mapped;
  }

  private Optional<ObservedEvent> of(ObservedEvent observed) {
    Optional<Event> event =
        switch (observed.event()) {
          case Event.Sent(var to, Object message, var sender) ->
              ofMessage(message).map(it -> new Event.Sent(to, it, sender));
          case Event.Delivered(var to, Object message) ->
              isDropped(to.face(), message) ? Optional.empty() : Optional.of(observed.event());
          case Event.Created _, Event.Crashed _ -> Optional.of(observed.event());
        };
    return event.map(it -> new ObservedEvent(it, observed.seenBy(), observed.inbound()));
  }

  /** Whether the model that gets an input would drop it, so that there is nothing to explain. */
  private boolean isDropped(Interface<?> face, Object input) {
    List<SharedModel<?>> possible = receivers.get(face);
    return possible != null
        && userCallback.call(
            () -> possible.stream().allMatch(model -> model.abstractionOf(input).isEmpty()));
  }

  private Optional<Object> ofMessage(Object message) {
    return userCallback.call(() -> abstractionOf(message));
  }

  private Optional<Object> abstractionOf(Object message) {
    Optional<Object> mapped = Optional.of(message);
    for (SharedModel<?> model : models) {
      mapped = mapped.flatMap(model::abstractionOf);
    }
    return mapped;
  }
}
