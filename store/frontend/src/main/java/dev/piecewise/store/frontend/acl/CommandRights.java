package dev.piecewise.store.frontend.acl;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What each command needs. One that is not listed here is only for users without restrictions. */
final class CommandRights {
  /** Beyond the right to the command, and to each key that it names. */
  enum Need {
    /** It concerns only the client's own connection, so every user begins with the right to it. */
    OWN_SESSION,
    NAMED_KEYS,
    /** It shows something of any key, or of other clients. */
    READ_ALL,
    /** It changes any key, or the node. */
    WRITE_ALL,
    OPERATOR
  }

  private record Entry(Need need, List<String> categories) {}

  /** Redis has these for commands that Piecewise lacks. */
  private static final List<String> EMPTY_CATEGORIES =
      words(
          "@set @sortedset @list @hash @bitmap @hyperloglog @geo @pubsub @blocking"
              + " @scripting");

  private static final Map<String, Entry> BY_NAME = new HashMap<>();

  static {
    add(Need.NAMED_KEYS, "@read @string @fast", "get mget strlen");
    add(Need.NAMED_KEYS, "@read @string @slow", "getrange substr txn.status");
    add(Need.NAMED_KEYS, "@read @keyspace @fast", "exists type");
    add(Need.NAMED_KEYS, "@read @keyspace @slow", "scan");
    add(Need.NAMED_KEYS, "@read @keyspace @slow @dangerous", "keys");
    add(Need.NAMED_KEYS, "@write @string @fast", "setnx getset getdel append");
    add(Need.NAMED_KEYS, "@write @string @fast", "incr incrby incrbyfloat decr decrby");
    add(Need.NAMED_KEYS, "@write @string @slow", "set setrange mset msetnx txn");
    add(Need.NAMED_KEYS, "@write @keyspace @fast", "unlink renamenx");
    add(Need.NAMED_KEYS, "@write @keyspace @slow", "del rename");
    add(Need.NAMED_KEYS, "@write @string @fast", "getex delifeq");
    add(Need.NAMED_KEYS, "@write @string @slow", "setex psetex");
    add(Need.NAMED_KEYS, "@write @keyspace @fast", "expire pexpire expireat pexpireat persist");
    add(Need.NAMED_KEYS, "@read @keyspace @fast", "ttl pttl expiretime pexpiretime");
    add(Need.NAMED_KEYS, "@read @stream @fast", "xlen");
    add(Need.NAMED_KEYS, "@read @stream @slow", "xrange xrevrange");
    add(Need.NAMED_KEYS, "@write @stream @fast", "xadd");
    add(Need.NAMED_KEYS, "@write @stream @slow @dangerous", "xtrim");
    add(Need.NAMED_KEYS, "@slow @dangerous", "info");
    add(Need.NAMED_KEYS, "@admin @slow @dangerous", "config|get");
    add(Need.OWN_SESSION, "@transaction @fast", "multi discard watch unwatch");
    add(Need.OWN_SESSION, "@transaction @slow", "exec");
    add(Need.OWN_SESSION, "@connection @fast", "ping echo time select hello auth quit nodes");
    add(Need.OWN_SESSION, "@connection @slow", "command acl|whoami client|id client|info");
    add(Need.OWN_SESSION, "@connection @slow", "client|getname client|setname client|setinfo");
    add(Need.READ_ALL, "@read @keyspace @fast", "dbsize");
    add(Need.READ_ALL, "@admin @slow @dangerous", "slowlog|get slowlog|len client|list piecewise");
    add(Need.WRITE_ALL, "@admin @slow @dangerous", "slowlog|reset config|set function|flush");
    add(Need.WRITE_ALL, "@write @keyspace @slow @dangerous", "flushall flushdb");
    add(Need.OPERATOR, "@admin @slow @dangerous", "acl|setuser acl|deluser acl|list acl|users");
  }

  private CommandRights() {}

  private static void add(Need need, String categories, String names) {
    words(names).forEach(name -> BY_NAME.put(name, new Entry(need, words(categories))));
  }

  private static List<String> words(String text) {
    return List.of(text.split(" ", -1));
  }

  /** Such as {@code get}, or {@code client|list}. Takes the words of a known command. */
  static String nameOf(List<Bytes> words) {
    String name = lowerCase(words.getFirst());
    return BY_NAME.containsKey(name) || words.size() == 1
        ? name
        : name + "|" + lowerCase(words.get(1));
  }

  private static String lowerCase(Bytes word) {
    return new String(word.unwrap(), 0, Math.min(word.length(), 32), ISO_8859_1)
        .toLowerCase(Locale.ROOT);
  }

  /** The commands that an op of a TXN stands for. */
  static List<String> commandsOf(Op op) {
    return switch (op) {
      case Op.Set _ -> List.of("set");
      case Op.Delete _ -> List.of("del");
      case Op.Add _ -> List.of("incrby");
      case Op.AddEntry _ -> List.of("xadd");
      case Op.IfNumber _ -> List.of();
      case Op.ExpireAt _ -> List.of("pexpireat");
      case Op.Persist _ -> List.of("persist");
      case Op.ReturnAt hold ->
          hold.expiry().entry().isPresent()
              ? List.of("pexpireat", "incrby", "xadd")
              : List.of("pexpireat", "incrby");
      case Op.Get _, Op.IfEquals _ -> List.of("get");
      case Op.IfAbsent _, Op.IfPresent _ -> List.of("exists");
      default -> throw new IllegalArgumentException("a TXN has no such op: " + op.getClass());
    };
  }

  static Optional<Need> needOf(String name) {
    return Optional.ofNullable(BY_NAME.get(name)).map(Entry::need);
  }

  static Set<String> all() {
    return Set.copyOf(BY_NAME.keySet());
  }

  /** The commands that a rule names after its sign. Empty if it names nothing known. */
  static Optional<List<String>> selectedBy(String selector) {
    List<String> names =
        BY_NAME.keySet().stream()
            .filter(
                name ->
                    selector.equals("@all")
                        || (name + "|").startsWith(selector + "|")
                        || BY_NAME.get(name).categories().contains(selector))
            .toList();
    return Optional.of(names).filter(_ -> !names.isEmpty() || EMPTY_CATEGORIES.contains(selector));
  }
}
