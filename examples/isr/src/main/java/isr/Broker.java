package isr;

import static isr.Contract.CONTROLLER;
import static isr.Contract.CONTROLLER_NODE;
import static isr.Contract.FETCHER;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import isr.Contract.Acked;
import isr.Contract.AlterIsr;
import isr.Contract.Answer;
import isr.Contract.Ask;
import isr.Contract.Asked;
import isr.Contract.Consume;
import isr.Contract.Consumed;
import isr.Contract.Describe;
import isr.Contract.Entry;
import isr.Contract.EpochEnd;
import isr.Contract.Fetch;
import isr.Contract.Got;
import isr.Contract.Mode;
import isr.Contract.Produce;
import isr.Contract.Question;
import isr.Contract.Quit;
import isr.Contract.State;
import isr.Contract.ToFetcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One replica of a partition. As leader it commits what every in-sync replica (ISR) has fetched.
 */
final class Broker implements Machine<Object> {
  /** All that it keeps on its disk. */
  record Stored(List<Entry> log, int highWatermark, State state, List<Integer> proposed) {}

  private record Beat() {}

  record Synced(int version, int length) {}

  record Refetch(Ref<ToFetcher> fetcher) {}

  record Propose(AlterIsr request) {}

  private static final Bytes KEY = Bytes.of("partition");
  private final Mode mode;
  final List<Entry> log = new ArrayList<>();
  int highWatermark;
  State state;

  /** How much of the log is synced, while it leads. */
  private int durable;

  /** A larger ISR that it has asked the controller for. That may already be in force. */
  private List<Integer> proposed = List.of();

  /** How far each follower has fetched. */
  private final Map<Integer, Integer> ends = new TreeMap<>();

  private final List<Produce> waiting = new ArrayList<>();
  private Ref<ToFetcher> fetcher;

  Broker(Mode mode) {
    this.mode = mode;
  }

