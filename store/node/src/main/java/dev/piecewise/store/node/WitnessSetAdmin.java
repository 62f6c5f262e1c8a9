package dev.piecewise.store.node;

import dev.piecewise.store.identity.quorum.NodeReport;
import dev.piecewise.store.identity.quorum.WitnessSet;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A node's part in giving its cluster new witnesses: {@code PIECEWISE WITNESS REPORT} says what
 * they are to know of it, and {@code PIECEWISE WITNESS USE set} names them.
 */
public final class WitnessSetAdmin {
  private final Supplier<CompletableFuture<NodeReport>> reporter;
  private final Consumer<WitnessSet> user;

  /** A value of the witnesses' protocol, as a word or in JSON. */
  public record Encoded(String base64) {
    public static Encoded of(Object value) {
      return new Encoded(Base64.getEncoder().encodeToString(Witnesses.codec().encode(value)));
    }

    /** Throws {@link IllegalArgumentException} if it is anything else. */
    public <T> T as(Class<T> type) {
      try {
        return type.cast(Witnesses.codec().decode(Base64.getDecoder().decode(base64)));
      } catch (RuntimeException failure) {
        throw new IllegalArgumentException("that is no " + type.getSimpleName(), failure);
      }
    }
  }

  WitnessSetAdmin(Supplier<CompletableFuture<NodeReport>> reporter, Consumer<WitnessSet> user) {
    this.reporter = reporter;
    this.user = user;
  }

  /** Either way the answer is the node's report, so the caller sees which set it has. */
  CompletableFuture<Encoded> answer(List<String> words) {
    if (words.size() == 2 && words.getFirst().equalsIgnoreCase("USE")) {
      user.accept(new Encoded(words.getLast()).as(WitnessSet.class));
    } else {
      ClusterConfig.require(
          words.size() == 1 && words.getFirst().equalsIgnoreCase("REPORT"),
          "WITNESS takes REPORT, or USE and a set");
    }
    return reporter.get().thenApply(Encoded::of);
  }
}
