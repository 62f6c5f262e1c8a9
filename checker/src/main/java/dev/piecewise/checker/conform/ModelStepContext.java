package dev.piecewise.checker.conform;

import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SharedModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The context of one step of a model, which may choose and send and do nothing else. */
final class ModelStepContext implements ModelContext {
  /** A message that the model sent. */
  record Letter(Ref<?> to, Object message) {
    boolean is(RecordedStep sent) {
      return to.equals(sent.to()) && message.equals(sent.message());
    }

    @Override
    public String toString() {
      return "%s %.600s".formatted(to, message);
    }
  }

  final List<Letter> sent = new ArrayList<>(2);

  /** Makes a step's choices. */
  interface Chooser {
    /** The place of one of the options. */
    int among(List<?> options);

    default long count(int searched) {
      return among(IntStream.range(0, searched).boxed().toList());
    }
  }

  private final Chooser chooser;
  private Ref<?> self;
  private RuntimeException objection;

  ModelStepContext(Ref<?> self, Chooser chooser) {
    this.self = self;
    this.chooser = chooser;
  }

  /** Takes the step. What this context throws into it counts, even if the model catches that. */
  void run(Consumer<? super ModelStepContext> step) {
    try {
      step.accept(this);
    } catch (RuntimeException thrown) {
      throw objection == null ? thrown : objection;
    }
    if (objection != null) {
      throw objection;
    }
  }

  private RuntimeException objecting(RuntimeException thrown) {
    objection = objection == null ? thrown : objection;
    return thrown;
  }

  /** What it has sent, without what a model erases. */
  List<Letter> sentAsSeenBy(SharedModel<?> model) {
    return sent.stream()
        .flatMap(
            it ->
                model.abstractionOf(it.message).map(message -> new Letter(it.to, message)).stream())
        .toList();
  }

  @Override
  public ModelContext at(Ref<?> address) {
    self = address;
    return this;
  }

  @Override
  public Ref<?> self() {
    return self;
  }

  @Override
  public <M> void send(Ref<M> to, M message) {
    sent.add(new Letter(to, message));
  }

  @Override
  public <T> T choose(List<T> options) {
    try {
      return options.get(chooser.among(options));
    } catch (ConformanceViolation noSuchOption) {
      throw objecting(noSuchOption);
    }
  }

  @Override
  public long chooseCount(int searched) {
    return chooser.count(searched);
  }

  @Override
  public int choose(int bound) {
    return choose(IntStream.range(0, bound).boxed().toList());
  }

  @Override
  public boolean chooseBoolean() {
    return choose(List.of(false, true));
  }

  @Override
  public void mark(String name) {}

  @Override
  public <M> Ref<M> create(Interface<M> face) {
    throw unsupported("creates machines");
  }

  @Override
  public <M> Ref<M> create(Interface<M> face, String name) {
    throw unsupported("creates machines");
  }

  @Override
  public void stop() {
    throw unsupported("stops");
  }

  @Override
  public void setTimer(Object reminder, Duration earliest, Duration latest) {
    throw unsupported("sets timers");
  }

  @Override
  public void onSuspicion(int node, Object reminder) {
    throw unsupported("sets timers");
  }

  @Override
  public void soon(Object reminder) {
    throw unsupported("sets timers");
  }

  @Override
  public void cancel(Object reminder) {}

  @Override
  public Disk disk() {
    throw unsupported("has a disk");
  }

  @Override
  public long incarnation() {
    throw unsupported("has incarnations");
  }

  @Override
  public long clockMillis() {
    throw unsupported("reads a clock");
  }

  private RuntimeException unsupported(String deed) {
    return objecting(
        new ValidationInconclusive("a model that " + deed + " cannot follow a recording"));
  }
}
