package dev.piecewise.store.frontend.acl;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.frontend.acl.AclReport.State;
import dev.piecewise.store.frontend.command.AclCommands;
import dev.piecewise.store.frontend.command.AclRequest;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.CommandTable;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.ParsedRequest;
import dev.piecewise.store.frontend.resp.RespReply;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The two ways to a {@link UserAdmin}. Redis's ACL takes all steps at one node. The subcommand
 * {@code acl} takes them singly, so that it can repeat one elsewhere, and gets an {@link
 * AclReport}. In its words, each character stands for one byte.
 *
 * <pre>
 * PIECEWISE ACL CHECK words             this also answers LIST and USERS
 * PIECEWISE ACL APPLY id fence words
 * </pre>
 *
 * <p>The subcommand {@code guard} sends the words {@code GUARD LIST}, {@code GUARD ADD pattern} and
 * {@code GUARD REMOVE pattern}, which Redis's ACL lacks.
 */
public final class AclService {
  public static final String GUARD = "GUARD";

  /** No step begins later. One takes at most a second, and a client is answered within two. */
  private static final Duration PATIENCE = Duration.ofMillis(900);

  private final UserAdmin admin;

  private final SecureRandom ids = new SecureRandom();

  public AclService(UserAdmin admin) {
    this.admin = admin;
  }

  public CompletableFuture<RespReply> answer(AccessControl.OperatorCall call) {
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    return inBackground(
        () ->
            switch (call.request()) {
              case AclRequest.Show what -> show(what, endNanos);
              case AclRequest.Change(var change) -> change(change, call.fence(), endNanos);
            });
  }

  private RespReply show(AclRequest.Show what, long endNanos) {
    AclReport report = insist(() -> admin.show(what), endNanos);
    return report.state() == State.DONE
        ? new RespReply.Array(
            report.lines().stream()
                .map(AclService::bytesOf)
                .<RespReply>map(RespReply.Bulk::new)
                .toList())
        : ErrorReplies.REFUSED;
  }

  private RespReply change(
      TopologyChange.OfUsers change, ConnectionFences.Choice choice, long endNanos) {
    AclReport report;
    boolean isFenceLatest = true;
    do {
      report = insist(() -> admin.check(change), endNanos);
      if (report.state() == State.PENDING) {
        return ErrorReplies.REFUSED;
      } else if (report.state() == State.DONE) {
        long latest = Long.parseLong(report.lines().getFirst());
        Optional<Long> fence = choice.given(latest);
        if (fence.isEmpty()) {
          return ErrorReplies.REFUSED;
        }
        isFenceLatest = fence.get() == latest;
        long id = ids.nextLong();
        var fenced = new TopologyChange.Fenced(fence.get(), change);
        report = insist(() -> admin.apply(id, fenced), endNanos);
      }
    } while (report.state() == State.OVERTAKEN
        && isFenceLatest
        && System.nanoTime() - endNanos < 0);
    return switch (report.state()) {
      case DONE ->
          change instanceof TopologyChange.SetUser
              ? RespReply.OK
              : new RespReply.Count(Long.parseLong(report.lines().getFirst()));
      case MISTAKEN -> RespReply.error(report.lines().getFirst());
      case OVERTAKEN -> ErrorReplies.REFUSED;
      case PENDING, FORGOTTEN -> ErrorReplies.IN_DOUBT;
      case UNWITNESSED ->
          new RespReply.Problem(
              "INDOUBT the change is in force, but recover may lose it until the witness is back");
    };
  }

  private static AclReport insist(Supplier<AclReport> step, long endNanos) {
    AclReport report;
    do {
      report = step.get();
    } while (report.state() == State.PENDING && System.nanoTime() - endNanos < 0);
    return report;
  }

  /**
   * Takes what follows {@code PIECEWISE ACL}.
   *
   * @throws IllegalArgumentException if that names no step
   */
  public CompletableFuture<AclReport> takeStep(List<String> words) {
    boolean applies = words.size() > 3 && words.getFirst().equalsIgnoreCase("APPLY");
    if (!applies && !(words.size() > 1 && words.getFirst().equalsIgnoreCase("CHECK"))) {
      throw new IllegalArgumentException("ACL takes CHECK, or APPLY with an id and a fence");
    }
    long id = applies ? Long.parseLong(words.get(1)) : 0;
    long fence = applies ? Long.parseLong(words.get(2)) : 0;
    List<String> rest = words.subList(applies ? 3 : 1, words.size());
    Function<TopologyChange.OfUsers, AclReport> step =
        change ->
            applies
                ? admin.apply(id, new TopologyChange.Fenced(fence, change))
                : admin.check(change);
    if (rest.equals(List.of(GUARD, "LIST"))) {
      return inBackground(admin::showGuards);
    } else if (rest.size() == 3
        && rest.getFirst().equals(GUARD)
        && rest.get(1).matches("ADD|REMOVE")) {
      var change =
          new TopologyChange.SetGuard(
              new String(bytesOf(rest.getLast()).unwrap(), ISO_8859_1), rest.get(1).equals("ADD"));
      return inBackground(() -> step.apply(change));
    }
    List<Bytes> command =
        Stream.concat(Stream.of("ACL"), rest.stream()).map(AclService::bytesOf).toList();
    return inBackground(
        () ->
            switch (new CommandTable(false).parse(command)) {
              case ParsedRequest.Report(AclRequest.Show what) -> admin.show(what);
              case ParsedRequest.Report(AclRequest.Change(var change)) -> step.apply(change);
              case Call.Failing failing -> AclReport.of(State.MISTAKEN, failing.problem().text());
              case Call.Refused refused -> AclReport.of(State.MISTAKEN, refused.problem().text());
              // Only WHOAMI is left.
              default -> AclReport.of(State.DONE, AclCommands.OPERATOR);
            });
  }

  private static Bytes bytesOf(String text) {
    return Bytes.wrap(text.getBytes(ISO_8859_1));
  }

  private static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Thread.ofVirtual()::start);
  }
}
