package dev.piecewise.store.frontend;

import dev.piecewise.machine.Trial;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.coordinator.ClientShare;
import dev.piecewise.store.frontend.acl.ScreenedRequest;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.ParsedRequest;
import dev.piecewise.store.frontend.command.RequestLimits;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import dev.piecewise.store.frontend.resp.RequestReader;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/**
 * One client's requests from when they are parsed until they are answered, in one queue, and what
 * they weigh. All are calls for the connection, except that the last may be for the socket itself.
 */
final class RequestBacklog {
  /** Parsing pauses at any of these limits, so one read may overshoot it. */
  private static final int MAX_REQUESTS = 2_048;

  private static final int MAX_REFUSALS = 16_384;

  private static final long MAX_BYTES = 8 << 20;

  /** More than MULTI and WATCH ever keep. */
  private static final long MAX_KEPT_BYTES = 2L * RequestLimits.TRANSACTION_BYTES;

  /**
   * Between two rests, a socket refuses about so many for each place in its share. A backlog may be
   * of any size, and what is left unread costs nothing.
   */
  private static final int REFUSALS_PER_PLACE = 6;

  private static final int WIDE_KEYS = 32;

  /** All that is kept of a request. It ends with the request's reply. */
  static final class Entry {
    final ScreenedRequest screened;
    final ParsedRequest request;
    final long arrivedMillis;
    private final long bytes;

    /** The replies to the requests that came straight after it, and were refused. */
    private List<Refusal> refusalsAfter = List.of();

    private Entry(ScreenedRequest screened, ParsedRequest request, long bytes, long arrivedMillis) {
      this.screened = screened;
      this.arrivedMillis = arrivedMillis;
      this.request = request;
      this.bytes = bytes;
    }
  }

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  /** The newest calls, which the connection has yet to be given. */
  private final List<Call> untaken = new ArrayList<>();

  private long bytes;

  /** What had arrived by then was sent behind a request that the socket has refused. */
  private long refusedAtMillis = Long.MIN_VALUE;

  private long arrivedMillis;
  private long untakenSinceMillis;
  private int wideRequests;

  /** Of requests that are answered, but that the connection keeps for an EXEC. */
  private long keptBytes;

  /** A key that is watched again is kept only once. */
  private final Set<Bytes> watched = new HashSet<>();

  /** The refusals that wait for earlier replies. */
  private int refusals;

  private int refusedSinceRest;

  /**
   * Whether the last request is queued for an EXEC, which would run without it if it were refused.
   */
  private boolean insideMulti;

  /** Whether the next EXEC depends on a WATCH. */
  private boolean watching;

  private ClientShare share = ClientShare.UNLIMITED;

  void limitTo(ClientShare latest) {
    share = latest;
  }

  /**
   * Whether a TXN or a read is to be refused now. Clients that resend can offer many times what a
   * cluster commits. If all of that were kept until earlier replies had left, the collector's
   * pauses alone would keep the overload going.
   */
  boolean isShedding() {
    return share.isShed() && size() >= share.unanswered() && !insideMulti;
  }

  void refuse(Refusal refusal) {
    refusals++;
    refusedSinceRest++;
    Entry last = entries.getLast();
    if (last.refusalsAfter.isEmpty()) {
      last.refusalsAfter = new ArrayList<>();
    }
    last.refusalsAfter.add(refusal);
  }

  boolean isShed() {
    return share.isShed() && !insideMulti;
  }

  int room() {
    return share.unanswered() - size();
  }

  void noteRefusedAtOnce() {
    refusedSinceRest++;
  }

  void noteRefusalsSent(long latestArrivalMillis) {
    refusedAtMillis = latestArrivalMillis;
  }

  boolean hasRefusedEnough() {
    return refusedSinceRest / Trial.REFUSALS.get() >= share.unanswered();
  }

  /** Whether anything was refused since the last call. */
  boolean takeNeedToRest() {
    boolean hasRefused = refusedSinceRest > 0;
    refusedSinceRest = 0;
    return hasRefused;
  }

  /** Dates the requests that are added from now on. */
  void nextArrivedAt(long millis) {
    arrivedMillis = millis;
  }

