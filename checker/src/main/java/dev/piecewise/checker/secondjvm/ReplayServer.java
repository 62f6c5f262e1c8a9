package dev.piecewise.checker.secondjvm;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.agent.Agent;
import dev.piecewise.checker.agent.Finding;
import dev.piecewise.checker.agent.NondeterminismDetector;
import dev.piecewise.checker.agent.NondeterminismDetector.Watched;
import dev.piecewise.checker.secondjvm.ObjectTransfer.Packed;
import dev.piecewise.checker.secondjvm.ReplayRequest.Reply;
import dev.piecewise.checker.trace.ReplayComparison;
import dev.piecewise.checker.trace.Trace;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The second JVM's side. It loads the agent before any of a user's classes, so it sees every
 * initializer, and the code that builds a suite's checks.
 */
public final class ReplayServer {
  /** Runs a trace again, step for step. */
  @FunctionalInterface
  public interface TraceRunner {
    Replay replay(Check check, Trace trace, Options options);
  }

  private final TraceRunner traceRunner;
  private final Map<String, Watched<List<Check>>> suites = new HashMap<>();

  private ReplayServer(TraceRunner traceRunner) {
    this.traceRunner = traceRunner;
  }

  /** Answers the requests on standard input, and ends the process when that ends. */
  public static void serve(TraceRunner traceRunner) {
    var in = new DataInputStream(new BufferedInputStream(System.in));
    var out = new DataOutputStream(new BufferedOutputStream(System.out));
    System.setIn(InputStream.nullInputStream());
    System.setOut(new PrintStream(OutputStream.nullOutputStream()));
    NondeterminismDetector.reverseMembers();
    Agent.install();
    var server = new ReplayServer(traceRunner);
    // This thread goes on reading, so that no endless replay can outlive the first JVM.
    ExecutorService worker = Executors.newSingleThreadExecutor();
    try {
      ((Properties) ObjectTransfer.unpack(Packed.readFrom(in)))
          .forEach(System.getProperties()::putIfAbsent);
      while (true) {
        Packed request = Packed.readFrom(in);
        worker.execute(() -> server.answer(request, out));
      }
    } catch (IOException _) {
      Runtime.getRuntime().halt(0);
    }
  }

  private void answer(Packed request, DataOutputStream out) {
    Reply reply;
    try {
      reply = replyTo((ReplayRequest) ObjectTransfer.unpack(request));
    } catch (IOException | RuntimeException | Error e) {
      reply = new Reply(null, "it could not be run there: " + e);
    }
    try {
      ObjectTransfer.pack(reply).writeTo(out);
    } catch (IOException | RuntimeException | Error _) {
      Runtime.getRuntime().halt(1);
    }
  }

  private Reply replyTo(ReplayRequest request) {
    List<Check> listed = List.of();
    if (request.suite() != null) {
      Watched<List<Check>> built = suites.computeIfAbsent(request.suite(), this::build);
      Finding finding = built.finding();
      if (finding != null) {
        return new Reply(finding.what() + ", " + finding.detail(), null);
      }
      listed = built.value();
    }
    if (request.traces().isEmpty()) {
      return new Reply(null, null);
    }
    Check check =
        request.copy() == null
            ? find(request, listed)
            : NondeterminismDetector.watch(() -> unpack(request.copy())).value();
    if (check == null) {
      return new Reply(null, request.suite() + " has no check of that name there.");
    }
    Options options = Options.standard().threads(1).patience(request.patience());
    for (Trace trace : request.traces()) {
      Replay replay = traceRunner.replay(check, trace, options);
      if (replay.outcome()
          != (trace.headline().isEmpty() ? Replay.Outcome.HELD : Replay.Outcome.RECURRED)) {
        return new Reply(null, ReplayComparison.endOf(replay));
      }
    }
    return new Reply(null, null);
  }

  /** Null if the suite has none of that name. */
  private static Check find(ReplayRequest request, List<Check> listed) {
    Check check = Suite.byName(listed).get(request.check());
    return check != null || request.suite() == null
        ? check
        : NondeterminismDetector.watch(
                () -> Suite.checkOf(instanceOf(request.suite()), request.check()).orElse(null))
            .value();
  }

  private Watched<List<Check>> build(String suite) {
    return NondeterminismDetector.untilSettled(
        () -> NondeterminismDetector.watch(() -> instanceOf(suite).checks()));
  }

  private static Suite instanceOf(String suite) {
    try {
      return constructorOf(Class.forName(suite).asSubclass(Suite.class))
          .orElseThrow()
          .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Empty if the suite cannot be made without arguments. */
  static Optional<Constructor<? extends Suite>> constructorOf(Class<? extends Suite> suite) {
    try {
      Constructor<? extends Suite> constructor = suite.getDeclaredConstructor();
      return !suite.isHidden() && constructor.trySetAccessible()
          ? Optional.of(constructor)
          : Optional.empty();
    } catch (NoSuchMethodException _) {
      return Optional.empty();
    }
  }

  private static Check unpack(Packed copy) {
    try {
      return (Check) ObjectTransfer.unpack(copy);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
