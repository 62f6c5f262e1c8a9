package dev.piecewise.cli.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.MachineBinding;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.NodeSettings;
import dev.piecewise.runtime.StorageKind;
import dev.piecewise.runtime.codec.Codec;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What {@link Context} promises, asked of the checker and of a node with the same machines. */
class ContextContractTest {
  private static final Interface<String> OWNER = Interface.of("owner", String.class);
  private static final Interface<String> WORKER = Interface.of("worker", String.class);
  private static final Ref<String> MAIN = WORKER.at(0, "main");

  /** What the worker does when it is told to, and all that its owner then hears. */
  enum Clause {
    A_MACHINE_THAT_STOPS_CANNOT_CREATE_ITSELF("done"),
    NOR_JUST_BEFORE_IT_STOPS("done"),
    CREATING_A_RUNNING_MACHINE_DOES_NOTHING("done"),
    A_STOP_CANCELS_REMINDERS("done"),
    A_CANCELLED_REMINDER_NEVER_ARRIVES("done", "second"),
    AN_EQUAL_REMINDER_REPLACES_A_TIMER("done", "first"),
    LOCAL_MESSAGES_KEEP_THEIR_ORDER("1", "2", "done"),
    A_WRITE_IS_READ_BEFORE_ITS_SYNC("value", "done", "synced"),
    A_TIMER_NEEDS_A_RANGE("refused", "done"),
    THERE_IS_NO_CHOICE_AMONG_NONE("refused", "done");

    private final String heard;

    Clause(String... heard) {
      this.heard = "started " + String.join(" ", heard);
    }

    void perform(Context context) {
      switch (this) {
        case A_MACHINE_THAT_STOPS_CANNOT_CREATE_ITSELF -> {
          context.stop();
          context.create(WORKER, MAIN.name());
        }
        case NOR_JUST_BEFORE_IT_STOPS -> {
          context.create(WORKER, MAIN.name());
          context.stop();
        }
        case CREATING_A_RUNNING_MACHINE_DOES_NOTHING -> context.create(WORKER, MAIN.name());
        case A_STOP_CANCELS_REMINDERS -> {
          context.stop();
          context.soon("first");
        }
        case A_CANCELLED_REMINDER_NEVER_ARRIVES -> {
          context.soon("first");
          context.soon("second");
          context.cancel("first");
        }
        case AN_EQUAL_REMINDER_REPLACES_A_TIMER -> {
          context.setTimer("first", Duration.ZERO);
          context.soon("first");
        }
        case LOCAL_MESSAGES_KEEP_THEIR_ORDER -> {
          tell("1", context);
          tell("2", context);
        }
        case A_WRITE_IS_READ_BEFORE_ITS_SYNC -> {
          context.disk().write(List.of(new Disk.Put(Bytes.of("key"), "value")));
          context.disk().sync("synced");
          tell((String) context.disk().get(Bytes.of("key")), context);
        }
        case A_TIMER_NEEDS_A_RANGE ->
            context.setTimer("first", Duration.ofSeconds(2), Duration.ofSeconds(1));
        case THERE_IS_NO_CHOICE_AMONG_NONE -> context.choose(0);
      }
    }
  }

  private static void tell(String news, Context context) {
    context.send(OWNER.at(0), news);
  }

  private record Worker(Clause clause) implements Machine<String> {
    @Override
    public void start(Context context) {
      tell("started", context);
    }

    @Override
    public void receive(String order, Context context) {
      try {
        clause.perform(context);
      } catch (IllegalArgumentException _) {
        tell("refused", context);
      }
      tell("done", context);
    }

    @Override
    public void remind(Object reminder, Context context) {
      tell((String) reminder, context);
    }
  }

  private static final class Owner implements Machine<String> {
    private final List<String> heard = new ArrayList<>();
    private final Consumer<String> listener;

    Owner(Consumer<String> listener) {
      this.listener = listener;
    }

    @Override
    public void start(Context context) {
      context.create(WORKER, MAIN.name());
    }

    @Override
    public void receive(String news, Context context) {
      if (heard.isEmpty()) {
        context.send(MAIN, "go");
      }
      heard.add(news);
      listener.accept(news);
    }

    String heard() {
      return String.join(" ", heard);
    }
  }

  @TempDir Path folder;

  private static String heardIn(View view) {
    return view.only(Owner.class).heard();
  }

  @ParameterizedTest
  @EnumSource
  void inTheChecker(Clause clause) {
    Piece piece =
        Piece.real("contract")
            .bind(_ -> new Worker(clause), WORKER)
            .bind(_ -> new Owner(_ -> {}), OWNER)
            .start(OWNER.at(0));
    Result result =
        Check.named("contract")
            .of(piece)
            .invariant("nothing else is heard", view -> clause.heard.startsWith(heardIn(view)))
            .finishes("all is heard", view -> clause.heard.equals(heardIn(view)))
            .run(Options.standard().threads(1).traces(folder));

    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.EXHAUSTED);
  }

  @ParameterizedTest
  @EnumSource
  void onANode(Clause clause) throws Exception {
    BlockingQueue<String> news = new LinkedBlockingQueue<>();
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Node node =
        Node.open(
            new NodeSettings("contract", 0, folder, Map.of(0, address)).eventLoops(1),
            Codec.of(List.of(), List.of()),
            List.of(
                MachineBinding.of(_ -> new Worker(clause), WORKER).storing(StorageKind.SHARED_LOG),
                MachineBinding.of(_ -> new Owner(news::add), OWNER)))) {
      node.start(List.of(OWNER.at(0)));
      for (String expected : clause.heard.split(" ", -1)) {
        assertThat(news.poll(1, TimeUnit.MINUTES)).isEqualTo(expected);
      }

      // This waits behind the work that the node's only loop already has.
      assertThat(node.inspect(OWNER.at(0), Owner.class, Owner::heard).get())
          .isEqualTo(clause.heard);
    }
  }
}
