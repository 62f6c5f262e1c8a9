package dev.piecewise.store.identity.generation;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.piecewise.machine.Require;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * What a node knows of generations, and the rules by which that changes. A node stores each new
 * state before it acts on it or shows it.
 *
 * <p>A recovery first has every survivor {@linkplain #prepare store} the new generation as pending.
 * Only then does the generation take effect, on the witnesses. So a node that learns of it is a
 * survivor exactly if it has it as pending, wherever the recovery was interrupted.
 *
 * <p>Any other node is then <em>superseded</em>, and serves nothing. It gives up its stores only
 * when it meets a node of the new generation, since it may be a backup that an operator has put
 * there in order to recover from it.
 *
 * @param pending those that recoveries have proposed to follow the current one, oldest first
 * @param successor the generation that is known to have replaced the current one, or {@link #NONE}
 */
public record GenerationState(
    Generation current, Stores stores, List<Long> pending, long successor) {
  /** No generation is followed by the first. */
  public static final long NONE = 0;

  public static final GenerationState FOUNDED = of(Generation.FIRST, Stores.CURRENT);
  public static final GenerationState EMPTY = of(Generation.FIRST, Stores.EMPTY);

  /** Each is left by a recovery that was interrupted or is still running. */
  static final int MOST_PENDING = 8;

  /** What the node's log and table hold. The order of the constants is stored. */
  public enum Stores {
    /** Nothing, so the node is of no generation until it meets a peer that it knows. */
    EMPTY,
    /** The history of the current generation. */
    CURRENT,
    /** An earlier history. The node talks to nobody until it has restarted and set them aside. */
    ABANDONED
  }

  public GenerationState {
    pending = List.copyOf(pending);
  }

  private static GenerationState of(Generation generation, Stores stores) {
    return new GenerationState(generation, stores, List.of(), NONE);
  }

  @JsonIgnore
  public boolean isSuperseded() {
    return successor != NONE && stores == Stores.CURRENT;
  }

  /** See {@link Generation#fork}. Empty unless the node takes its generation for the cluster's. */
  public OptionalLong knownFork() {
    return stores == Stores.CURRENT && !isSuperseded()
        ? OptionalLong.of(current.fork())
        : OptionalLong.empty();
  }

  /** A recovery draws its generation above this on every survivor. */
  public long highestKnown() {
    return pending.stream().reduce(Math.max(current.id(), successor), Math::max);
  }

  /**
   * Stores a generation as pending, if the node is still of the one that the recovery has looked
   * at.
   *
   * @param witnessed the generation that the recovery has seen in the witness. If this node has yet
   *     to enter it, it would drop the next one in doing so
   */
  public GenerationState prepare(long parent, long witnessed, long next) {
    if (pending.contains(witnessed)) {
      return learn(witnessed);
    } else if (parent != current.id()
        || stores == Stores.ABANDONED
        || Generation.countOf(next) <= Generation.countOf(highestKnown())) {
      return this;
    }
    long forgotten = Math.max(0, pending.size() + 1 - MOST_PENDING);
    return new GenerationState(
        current,
        stores,
        Stream.concat(pending.stream(), Stream.of(next)).skip(forgotten).toList(),
        successor);
  }

  /** This generation has taken effect. A lower count comes from a witness that was left behind. */
  public GenerationState learn(long effective) {
    if (stores == Stores.ABANDONED) {
      return this;
    } else if (pending.contains(effective)) {
      return enter(current.followedBy(effective), Stores.CURRENT);
    }
    boolean isNews =
        effective != current.id()
            && effective > successor
            && Generation.countOf(effective) >= Generation.countOf(current.id());
    return isNews ? new GenerationState(current, stores, pending, effective) : this;
  }

  /**
   * A peer has shown its state.
   *
   * @param isKnown whether the peer is at the address that this node has for it. One that is not
   *     may be of a copy of the cluster, whose recoveries are its own affair
   */
  public GenerationState meet(GenerationState peer, boolean isKnown) {
    if (peer.stores != Stores.CURRENT
        || stores == Stores.ABANDONED
        || (stores == Stores.EMPTY && !isKnown)) {
      return this;
    } else if (stores == Stores.EMPTY) {
      // It stays a survivor of a recovery that has counted on it.
      return pending.contains(peer.current.id()) || peer.current.id() != current.id()
          ? enter(peer.current, Stores.CURRENT).learn(peer.successor)
          : new GenerationState(current, Stores.CURRENT, pending, successor).learn(peer.successor);
    }
    long theirs = peer.current.id();
    boolean isRelated =
        theirs == current.id()
            || pending.contains(theirs)
            || (isKnown && peer.current.descendsFrom(current.id()));
    return isRelated ? learn(theirs).learn(peer.successor) : this;
  }

  /**
   * Whether messages may pass, once this node has {@linkplain #meet met} the peer. The peer takes
   * none before it has met this node in turn, which brings it into this generation if it is empty
   * or has that as pending.
   */
  public boolean admits(GenerationState peer) {
    return stores == Stores.CURRENT
        && switch (peer.stores) {
          case EMPTY -> true;
          case CURRENT -> peer.current.id() == current.id() || peer.pending.contains(current.id());
          case ABANDONED -> false;
        };
  }

  /** Whether the peer shows that the generation which has replaced this one is running. */
  public boolean yieldsTo(GenerationState peer) {
    return isSuperseded() && peer.stores == Stores.CURRENT && peer.current.id() == successor;
  }

  /** For a member of the peer's generation. */
  public GenerationState abandonFor(GenerationState peer) {
    Require.that(yieldsTo(peer), "stores are given up only for the generation that replaced them");
    return enter(peer.current, Stores.ABANDONED);
  }

  /** The node has started, and has set any abandoned stores aside. */
  public GenerationState started() {
    return stores == Stores.ABANDONED ? enter(current, Stores.CURRENT) : this;
  }

  private GenerationState enter(Generation next, Stores holding) {
    return new GenerationState(
        next, holding, List.of(), of(next, Stores.CURRENT).learn(successor).successor);
  }
}
