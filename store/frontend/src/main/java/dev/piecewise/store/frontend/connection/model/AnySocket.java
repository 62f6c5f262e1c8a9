package dev.piecewise.store.frontend.connection.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.CommandTable;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A client's socket that sends any of some pipelines, whether or not it has had its replies. */
public final class AnySocket implements Machine<SocketProtocol.Output>, Spontaneous {
  /** Calls that are sent together. */
  public record Pipeline(String text, List<Call> calls) {}

  /**
   * What a client may do.
   *
   * @param sends how many pipelines it sends in all
   * @param window it sends no more while this many calls are unanswered
   * @param pauses whether its node may be paused once, after which older input may still be read
   */
  public record Habits(List<Pipeline> menu, int sends, int window, boolean pauses) {
    /** Each pipeline is written as it would be typed: {@code "MULTI; INCR a; EXEC"}. */
    public static Habits of(int sends, int window, String... pipelines) {
      var table = new CommandTable(true);
      List<Pipeline> menu =
          Stream.of(pipelines).map(text -> new Pipeline(text, parse(text, table))).toList();
      return new Habits(menu, sends, window, false);
    }

    public Habits pausing() {
      return new Habits(menu, sends, window, true);
    }

    private static List<Call> parse(String pipeline, CommandTable table) {
      return Arrays.stream(pipeline.split("; "))
          .map(command -> Arrays.stream(command.split(" ")).map(Bytes::of).toList())
          .map(words -> (Call) table.parse(words))
          .toList();
    }
  }

  private final Habits habits;
  private int sent;
  private int unanswered;
  private boolean owesRoom;
  private boolean paused;

  /** When the input that is read next arrived: at 0, or else as the pause ended. */
  private long arrivedMillis;

  public AnySocket(Habits habits) {
    this.habits = habits;
  }

  public boolean isAnswered() {
    return unanswered == 0;
  }

  @Override
  public void receive(SocketProtocol.Output output, Context context) {
    switch (output) {
      case SocketProtocol.Replied(RespReply respReply) -> {
        Require.ofSender(--unanswered >= 0, "each call gets one reply");
        context.mark("reply " + kind(respReply));
      }
      case SocketProtocol.AwaitRoom _ -> {
        Require.ofSender(!owesRoom, "room is asked for once at a time");
        owesRoom = true;
        context.mark("asked for room");
      }
    }
  }

  @Override
  public void offer(Actions actions) {
    if (sent < habits.sends() && unanswered < habits.window()) {
      for (Pipeline pipeline : habits.menu()) {
        actions.may(
            pipeline.text(),
            context -> {
              sent++;
              unanswered += pipeline.calls().size();
              context.send(
                  context.self(SocketProtocol.CONNECTION),
                  new SocketProtocol.Calls(pipeline.calls(), arrivedMillis));
            });
      }
    }
    if (habits.pauses() && !paused) {
      actions.may(
          "wake from a pause",
          context -> {
            paused = true;
            context.send(context.self(SocketProtocol.CONNECTION), new SocketProtocol.Paused(1));
          });
    } else if (paused && arrivedMillis == 0) {
      actions.may("read the last input from before the pause", _ -> arrivedMillis = 1);
    }
    if (owesRoom) {
      actions.will(
          "give room",
          context -> {
            owesRoom = false;
            context.send(context.self(SocketProtocol.CONNECTION), new SocketProtocol.Room());
          });
    }
  }

  /** A word for each sort of reply, so that a check can demand to have seen it. */
  private static String kind(RespReply respReply) {
    return switch (respReply) {
      case RespReply.Problem(String text) -> text.split(" ", 2)[0];
      case RespReply.Status(String text) -> text;
      case RespReply.Null.ARRAY -> "touched";
      case RespReply.Array _ -> "array";
      default -> "value";
    };
  }
}
