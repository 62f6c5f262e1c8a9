package dev.piecewise.store.replication;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.log.Citation;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.Origin;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** What the log holds at one index. */
public sealed interface Entry {
  /** The size of an entry that does not state one, and the overhead of one that does. */
  int SMALL_BYTES = 64;

  default int sizeBytes() {
    return this instanceof Command(Log.Sized sized) ? SMALL_BYTES + sized.sizeBytes() : SMALL_BYTES;
  }

  /** A client's command. Its term and position follow from the last {@link Mark} before it. */
  record Command(Object value) implements Entry {}

  /**
   * All that Raft knows at one index. It serves as the entry that opens each term, as a change of
   * members, as the entry that registers a suspect, and as the summary of a forgotten prefix.
   *
   * @param position how many commands there are up to this index
   * @param registrations the latest for each node, in order of node
   * @param cited see {@link Citations}
   */
  record Mark(
      long index,
      long term,
      long position,
      Membership members,
      List<Registration> registrations,
      History history,
      List<Citation> cited)
      implements Entry {
    public Mark {
      registrations = List.copyOf(registrations);
      cited = List.copyOf(cited);
    }

    /** A mark of a log that cites nothing. */
    Mark(
        long index,
        long term,
        long position,
        Membership members,
        List<Registration> registrations,
        History history) {
      this(index, term, position, members, registrations, history, List.of());
    }

    Point point() {
      return new Point(index, term);
    }

    /** This mark, registering those of some incarnations that it lacks. */
    Mark registering(Collection<Witness> witnesses) {
      var all = new ArrayList<>(registrations);
      for (Witness witness : witnesses) {
        if (lacks(witness)) {
          all.removeIf(each -> each.node() == witness.node());
          all.add(new Registration(witness.node(), witness.incarnation(), index, witness.place()));
        }
      }
      all.sort(Comparator.comparing(Registration::node));
      return new Mark(index, term, position, members, all, history, cited);
    }

    /** This mark, as an origin that this replica writes now. */
    Mark asOrigin(boolean forced, Context context) {
      var origin =
          new Origin(
              index,
              position,
              context.self().node(),
              context.incarnation(),
              context.clockMillis(),
              forced);
      return new Mark(index, term, position, members, registrations, history.then(origin), cited);
    }

    /** Whether an incarnation needs a new registration before it can be trusted. */
    boolean lacks(Witness witness) {
      return !registers(witness) && !trusts(witness);
    }

    boolean registers(Witness witness) {
      Registration registration = registrationOf(witness.node());
      return registration != null && registration.incarnation() == witness.incarnation();
    }

    /** A node's registration, or null. */
    Registration registrationOf(int node) {
      for (int i = 0; i < registrations.size(); i++) {
        if (registrations.get(i).node() == node) {
          return registrations.get(i);
        }
      }
      return null;
    }

    long epochOf(int node) {
      Registration registration = registrationOf(node);
      return registration == null ? Registration.NO_EPOCH : registration.epoch();
    }

    /** Whether a replica has been cleared, and no other has been registered for its node since. */
    boolean trusts(Witness witness) {
      return !witness.isSuspect() && witness.epoch() >= epochOf(witness.node());
    }

    /** Whether a replica that has just started is not where its node's last one was. */
    boolean knowsElsewhere(Witness witness) {
      Registration registration = registrationOf(witness.node());
      return witness.isSuspect() && registration != null && registration.place() != witness.place();
    }

    /** Whether a replica was cleared once, but another has been registered for its node since. */
    boolean fences(Witness witness) {
      return !witness.isSuspect() && !trusts(witness);
    }
  }
}
