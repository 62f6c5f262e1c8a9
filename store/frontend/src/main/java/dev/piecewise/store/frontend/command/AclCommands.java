package dev.piecewise.store.frontend.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.User;
import dev.piecewise.store.contracts.placement.UserList;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses ACL. Passwords are hashed here, and no error quotes one. */
public final class AclCommands {
  /** Whoever has the cluster's secret. No rule applies to it. */
  public static final String OPERATOR = UserList.RESERVED;

  public static final String TOO_MANY_RULES =
      "all users together may have " + (UserList.MOST_BYTES >> 10) + " KiB of rules";

  /** Any line of ACL LIST fits. The directory keeps each request for a while. */
  private static final int MOST_BYTES = 2 * UserList.MOST_BYTES;

  private static final Pattern WORD = Pattern.compile("[^\\x00-\\x20\\x7f]+");
  private static final Pattern KEY_RULE =
      Pattern.compile("(?:%(R|W|RW|WR))?(~.*)", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private AclCommands() {}

  static ParsedRequest parse(Arguments in) {
    String subcommand = in.name();
    boolean takesWords = subcommand.equals("setuser") || subcommand.equals("deluser");
    if (!takesWords && !List.of("whoami", "list", "users").contains(subcommand)) {
      throw SessionCommands.unknownSubcommand(in, "ACL");
    } else if (takesWords != in.hasMore()) {
      throw InvalidCommand.refusing(ErrorReplies.wrongArity("acl|" + subcommand));
    }
    return switch (subcommand) {
      case "whoami" -> new Call.Local(SessionRequest.Ask.USER);
      case "list" -> new ParsedRequest.Report(AclRequest.Show.LIST);
      case "users" -> new ParsedRequest.Report(AclRequest.Show.USERS);
      case "setuser" -> new ParsedRequest.Report(new AclRequest.Change(setUser(in)));
      default -> new ParsedRequest.Report(new AclRequest.Change(deleteUsers(in)));
    };
  }

  public static String hashOf(Bytes password) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(password.unwrap()));
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException("every JDK has SHA-256", impossible);
    }
  }

  private static TopologyChange.OfUsers setUser(Arguments in) {
    String name = userName(in);
    var rules = new ArrayList<String>();
    for (int place = 1; in.hasMore(); place++) {
      rules.addAll(rulesFor(in.shortWord("a rule"), place));
    }
    return new TopologyChange.SetUser(name, bounded(rules));
  }

  private static TopologyChange.OfUsers deleteUsers(Arguments in) {
    List<String> names = in.each(AclCommands::userName);
    if (names.contains(User.DEFAULT.name())) {
      throw InvalidCommand.failing("The 'default' user cannot be removed");
    }
    return new TopologyChange.DeleteUsers(bounded(names));
  }

  private static List<String> bounded(List<String> words) {
    if (words.stream().mapToLong(word -> word.length() + 1).sum() > MOST_BYTES) {
      throw InvalidCommand.failing(TOO_MANY_RULES);
    }
    return words;
  }

  private static String userName(Arguments in) {
    String name = new String(in.shortWord("a user's name").unwrap(), ISO_8859_1);
    if (!WORD.matcher(name).matches()) {
      throw InvalidCommand.failing(
          "Usernames can't be empty, or contain spaces or control characters");
    } else if (name.equals(OPERATOR)) {
      throw InvalidCommand.failing(
          "the user 'operator' goes by the cluster's secret, and cannot be changed");
    }
    return name;
  }

  private static List<String> rulesFor(Bytes word, int place) {
    String rule = new String(word.unwrap(), ISO_8859_1);
    if (rule.startsWith(">") || rule.startsWith("<")) {
      return List.of((rule.startsWith(">") ? "#" : "!") + hashOf(word.slice(1, word.length())));
    }
    Matcher keys = KEY_RULE.matcher(rule);
    if (keys.matches() && WORD.matcher(rule).matches()) {
      boolean isOneWay = keys.group(1) != null && keys.group(1).length() == 1;
      return List.of(
          (isOneWay ? "%" + keys.group(1).toUpperCase(Locale.ROOT) : "") + keys.group(2));
    }
    return switch (rule.toLowerCase(Locale.ROOT)) {
      case "allkeys" -> List.of("resetkeys", "~*");
      case "allcommands" -> List.of("+@all");
      case "nocommands" -> List.of("-@all");
      case "reset" -> UserList.RESET;
      case String it
          when it.matches(
              "on|off|nopass|resetpass|resetkeys|[#!][0-9a-f]{64}|[+-][@a-z][a-z.|-]*") ->
          List.of(it);
      // There are no channels, and no payloads to restore.
      case String it when it.matches("&.*|allchannels|resetchannels|(skip-)?sanitize-payload") ->
          List.of();
      default ->
          throw InvalidCommand.failing(
              "Error in ACL SETUSER modifier number " + place + ": Syntax error");
    };
  }
}
