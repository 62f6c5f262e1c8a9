package dev.piecewise.store.frontend.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import java.util.List;

/** The arguments of every command, as words between spaces, and the patterns of SCAN. */
public final class CommandsTarget implements Target {
  private final CommandTable table = new CommandTable(true);

  @Override
  public void run(byte[] input) {
    List<Bytes> words =
        Target.texts(new String(input, ISO_8859_1).split(" ", -1)).stream()
            .map(Bytes::wrap)
            .toList();
    Require.that(table.parse(words) != null, "every request gets an answer");
    var _ = new Glob(words.getLast()).matches(words.getFirst());
    Require.that(Glob.EVERYTHING.matches(words.getLast()), "a star matches anything");
  }

  @Override
  public List<byte[]> seeds() {
    return Target.texts(
        """
        SET k v NX GET
        SET k v XX EX 10
        MSETNX a 1 b 2
        MGET a {t}b
        DECRBY k -9223372036854775808
        APPEND k v
        WATCH a b
        TXN t1 UNTIL 2000 ADDMIN a -30 0 ADD b 30 SET c v DEL d
        TXN t2 IFEQ a 1 IFABSENT b SET a 2
        TXN t3 ADD {a} 1 XADD {a}s {a} v XADD {b}s {b} v
        XREVRANGE s (1700-4 - COUNT 2
        XTRIM s MINID ~ 1700
        TXN.STATUS t1
        SCAN 0 COUNT 10 TYPE string MATCH [^a-c]?\\**
        FLUSHALL ASYNC
        HELLO 3 AUTH default x SETNAME n
        CLIENT SETINFO LIB-NAME x
        COMMAND INFO get
        COMMAND GETKEYS mset a 1
        CONFIG GET save
        INFO server
        SELECT 0
        PIECEWISE NODE
        """
            .split("\n", 0));
  }
}
