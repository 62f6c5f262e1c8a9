package dev.piecewise.store.frontend;

import dev.piecewise.machine.Trial;
import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.Endpoints;
import dev.piecewise.runtime.net.Transport;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.coordinator.ClientShare;
import dev.piecewise.store.frontend.ClientLibrary.PipelineCut;
import dev.piecewise.store.frontend.ClientLibrary.TimedPipeline;
import dev.piecewise.store.frontend.acl.ClientAccess;
import dev.piecewise.store.frontend.acl.ScreenedRequest;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.CommandTable;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.ParsedRequest;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import dev.piecewise.store.frontend.resp.ReplyWriter;
import dev.piecewise.store.frontend.resp.RequestReader;
import dev.piecewise.store.frontend.resp.RespReply;
import dev.piecewise.store.frontend.resp.RespRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's socket: bytes in, calls to its connection, replies back, bytes out. It stops reading
 * while too much is unanswered, and holds up the connection while too much is unread. A client that
 * reads nothing may be waiting for its own write to end, so that one is read all the same, and so
 * is one whose {@link ClientLibrary} has a timer. Everything here runs on the channel's event loop.
 */
final class ClientSocket extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(ClientSocket.class);

  /** Memory is reported in steps of this size, so ordinary traffic takes no shared lock. */
  static final long MEMORY_STEP_BYTES = 16 << 10;

  /** So much is parsed for a client that holds next to nothing, whatever the others hold. */
  private static final int SMALL_INPUT_BYTES = 1 << 10;

  /** So much is kept of a write that must go on, whatever the others hold. */
  private static final int OVERDUE_INPUT_BYTES = 1 << 20;

  private static final long PROBLEM_BYTES = 256;
  private static final long CONGESTION_POLL_NANOS = 2_000_000;

  /** A refused request soon comes back, so this bounds how often a backlog goes round. */
  private static final long REST_AFTER_REFUSING_NANOS = 10_000_000;

  /** After so much of what was kept, the other clients of this thread get a turn. */
  private static final int PARSED_IN_A_TURN_BYTES = 256 << 10;

  /** How long a client may neither read nor be read before it is closed. */
  private static final int DEADLOCK_SECONDS = 30;

  /** How long the input is still read, and thrown away, after the last reply. */
  private static final int LINGER_SECONDS = 5;

  private static final int MOST_WAITS_FOR_QUIET = 15;

  private static final RespReply WRONG_CHALLENGE =
      new RespReply.Problem("WRONGPASS the challenge is for another secret or another connection");

  /** What all of a node's sockets share. */
  record Shared(
      CommandTable commands,
      ClientRegistry clients,
      BooleanSupplier congested,
      BooleanSupplier mayServe,
      BooleanSupplier holdsLease,
      NodeAuthenticator prover,
      Function<List<Bytes>, CompletableFuture<Bytes>> admin) {}

  /** What the connection sent, as an event in the pipeline. */
  record Delivery(List<SocketProtocol.Output> outputs) {}

  /** As an event in the pipeline: begin an {@link OrderlyClose}. */
  record Drain(CompletableFuture<OrderlyClose.Outcome> outcome) {}

  /** As an event in the pipeline: the client's memory is needed. */
  record Evicted() {}

  /** The weight of the replies that wait in the connection, as an event in the pipeline. */
  record HeldReplies(long bytes) {}

  private final Channel channel;
  private final ClientSession clientSession;
  private final Shared shared;
  private final Consumer<SocketProtocol.Input> connection;
  private RequestReader reader = new RequestReader();
  private final ReplyWriter writer;
  private final RequestBacklog requestBacklog = new RequestBacklog();
  private final UnparsedInput unparsedInput = new UnparsedInput();

  private final ClientLibrary library = new ClientLibrary();
  private final Supplier<ClientShare> share;

  private boolean inputEnded;
  private boolean saidGoodbye;
  private boolean lingering;
  private boolean wroteAfterGoodbye;
  private boolean answeringItself;
  private boolean owesRoom;
  private boolean resting;
  private boolean refuseOlder;

  /** Null unless the node is stopping. */
  private OrderlyClose closing;

  private boolean refusesWork;
  private boolean isEvicted;
  private final CompletableFuture<Void> evictionEnded = new CompletableFuture<>();

  /** Null unless the client was evicted inside MULTI or WATCH. It takes all further requests. */
  private EvictedTransaction evictedTransaction;

  /** Null unless the node has ended the input where a pipeline may have been under way. */
  private PipelineCut cut;

  /** Null unless the client's library times whole pipelines, and one is under way. */
  private TimedPipeline pipeline;

  private boolean pollsPipeline;

  private long heldReplyBytes;
  private long unsentBytes;
  private long reportedBytes;
  private long reportedOwedBytes;

  /** Null while no replies are waiting for the client. */
  private Future<?> stallCheck;

  private boolean tookReplies;

  /** For how long replies have waited, and the client has taken none. */
  private int stalledSeconds;

  ClientSocket(
      Channel channel,
      ClientSession clientSession,
      Shared shared,
      Supplier<ClientShare> share,
      Consumer<SocketProtocol.Input> connection) {
    this.share = share;
    this.channel = channel;
    this.clientSession = clientSession;
    this.shared = shared;
    this.connection = connection;
    this.writer = new ReplyWriter(clientSession);
  }

  /** Completes when an evicted client needs its connection no more, though its socket stays. */
  CompletableFuture<Void> evictionEnded() {
    return evictionEnded;
  }

  /** Once a client has shut down its side, Netty reads all that is left, even if told not to. */
  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
    noteTraffic();
    noteProgress();
    wroteAfterGoodbye = saidGoodbye;
    if (library.hasTimer()) {
      library.noteRead(loopMillis());
    }
    if (pipeline != null) {
      pipeline.noteRead(InputAge.ofLatestRead(channel), in);
    }
    if (mustWaitToParse(in.readableBytes())) {
      restFor(CONGESTION_POLL_NANOS);
    }
    if (unparsedInput.isEmpty() && mayParse()) {
      parse(in, InputAge.ofLatestRead(channel));
    }
    if (in.isReadable() && !saidGoodbye) {
      unparsedInput.add(in, InputAge.ofLatestRead(channel));
      evictIfItsWriteCannotEnd();
    }
    reportMemory();
    channel.config().setAutoRead(wantsInput());
  }

  /** An evicted client's input is thrown away, which ends its write before its timer does. */
  private void evictIfItsWriteCannotEnd() {
    if (!shared.clients().hasRoomToSpare()
        && unparsedInput.heldBytes() > OVERDUE_INPUT_BYTES
        && library.isWriteOverdue(loopMillis())) {
      shared.clients().evict(channel);
    }
  }

  private boolean mayParse() {
    return takesRequests() && !resting && !requestBacklog.isFull() && !awaitsWideRequest();
  }

  /** Unlike the limits, this holds in the middle of a read too. */
  private boolean takesRequests() {
    return !saidGoodbye
        && (evictedTransaction == null
            ? !requestBacklog.endsInBarrier()
            : requestBacklog.isEmpty());
  }

  /**
   * Only a reply shows whether a client is still there. To take in the whole pipelines of a crowd
   * that has gone would keep the threads busy long afterwards.
   */
  private boolean awaitsWideRequest() {
    return requestBacklog.hasWideRequest() && shared.clients().isCrowded();
  }

  private boolean mustWaitToParse(long inputBytes) {
    return lacksMemoryFor(inputBytes) || !(refusesWork || shared.mayServe().getAsBoolean());
  }

  private boolean lacksMemoryFor(long inputBytes) {
    return !isEvicted
        && shared.clients().isOverdrawn()
        && (reportedBytes > 0 || inputBytes > SMALL_INPUT_BYTES);
  }

  private boolean wantsInput() {
    if (isEvicted || tellsOfACut()) {
      return (saidGoodbye || readsRestOfTransaction()) && !inputEnded;
    }
    boolean readsAhead =
        (stalledSeconds > 0 && hasRoomToReadAhead())
            || (library.hasTimer()
                && (shared.clients().hasRoomToSpare() || library.isWriteOverdue(loopMillis())));
    return !inputEnded && (lingering || readsAhead || (unparsedInput.isEmpty() && mayParse()));
  }

  private boolean readsRestOfTransaction() {
    return evictedTransaction != null
        && unparsedInput.isEmpty()
        && !evictedTransaction.hasReplies()
        && !lacksRoomForRefusals();
  }

  /** They can be larger than the requests, and no eviction frees them. */
  private boolean lacksRoomForRefusals() {
    return evictedTransaction != null
        && evictedTransaction.isLong()
        && unsentBytes > 0
        && shared.clients().owesNearlyTooMuch();
  }

  private boolean hasRoomToReadAhead() {
    return unparsedInput.heldBytes() < shared.clients().readAheadBytes();
  }

  private void watchForStall() {
    if (stallCheck == null && unsentBytes > 0 && channel.isActive()) {
      tookReplies = false;
      stallCheck = channel.eventLoop().schedule(this::noteStall, 1, TimeUnit.SECONDS);
    }
  }

  /** A timer would keep all the client's requests in memory. */
  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (stallCheck != null) {
      stallCheck.cancel(false);
    }
  }

  private void noteStall() {
    stallCheck = null;
    stalledSeconds = tookReplies ? 0 : stalledSeconds + 1;
    if (stalledSeconds >= DEADLOCK_SECONDS
        && (isEvicted ? !saidGoodbye && lacksRoomForRefusals() : !hasRoomToReadAhead())) {
      LOG.warn("Closing client {}, which keeps sending and does not read", channel.remoteAddress());
      if (isEvicted) {
        var _ = channel.close();
      } else {
        shared.clients().evict(channel);
      }
    } else {
      proceed();
    }
    watchForStall();
  }

  private void parseWhatWasKept() {
    for (int bytes = 0; !unparsedInput.isEmpty() && mayParse() && channel.isActive(); ) {
      if (bytes >= PARSED_IN_A_TURN_BYTES) {
        restFor(0);
        return;
      }
      if (mustWaitToParse(unparsedInput.heldBytes())) {
        restFor(CONGESTION_POLL_NANOS);
        return;
      }
      UnparsedInput.Chunk chunk = unparsedInput.take();
      int from = chunk.bytes().readerIndex();
      parse(chunk.bytes(), chunk.since());
      bytes += chunk.bytes().readerIndex() - from;
      unparsedInput.putBack(chunk);
      reportMemory();
    }
    if (requestBacklog.hasRefusedEnough() && requestBacklog.takeNeedToRest()) {
      restFor(Trial.REST.get() * 1_000_000L);
    }
  }

  private void parse(ByteBuf in, long since) {
    // A client that does not read is held back by its connection, and not given more to read.
    requestBacklog.limitTo(
        channel.isWritable() && !library.needsAllRepliesSoon()
            ? share.get()
            : ClientShare.UNLIMITED);
    requestBacklog.nextArrivedAt(since);
    if (Trial.NEWEST.on() && requestBacklog.isShed() && evictedTransaction == null && requestBacklog.room() > 0 && library.hasTimer() == false) {
      refuseOlder = true;
    }
    for (RespRequest respRequest; takesRequests() && (respRequest = nextToParse(in)) != null; ) {
      if (evictedTransaction != null) {
        evictedTransaction.add(respRequest);
        saidGoodbye = evictedTransaction.hasEnded();
        continue;
      }
      switch (respRequest) {
        case RespRequest.Words(List<Bytes> words) -> {
          ScreenedRequest screened = screen(words, shared.commands().parse(words));
          if (closing != null && endsInputBefore(screened.request())) {
            saidGoodbye = true;
            cut = closing.hasNoTimeFor(0) ? PipelineCut.STOP : null;
          } else if (requestBacklog.isShedding()
              && screened.request() instanceof Call call
              && call.mayOverlap()) {
            requestBacklog.refuse(Refusal.of(call));
            noteRefusals(words, Refusal.of(call), 1);
          } else {
            add(words, screened, RequestReader.weight(words));
          }
        }
        case RespRequest.Oversized(Bytes name, String reason) ->
            addUnreadable(List.of(name), CommandTable.refuse(name, RespReply.error(reason)));
        case RespRequest.Malformed malformed ->
            addUnreadable(List.of(), new ParsedRequest.Goodbye(malformed.reply()));
      }
    }
  }

  /** Parsing would be most of a refusal's cost, and a backlog comes round ten times a second. */
  private RespRequest nextToParse(ByteBuf in) {
    if (refuseOlder && reader.isBetweenRequests()) {
      refuseOlder = false;
      var kinds = new java.util.ArrayList<Refusal>();
      reader.skipAllOf(Refusal.USUAL_COMMANDS, in.duplicate(), kind -> kinds.add(Refusal.USUAL.get(kind)));
      int excess = kinds.size() - requestBacklog.room();
      if (excess > 0) {
        ByteBuf older = in.readSlice((int) ((long) in.readableBytes() * excess / kinds.size()));
        kinds.clear();
        reader.skipAllOf(Refusal.USUAL_COMMANDS, older, kind -> kinds.add(Refusal.USUAL.get(kind)));
        in.readerIndex(in.readerIndex() - older.readableBytes());
        Trial.Count.door.add(kinds.size());
        if (requestBacklog.isEmpty()) {
          kinds.forEach(_ -> requestBacklog.noteRefusedAtOnce());
          var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(Refusal.linesOf(kinds)));
        } else {
          kinds.forEach(requestBacklog::refuse);
        }
      }
    }
    if (evictedTransaction == null && requestBacklog.isShedding()) {
      int[] counts = new int[Refusal.USUAL.size()];
      reader.skipAllOf(
          Refusal.USUAL_COMMANDS,
          in,
          kind -> {
            counts[kind]++;
            requestBacklog.refuse(Refusal.USUAL.get(kind));
          });
      for (int kind = 0; kind < counts.length; kind++) {
        if (counts[kind] > 0) {
          noteRefusals(
              List.of(Refusal.USUAL_COMMANDS.get(kind)), Refusal.USUAL.get(kind), counts[kind]);
        }
      }
    }
    return reader.next(in);
  }

  private void noteRefusals(List<Bytes> words, Refusal refusal, int count) {
    Trial.Count.door.add(count);
    clientSession.requests().shed(words, refusal.problem(), count);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (resting) {
      proceed();
    } else {
      restWhileCongested();
    }
  }

  /** A node that is behind gets no more work. It does not say when it has caught up, so we ask. */
  private void restWhileCongested() {
    resting = false;
    if (requestBacklog.takeNeedToRest()) {
      restFor(Trial.REST.get() * 1_000_000L);
    } else if (channel.isActive() && shared.congested().getAsBoolean()) {
      restFor(CONGESTION_POLL_NANOS);
    }
    proceed();
  }

  /** Stops reading, and looks again after this time. */
  private void restFor(long nanos) {
    if (!resting) {
      resting = true;
      channel.config().setAutoRead(wantsInput());
      var _ = channel.eventLoop().schedule(this::restWhileCongested, nanos, TimeUnit.NANOSECONDS);
    }
  }

  private ScreenedRequest screen(List<Bytes> words, ParsedRequest request) {
    boolean isInsideMulti = requestBacklog.isInsideMulti();
    return FullDiskScreen.screen(
        clientSession.access().screen(words, request, isInsideMulti),
        clientSession.fullSlots(),
        isInsideMulti);
  }

  private void addUnreadable(List<Bytes> words, ParsedRequest refusal) {
    add(words, screen(words, refusal), PROBLEM_BYTES);
  }

  private void add(List<Bytes> words, ScreenedRequest screened, long bytes) {
    clientSession.requests().received(words, screened.request());
    library.note(words, screened.request());
    requestBacklog.add(screened, bytes);
    if (requestBacklog.isInsideTransaction()) {
      library.noteTransaction();
    }
    saidGoodbye = screened.request() instanceof ParsedRequest.Goodbye;
  }

  private void deliver(List<SocketProtocol.Output> outputs) {
    ByteBuf out = channel.alloc().ioBuffer();
    for (SocketProtocol.Output output : outputs) {
      switch (output) {
        case SocketProtocol.Replied(RespReply respReply) -> answer(respReply, out);
        case SocketProtocol.AwaitRoom _ -> owesRoom = true;
      }
    }
    send(out);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    proceed();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof Delivery(List<SocketProtocol.Output> outputs)) {
      deliver(outputs);
    } else if (event instanceof HeldReplies(long bytes)) {
      heldReplyBytes = bytes;
      reportMemory();
    } else if (event instanceof Drain(CompletableFuture<OrderlyClose.Outcome> outcome)) {
      boolean isExtended = closing != null;
      closing = isExtended ? closing : new OrderlyClose(loopMillis());
      goOnClosing(outcome, isExtended);
    } else if (event instanceof Evicted) {
      leave();
    } else if (event instanceof ChannelInputShutdownEvent
        || SslCloseCompletionEvent.SUCCESS.equals(event)) {
      // A client that has only finished sending, as a shell pipe does, still gets its replies.
      inputEnded = true;
      if (lingering) {
        hangUp();
      } else {
        proceed();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
      LOG.error("Closing client {}", channel.remoteAddress(), cause);
    }
    var _ = channel.close();
  }

  /**
   * A client that would repeat its writes gets a reply to each request that was taken. That begins
   * in a task of its own, since an eviction may come in the middle of parsing.
   */
  private void leave() {
    if (!library.mayRepeatWrites()) {
      var _ = channel.close();
      return;
    }
    channel
        .eventLoop()
        .execute(
            () -> {
              isEvicted = true;
              refuseWork();
              proceed();
            });
  }

  /** No line keeps Redisson from resending, so the rest of a batch that has begun is refused. */
  private void dropInput() {
    if (!saidGoodbye && evictedTransaction == null) {
      if (library.needsAllRepliesSoon()
          && !unparsedInput.isEmpty()
          && TimedPipeline.mayHaveBegun(unparsedInput.refusalMillis())) {
        return;
      }
      cut = PipelineCut.MEMORY;
      if (requestBacklog.isInsideTransaction()) {
        evictedTransaction = new EvictedTransaction(requestBacklog.isInsideMulti());
        reader.keepOnlyNames();
      } else {
        saidGoodbye = true;
      }
    }
    if (saidGoodbye && !isAllParsed()) {
      unparsedInput.clear();
      reader = new RequestReader();
    }
    if (requestBacklog.isEmpty() && unparsedInput.isEmpty()) {
      evictionEnded.complete(null);
    }
  }

  private void refuseWork() {
    if (!refusesWork) {
      refusesWork = true;
      connection.accept(new SocketProtocol.Paused(Long.MAX_VALUE));
    }
  }

  private void goOnClosing(CompletableFuture<OrderlyClose.Outcome> outcome, boolean isExtended) {
    closing.advanceTo(loopMillis());
    if (closing.refusesWork(unparsedInput.refusalMillis()) || !shared.mayServe().getAsBoolean()) {
      refuseWork();
    }
    proceed();
    outcomeOfClosing()
        .filter(it -> !(isExtended && it == OrderlyClose.Outcome.SLOW))
        .ifPresent(outcome::complete);
    if (!outcome.isDone() && channel.isActive()) {
      Runnable again = () -> goOnClosing(outcome, isExtended);
      var _ = channel.eventLoop().schedule(again, OrderlyClose.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private Optional<OrderlyClose.Outcome> outcomeOfClosing() {
    // Input that comes after the process has ended resets the connection, and replies go with it.
    boolean hasAllReplies = lingering && !Transport.hasUnacknowledgedOutput(channel);
    // redis-py reads only once it has written all, and no silence shows that it has.
    if (hasAllReplies
        && (tellsOfACut()
            ? closing.isOverdue() && !wroteAfterGoodbye
            : closing.isOverdue() || closing.isQuiet())) {
      return Optional.of(OrderlyClose.Outcome.CLEAN);
    } else if (!closing.isOverdue()) {
      return Optional.empty();
    } else if (saidGoodbye && library.mayRepeatWrites() && closing.isWorthExtending()) {
      return Optional.of(OrderlyClose.Outcome.SLOW);
    }
    return Optional.of(
        !saidGoodbye && requestBacklog.isEmpty() && unsentBytes == 0 && closing.isQuiet()
            ? OrderlyClose.Outcome.INSIDE_TRANSACTION
            : OrderlyClose.Outcome.LACKS_REPLIES);
  }

  private boolean tellsOfACut() {
    return cut != null && library.mustHearOfACut();
  }

  private boolean endsInput() {
    if (library.mustHearOfACut() && closing.hasNoTimeFor(unparsedInput.refusalMillis())) {
      return true;
    }
    boolean awaitsQuiet = library.isLikelyAmidAPipeline() && !closing.isQuiet() && !refusesWork;
    return !awaitsQuiet && closing.endsInput(isAllParsed(), requestBacklog.isEmpty());
  }

  /** A new transaction might not end in time. An error would let its commands run one by one. */
  private boolean endsInputBefore(ParsedRequest next) {
    boolean beginsTransaction = next == Call.Control.MULTI || next instanceof Call.Watch;
    return !requestBacklog.isInsideTransaction()
        && ((beginsTransaction && requestBacklog.isEmpty()) || closing.endsInput(false, false));
  }

  private void noteTraffic() {
    if (closing != null) {
      closing.noteTraffic(loopMillis());
    }
  }

  private void noteProgress() {
    if (closing != null) {
      closing.noteProgress(loopMillis());
    }
  }

  private long loopMillis() {
    return TimeUnit.NANOSECONDS.toMillis(channel.eventLoop().ticker().nanoTime());
  }

  /** Does whatever the latest change allows. */
  private void proceed() {
    parseWhatWasKept();
    if (library.hasTimer() && requestBacklog.isEmpty() && isAllParsed()) {
      library.noteCaughtUp(loopMillis());
    }
    if (closing != null && !saidGoodbye && !requestBacklog.isInsideTransaction() && endsInput()) {
      saidGoodbye = true;
      cut = !isAllParsed() || library.mayBeAmidAPipeline(loopMillis()) ? PipelineCut.STOP : null;
    }
    if (isEvicted) {
      dropInput();
    }
    if (!awaitsEndOfPipeline()) {
      requestBacklog.takeCalls(this::dueMillis).ifPresent(connection);
    }
    giveRoom();
    reportMemory();
    channel.config().setAutoRead(wantsInput());
    if (!answeringItself && (channel.isWritable() || isEvicted)) {
      takeOwnTurn();
    }
  }

  /** On a crowded node a library takes its replies in steps, so that few have to be refused. */
  private void giveRoom() {
    boolean isBehind =
        !channel.isWritable()
            || (unsentBytes > 0 && library.mayResendUnseen() && shared.clients().isCrowded());
    if (owesRoom && (isEvicted || !isBehind)) {
      owesRoom = false;
      connection.accept(new SocketProtocol.Room());
    }
  }

  private boolean isAllParsed() {
    return unparsedInput.isEmpty() && reader.isBetweenRequests();
  }

  private boolean awaitsEndOfPipeline() {
    if (!library.timesWholePipelines()
        || (requestBacklog.isEmpty() && (pipeline == null || isAllParsed()))) {
      pipeline = null;
      return false;
    }
    long nowMillis = InputAge.clockOf(channel).getAsLong();
    if (pipeline == null) {
      pipeline = new TimedPipeline(InputAge.ofLatestRead(channel));
    }
    if (!library.needsAllRepliesSoon()
        || !pipeline.awaitsItsEnd(
            nowMillis,
            unparsedInput.refusalMillisWith(requestBacklog.size()),
            unparsedInput.isEmpty() ? reader.isBetweenRequests() : unparsedInput.endsWithALine())) {
      return false;
    }
    if (!inputEnded && !unparsedInput.isEmpty() && !wantsInput()) {
      pipeline.refuse();
      return false;
    }
    if (!pollsPipeline && channel.isActive()) {
      pollsPipeline = true;
      var _ =
          channel
              .eventLoop()
              .schedule(this::pollPipeline, TimedPipeline.POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
    return true;
  }

  private void pollPipeline() {
    pollsPipeline = false;
    if (pipeline != null && (inputEnded || channel.config().isAutoRead())) {
      pipeline.notePoll();
    }
    proceed();
  }

  private long dueMillis(long arrivedMillis) {
    return pipeline == null
        ? Store.Request.NO_DEADLINE
        : pipeline.dueMillis(
            InputAge.clockOf(channel).getAsLong(), arrivedMillis, unparsedInput.refusalMillis());
  }

  private void takeOwnTurn() {
    RequestBacklog.Entry oldest = requestBacklog.oldest();
    ParsedRequest request = oldest == null ? null : oldest.request;
    if (request instanceof Call) {
      return;
    }
    if (request instanceof ParsedRequest.Goodbye(RespReply respReply)) {
      answerItself(respReply);
    } else if (oldest != null && clientSession.access().isRevoked(oldest.screened)) {
      answerWhenReady(CompletableFuture.completedFuture(ErrorReplies.REFUSED));
    } else if (request instanceof ParsedRequest.Report report) {
      answerWhenReady(clientSession.prepare(report, oldest.arrivedMillis));
    } else if (request instanceof ParsedRequest.Admin question) {
      answerWhenReady(ask(question));
    } else if (evictedTransaction != null && evictedTransaction.hasReplies()) {
      ByteBuf out = channel.alloc().ioBuffer();
      evictedTransaction.takeReplies().forEach(reply -> writer.write(reply, out));
      send(out);
    } else if ((saidGoodbye || (inputEnded && unparsedInput.isEmpty()))
        && requestBacklog.isEmpty()) {
      answeringItself = true;
      ByteBuf last = tellsOfACut() ? Unpooled.wrappedBuffer(cut.line()) : Unpooled.EMPTY_BUFFER;
      int waits = isEvicted && !tellsOfACut() ? MOST_WAITS_FOR_QUIET : 0;
      channel.writeAndFlush(last).addListener(_ -> hangUpWhenQuiet(waits));
    }
  }

  /** A client that is closed while it writes may send only a part of that again. */
  private void hangUpWhenQuiet(int waitsLeft) {
    if (waitsLeft == 0) {
      hangUp();
      return;
    }
    wroteAfterGoodbye = false;
    Runnable again = () -> hangUpWhenQuiet(wroteAfterGoodbye ? waitsLeft - 1 : 0);
    var _ = channel.eventLoop().schedule(again, OrderlyClose.QUIET_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * To close a socket with unread input would reset it, and drop the replies that are on their way.
   */
  private void hangUp() {
    if (inputEnded || !channel.isActive() || !(channel instanceof DuplexChannel duplex)) {
      var _ = channel.close();
      return;
    }
    lingering = true;
    Optional.ofNullable(channel.pipeline().get(SslHandler.class))
        .ifPresent(
            tls -> {
              var _ = tls.closeOutbound();
            });
    var _ = duplex.shutdownOutput();
    channel.config().setAutoRead(true);
    if (tellsOfACut() || isEvicted) {
      // It may write on for any time, and would take a reset for a reason to resend.
      return;
    }
    Runnable close =
        () -> {
          var _ = channel.close();
        };
    Future<?> limit = channel.eventLoop().schedule(close, LINGER_SECONDS, TimeUnit.SECONDS);
    var _ = channel.closeFuture().addListener(_ -> limit.cancel(false));
  }

  private CompletableFuture<RespReply> ask(ParsedRequest.Admin question) {
    if (question.challenge().isPresent()) {
      return CompletableFuture.completedFuture(
          shared
              .prover()
              .prove(question.challenge().get(), Endpoints.ofAccepted(channel))
              .<RespReply>map(RespReply.Status::new)
              .orElse(WRONG_CHALLENGE));
    }

    return CompletableFuture.completedFuture(question.arguments())
        .thenCompose(shared.admin())
        .handle(ClientSocket::adminReply);
  }

  private static RespReply adminReply(Bytes answer, Throwable failure) {
    if (failure == null) {
      return new RespReply.Bulk(answer);
    }
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return RespReply.error(String.valueOf(cause.getMessage()));
  }

  private void answerWhenReady(CompletableFuture<RespReply> reply) {
    answeringItself = true;
    var _ = reply.thenAcceptAsync(this::answerItself, channel.eventLoop());
  }

  private void answerItself(RespReply respReply) {
    answeringItself = false;
    ByteBuf out = channel.alloc().ioBuffer();
    answer(respReply, out);
    send(out);
  }

  private void answer(RespReply given, ByteBuf out) {
    RequestBacklog.Entry oldest = requestBacklog.oldest();
    RespReply respReply =
        shared.mayServe().getAsBoolean() && shared.holdsLease().getAsBoolean() && fits(given, out)
            ? given
            : UnconfirmedReplies.inPlaceOf(given, oldest.request);
    RespReply shown =
        clientSession
            .access()
            .shown(oldest.screened, Refusal.inPlaceOf(respReply, oldest.request, library));
    clientSession.requests().answered(shown);
    if (!(respReply instanceof RespReply.Problem)) {
      long ms = InputAge.clockOf(channel).getAsLong() - oldest.arrivedMillis;
      Trial.Count.out.add(1);
      Trial.Count.outMs.add(ms);
      Trial.Count.outLate.add(ms > 90 ? 1 : 0);
    }
    List<Refusal> refusals = requestBacklog.answered(respReply);
    if (requestBacklog.isEmpty() && !requestBacklog.isInsideMulti()) {
      clientSession.access().noteIdle();
    }
    if (library.mustHearOfACut() && shown.equals(ClientAccess.NOT_LOGGED_IN)) {
      out.writeBytes(PipelineCut.LOGIN.line());
    } else {
      writer.write(shown, out);
    }
    if (!refusals.isEmpty()) {
      out.writeBytes(Refusal.linesOf(refusals));
      requestBacklog.noteRefusalsSent(InputAge.ofLatestRead(channel));
    }
  }

  private boolean fits(RespReply reply, ByteBuf out) {
    long credit = Math.max(MEMORY_STEP_BYTES, isEvicted ? 0 : shared.clients().creditBytes());
    if (!library.mayRepeatWrites() || credit == Long.MAX_VALUE) {
      return true;
    }
    long bytes = RespReply.weight(reply);
    return bytes <= PROBLEM_BYTES || unsentBytes + out.readableBytes() + bytes < credit;
  }

  private void send(ByteBuf out) {
    noteTraffic();
    int bytes = out.capacity();
    ChannelFuture written = channel.writeAndFlush(out);
    if (!written.isSuccess()) {
      unsentBytes += bytes;
      watchForStall();
      written
          .addListener(
              _ -> {
                unsentBytes -= bytes;
                tookReplies = true;
                stalledSeconds = 0;
                noteProgress();
                reportMemory();
                giveRoom();
                if (evictedTransaction != null) {
                  channel.config().setAutoRead(wantsInput());
                }
              })
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
    proceed();
  }

  private void reportMemory() {
    long owed = library.mayRepeatWrites() ? unsentBytes : 0;
    long held =
        unparsedInput.heldBytes()
            + reader.heldBytes()
            + requestBacklog.heldBytes()
            + heldReplyBytes
            + (unsentBytes - owed);
    if (rounded(owed) != reportedOwedBytes) {
      reportedOwedBytes = rounded(owed);
      shared.clients().nowOwes(channel, reportedOwedBytes);
    }
    if (rounded(held) != reportedBytes) {
      reportedBytes = rounded(held);
      shared.clients().nowHolds(channel, reportedBytes);
    }
  }

  private static long rounded(long bytes) {
    return bytes - bytes % MEMORY_STEP_BYTES;
  }
}