  void add(ScreenedRequest screened, long weight) {
    Require.that(!endsInBarrier(), "nothing is parsed behind a barrier");
    ParsedRequest request =
        switch (screened.request()) {
          case ParsedRequest.Report report when insideMulti -> report.insideMulti();
          case ParsedRequest.Admin _ when insideMulti ->
              new Call.Refused(ErrorReplies.NOT_IN_MULTI);
          default -> screened.request();
        };
    entries.add(new Entry(screened, request, weight, arrivedMillis));
    if (request instanceof Call call) {
      untakenSinceMillis = untaken.isEmpty() ? arrivedMillis : untakenSinceMillis;
      untaken.add(call);
    }
    bytes += weight;
    wideRequests += isWide(request) ? 1 : 0;
    if (insideMulti) {
      watching &= request != Call.Control.EXEC && request != Call.Control.DISCARD;
    } else {
      watching |= request instanceof Call.Watch || request instanceof Call.RefusedWatch;
      watching &= request != Call.Control.UNWATCH;
    }
    if (request instanceof Call.Control control && control != Call.Control.UNWATCH) {
      insideMulti = control == Call.Control.MULTI;
    }
  }

  /**
   * Whether the last request has to be answered before the next is parsed, since it may change the
   * users or the login by which that one is judged.
   */
  boolean endsInBarrier() {
    Entry last = entries.peekLast();
    return last != null && (!(last.request instanceof Call) || last.screened.mayLogIn());
  }

  /** The calls to pass on now. The argument tells when they are due, from when they arrived. */
  Optional<SocketProtocol.Calls> takeCalls(LongUnaryOperator dueMillis) {
    if (untaken.isEmpty()) {
      return Optional.empty();
    }
    long due = dueMillis.applyAsLong(untakenSinceMillis);
    if (refusals > 0 || untakenSinceMillis <= refusedAtMillis) {
      // The connection does this behind its own failures, but knows nothing of these.
      due = Math.min(due, untakenSinceMillis + ConnectionSettings.STANDARD.backlogMillis());
    }
    var calls = new SocketProtocol.Calls(List.copyOf(untaken), untakenSinceMillis, due);
    untaken.clear();
    return Optional.of(calls);
  }

  /** Notes the reply to the oldest request, and returns the refusals that must follow it. */
  List<Refusal> answered(RespReply respReply) {
    Entry entry = entries.removeFirst();
    bytes -= entry.bytes;
    wideRequests -= isWide(entry.request) ? 1 : 0;
    refusals -= entry.refusalsAfter.size();
    if (respReply.equals(RespReply.QUEUED)) {
      keptBytes = Math.min(MAX_KEPT_BYTES, keptBytes + entry.bytes);
    } else if (entry.request instanceof Call.Watch(List<Bytes> keys) && !isRefusal(respReply)) {
      for (Bytes key : keys) {
        if (watched.size() < RequestLimits.TRANSACTION_KEYS && watched.add(key)) {
          keptBytes += RequestReader.weight(List.of(key));
        }
      }
    } else if (entry.request instanceof Call.Control control && releases(control, respReply)) {
      keptBytes = 0;
      watched.clear();
    }
    Require.that(
        !isEmpty() || (bytes == 0 && wideRequests == 0 && refusals == 0 && untaken.isEmpty()),
        "nothing of a request outlives its reply");
    Require.that(
        !isEmpty() || insideMulti || !respReply.equals(RespReply.QUEUED),
        "the socket and its connection agree on where MULTI ends");
    return entry.refusalsAfter;
  }

  private static boolean releases(Call.Control control, RespReply respReply) {
    return control != Call.Control.MULTI && !isRefusal(respReply);
  }

  /** After such a reply the connection keeps just what it kept before. */
  private static boolean isRefusal(RespReply respReply) {
    return respReply instanceof RespReply.Problem(String text) && text.startsWith("ERR");
  }

  private static boolean isWide(ParsedRequest request) {
    return request instanceof Call.Data data && data.ops().size() >= WIDE_KEYS;
  }

  boolean isInsideTransaction() {
    return insideMulti || watching;
  }

  boolean isInsideMulti() {
    return insideMulti;
  }

  /** The request that the next reply is for, or null. */
  Entry oldest() {
    return entries.peekFirst();
  }

  boolean hasWideRequest() {
    return wideRequests > 0;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean isFull() {
    return size() >= MAX_REQUESTS
        || (!share.isShed() && size() >= share.unanswered())
        || refusals >= MAX_REFUSALS
        || hasRefusedEnough()
        || bytes >= MAX_BYTES;
  }

  int size() {
    return entries.size();
  }

  long heldBytes() {
    return bytes + keptBytes;
  }
}
