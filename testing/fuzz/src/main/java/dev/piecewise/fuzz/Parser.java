package dev.piecewise.fuzz;

import dev.piecewise.audit.history.HistoriesTarget;
import dev.piecewise.checker.trace.TracesTarget;
import dev.piecewise.runtime.OwnerTarget;
import dev.piecewise.runtime.disk.SegmentsTarget;
import dev.piecewise.runtime.disk.TablesTarget;
import dev.piecewise.runtime.net.FramesTarget;
import dev.piecewise.runtime.net.HandshakesTarget;
import dev.piecewise.runtime.record.RecordingsTarget;
import dev.piecewise.store.client.RepliesTarget;
import dev.piecewise.store.frontend.command.CommandsTarget;
import dev.piecewise.store.frontend.resp.RequestsTarget;
import dev.piecewise.store.identity.generation.GenerationTarget;
import dev.piecewise.store.identity.link.WitnessTarget;
import dev.piecewise.store.node.ChangesTarget;
import dev.piecewise.store.node.ConfigTarget;
import dev.piecewise.store.node.InquiriesTarget;
import dev.piecewise.store.node.ValuesTarget;
import java.util.Locale;
import java.util.function.Supplier;

/** Everything that reads bytes from a socket or a file. */
public enum Parser {
  REQUESTS(RequestsTarget::new),
  COMMANDS(CommandsTarget::new),
  CHANGES(ChangesTarget::new),
  REPLIES(RepliesTarget::new),
  HANDSHAKES(HandshakesTarget::new),
  FRAMES(FramesTarget::new),
  INQUIRIES(InquiriesTarget::new),
  VALUES(ValuesTarget::new),
  SEGMENTS(SegmentsTarget::new),
  TABLES(TablesTarget::new),
  OWNER(OwnerTarget::new),
  WITNESS(WitnessTarget::new),
  GENERATION(GenerationTarget::new),
  CONFIG(ConfigTarget::new),
  TRACES(TracesTarget::new),
  RECORDINGS(RecordingsTarget::new),
  HISTORIES(HistoriesTarget::new);

  private static Target fuzzed;

  private final Supplier<Target> factory;

  Parser(Supplier<Target> factory) {
    this.factory = factory;
  }

  Target target() {
    return factory.get();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Called by Jazzer, in a process of its own. */
  public static void fuzzerInitialize(String[] arguments) {
    fuzzed = valueOf(arguments[0]).target();
  }

  public static void fuzzerTestOneInput(byte[] input) throws Exception {
    fuzzed.run(input);
  }
}