  @Override
  public void start(Context context) {
    if (context.disk().get(KEY) instanceof Stored stored) {
      log.addAll(stored.log());
      highWatermark = stored.highWatermark();
      state = stored.state();
      proposed = stored.proposed();
      enterEpoch(context);
    }
    remind(new Beat(), context);
  }

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case State next when state == null || next.version() > state.version() -> {
        boolean isNew = state == null || next.epoch() > state.epoch();
        state = next;
        proposed = List.of();
        if (isNew) {
          enterEpoch(context);
        } else {
          save(context);
        }
      }
      case Produce produce when leads(context) -> {
        if (offsetOf(produce.value()) < 0) {
          log.add(new Entry(state.epoch(), produce.value()));
          save(context);
        }
        if (!waiting.contains(produce)) {
          waiting.add(produce);
        }
        advance(context);
      }
      case Consume(var client, int offset) when leads(context) && offset < highWatermark ->
          context.send(client, new Consumed(offset, log.get(offset).value()));
      case Asked(var from, Fetch fetch) when leads(context) && fetch.epoch() == state.epoch() ->
          serve(from, fetch, context);
      case Asked(var from, EpochEnd ask) when leads(context) && ask.epoch() == state.epoch() -> {
        int end = endOf(ask.asked());
        context.send(
            from, new Answer(ask, List.of(), 0, end == 0 ? -1 : log.get(end - 1).epoch(), end));
      }
      case Got(var from, Answer answer) when from.equals(fetcher) -> follow(answer, context);
      default -> {}
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    switch (reminder) {
      case Synced(int version, int length) -> {
        if (version == state.version() && leads(context)) {
          durable = length;
          advance(context);
        }
      }
      case Refetch(var from) -> {
        if (from.equals(fetcher)) {
          ask(new Fetch(state.epoch(), log.size()), context);
        }
      }
      case Propose(var request) -> context.send(CONTROLLER.at(CONTROLLER_NODE), request);
      default -> {
        context.send(CONTROLLER.at(CONTROLLER_NODE), new Describe(context.self().node()));
        if (!proposed.isEmpty()) {
          context.disk().sync(new Propose(new AlterIsr(state.version(), proposed)));
        }
        context.setTimer(new Beat(), Duration.ofMillis(200));
      }
    }
  }

  private void enterEpoch(Context context) {
    if (fetcher != null) {
      context.send(fetcher, new Quit());
    }
    fetcher = null;
    ends.clear();
    waiting.clear();
    durable = 0;
    if (leads(context)) {
      save(context);
      return;
    }
    fetcher = context.create(FETCHER);
    if (mode == Mode.HIGH_WATERMARK) {
      truncate(highWatermark, context);
    }
    if (mode == Mode.HIGH_WATERMARK || log.isEmpty()) {
      refetch(context);
    } else {
      ask(new EpochEnd(state.epoch(), log.getLast().epoch()), context);
    }
  }

  private void serve(Ref<ToFetcher> from, Fetch fetch, Context context) {
    ends.merge(from.node(), fetch.offset(), Math::max);
    if (!state.isr().contains(from.node()) && proposed.isEmpty() && fetch.offset() >= log.size()) {
      var isr = new TreeSet<>(state.isr());
      isr.add(from.node());
      proposed = List.copyOf(isr);
      save(context);
      context.disk().sync(new Propose(new AlterIsr(state.version(), proposed)));
      context.mark("expands the ISR");
    }
    advance(context);
    if (fetch.offset() < durable) {
      context.send(
          from,
          new Answer(
              fetch, List.copyOf(log.subList(fetch.offset(), durable)), highWatermark, 0, 0));
    }
  }

  private void follow(Answer answer, Context context) {
    if (answer.question() instanceof EpochEnd) {
      truncate(
          mode == Mode.KIP_279 ? Math.min(answer.end(), endOf(answer.epoch())) : answer.end(),
          context);
      if (mode == Mode.KIP_279 && !log.isEmpty() && log.getLast().epoch() != answer.epoch()) {
        ask(new EpochEnd(state.epoch(), log.getLast().epoch()), context);
        return;
      }
    } else {
      log.addAll(answer.entries());
      highWatermark = Math.max(highWatermark, Math.min(answer.highWatermark(), log.size()));
    }
    refetch(context);
  }

  private void advance(Context context) {
    int reached = durable;
    for (int node : proposed.isEmpty() ? state.isr() : proposed) {
      if (node != context.self().node()) {
        reached = Math.min(reached, ends.getOrDefault(node, 0));
      }
    }
    highWatermark = Math.max(highWatermark, reached);
    for (Produce produce : List.copyOf(waiting)) {
      if (offsetOf(produce.value()) < highWatermark) {
        waiting.remove(produce);
        context.send(produce.client(), new Acked(produce.value(), offsetOf(produce.value())));
      }
    }
  }

  private void truncate(int length, Context context) {
    if (length < log.size()) {
      log.subList(length, log.size()).clear();
      context.mark("truncates");
    }
    highWatermark = Math.min(highWatermark, log.size());
  }

  private void refetch(Context context) {
    write(context);
    context.disk().sync(new Refetch(fetcher));
  }

  private void save(Context context) {
    write(context);
    context.disk().sync(new Synced(state.version(), log.size()));
  }

  private void write(Context context) {
    context.disk().put(KEY, new Stored(List.copyOf(log), highWatermark, state, proposed));
  }

  private void ask(Question question, Context context) {
    context.send(fetcher, new Ask(state.leader(), question));
  }

  private boolean leads(Context context) {
    return state != null && state.leader() == context.self().node();
  }

  private int endOf(int epoch) {
    return (int) log.stream().filter(it -> it.epoch() <= epoch).count();
  }

  private int offsetOf(int value) {
    return log.stream().map(Entry::value).toList().indexOf(value);
  }
}
