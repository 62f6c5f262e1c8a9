package dev.piecewise.store.identity.quorum;

import dev.piecewise.machine.Context;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Call;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Refusal;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Reply;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Request;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A node's way to its witnesses. It follows changes of their set, and passes on only the answers
 * that members give under the present one.
 */
public final class QuorumClient {
  private static final String FOREIGN = "belongs to another cluster";

  private final String founding;
  private final List<String> described;

  /** The addresses of the witnesses that the described ones are copies of. */
  private List<String> shunned;

  private WitnessSet set;

  /** Where each member of the set has answered. */
  private final TreeMap<Long, String> found = new TreeMap<>();

  /** What is wrong at each address at which the last call came to nothing. */
  private final TreeMap<String, String> faults = new TreeMap<>();

  /**
   * @param described addresses to try besides those of the set
   * @param isMoved whether they replace those of the stored set, if they have none in common
   */
  public QuorumClient(String founding, WitnessSet stored, List<String> described, boolean isMoved) {
    this.founding = founding;
    this.described = List.copyOf(described);
    set = stored;
    shunned =
        isMoved && !described.isEmpty() && Collections.disjoint(described, set.addresses())
            ? set.addresses()
            : List.of();
  }

  public WitnessSet set() {
    return set;
  }

  /** An operator has named this set, so its witnesses are not those of another copy. */
  public void stopShunning(WitnessSet named) {
    shunned = shunned.stream().filter(it -> !named.addresses().contains(it)).toList();
  }

  /** Returns whether the set has changed. What was counted under the former one is then void. */
  public boolean adopt(WitnessSet other) {
    if (!other.isNewerThan(set)) {
      return false;
    }
    use(other);
    return true;
  }

  /**
   * The same for the set in an answer. A member that has a rival set will never take this one, so
   * this one can have no quorum that the rival lacks.
   */
  public boolean follow(WitnessLink.Received received) {
    Answer answer = received.answer();
    if (answer.set().rivals(set) && set.has(answer.name())) {
      use(answer.set());
      return true;
    }
    return adopt(answer.set());
  }

  private void use(WitnessSet other) {
    set = other;
    found.keySet().removeIf(name -> !set.has(name));
    faults.clear();
  }

  /** Whether a member has carried out the request under the present set. */
  public boolean counts(WitnessLink.Received received) {
    Answer answer = received.answer();
    if (answer.reply() == Refusal.OTHER_SET && answer.set().equals(set)) {
      return false;
    } else if (answer.reply() instanceof Refusal || !answer.set().equals(set)) {
      faults.put(received.address(), explain(answer.reply()));
      return false;
    }
    faults.remove(received.address());
    found.put(answer.name(), received.address());
    return true;
  }

  private static String explain(Reply reply) {
    return switch (reply) {
      case Refusal.EMPTY -> "is empty";
      case Refusal.OTHER_FOUNDING -> FOREIGN;
      default -> "is not among the present witnesses";
    };
  }

  public void onFailed(String address) {
    faults.put(address, "does not answer");
  }

  public boolean isQuorum(int members) {
    return !set.members().isEmpty() && members >= set.majority();
  }

  /** Whether no member but these can be expected to answer soon. */
  public boolean isEveryoneOf(Collection<Long> names) {
    return set.members().stream()
        .allMatch(it -> names.contains(it.name()) || faults.containsKey(addressOf(it)));
  }

  private String addressOf(WitnessSet.Member member) {
    return found.getOrDefault(member.name(), member.address());
  }

  /** Those that it calls: the members', and the described ones until all members are found. */
  public List<String> addresses() {
    var addresses = new TreeSet<String>();
    set.members().forEach(member -> addresses.add(addressOf(member)));
    if (found.isEmpty() || found.size() < set.members().size() || hasFaultyMember()) {
      addresses.addAll(described);
    }
    shunned.forEach(addresses::remove);
    return List.copyOf(addresses);
  }

  private boolean hasFaultyMember() {
    return found.values().stream().anyMatch(faults::containsKey);
  }

  /** Says what is wrong at each address, as far as is known. */
  public String describeFaults() {
    return Stream.concat(addresses().stream(), described.stream().filter(faults::containsKey))
        .distinct()
        .filter(address -> faults.containsKey(address) || !found.containsValue(address))
        .map(address -> address + " " + faults.getOrDefault(address, "does not answer"))
        .collect(Collectors.joining("; "));
  }

  /**
   * Whether most of those that it calls have another founding, or most of the described ones. The
   * stored ones may then be the witnesses of a cluster that has been founded again.
   */
  public boolean isForeign() {
    return areMostForeign(described) || areMostForeign(addresses());
  }

  private boolean areMostForeign(List<String> called) {
    return 2 * called.stream().map(faults::get).filter(FOREIGN::equals).count() > called.size();
  }

  /** Whether it knows what is at each described address that the set lacks. */
  public boolean hasTriedStrangers() {
    return described.stream()
        .filter(address -> !set.addresses().contains(address))
        .allMatch(address -> faults.containsKey(address) || found.containsValue(address));
  }

  /** Where a member has answered. */
  public String addressOf(long name) {
    return found.get(name);
  }

  public void callAll(Request request, Context context) {
    var call = new Call(context.incarnation(), founding, set, request);
    addresses().forEach(address -> WitnessLink.send(address, call, context));
  }
}
