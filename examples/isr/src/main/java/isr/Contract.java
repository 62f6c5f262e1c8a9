package isr;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.util.List;

/** The messages and the interfaces. */
final class Contract {
  sealed interface ToLog {}

  record Produce(Ref<ToClient> client, int value) implements ToLog {}

  record Consume(Ref<ToClient> client, int offset) implements ToLog {}

  sealed interface ToClient {}

  record Acked(int value, int offset) implements ToClient {}

  record Consumed(int offset, int value) implements ToClient {}

  sealed interface ToController {}

  record Describe(int broker) implements ToController {}

  record AlterIsr(int version, List<Integer> isr) implements ToController {}

  record State(int leader, int epoch, List<Integer> isr, int version) {}

  record Entry(int epoch, int value) {}

  sealed interface Question {}

  record Fetch(int epoch, int offset) implements Question {}

  record EpochEnd(int epoch, int asked) implements Question {}

  sealed interface ToPeer {}

  record Asked(Ref<ToFetcher> fetcher, Question question) implements ToPeer {}

  record Got(Ref<ToFetcher> fetcher, Answer answer) implements ToPeer {}

  sealed interface ToFetcher {}

  record Ask(int leader, Question question) implements ToFetcher {}

  record Quit() implements ToFetcher {}

  record Answer(Question question, List<Entry> entries, int highWatermark, int epoch, int end)
      implements ToFetcher {}

  static final Interface<ToLog> LOG = Interface.of("log", ToLog.class);
  static final Interface<ToClient> CLIENT = Interface.of("client", ToClient.class);
  static final Interface<ToController> CONTROLLER = Interface.of("controller", ToController.class);
  static final Interface<State> META = Interface.of("meta", State.class);
  static final Interface<ToPeer> PEER = Interface.of("peer", ToPeer.class);
  static final Interface<ToFetcher> FETCHER = Interface.of("fetcher", ToFetcher.class);
  static final int CONTROLLER_NODE = 8;
  static final int CLIENT_NODE = 9;

  /** How a follower truncates: before KIP-101, before KIP-279, and after. */
  enum Mode {
    HIGH_WATERMARK,
    KIP_101,
    KIP_279
  }

  private Contract() {}
}
