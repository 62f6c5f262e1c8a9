package dev.piecewise.runtime.net;

import dev.piecewise.runtime.codec.Codec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.List;

/** One end of a connection for calls: the peers' {@link Handshake}, and then numbered values. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
abstract class RpcConnection extends ByteToMessageDecoder {
  /** The listener's id in the handshake. No node has it, so none is taken for a server. */
  private static final int SERVER = -2;

  private final ClusterSecret secret;
  private final Codec codec;
  private final boolean dialled;
  private Handshake handshake;
  private Channel channel;

  RpcConnection(ClusterSecret secret, Codec codec, boolean dialled) {
    this.secret = secret;
    this.codec = codec;
    this.dialled = dialled;
  }

  /** Both sides have proved the secret. */
  abstract void onEstablished();

  abstract void onValue(long call, Object value);

  Channel channel() {
    return channel;
  }

  boolean isEstablished() {
    return handshake != null && handshake.isDone();
  }

  void send(long call, byte[] value) {
    ByteBuf frame = Frames.begin(Frames.CALL, Long.BYTES + value.length);
    channel.writeAndFlush(Frames.seal(frame.writeLong(call).writeBytes(value)));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    if (channel.pipeline().get(SslHandler.class) == null) {
      beginHandshake();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof SslHandshakeCompletionEvent tls && tls.isSuccess()) {
      beginHandshake();
    }
    super.userEventTriggered(context, event);
  }

  private void beginHandshake() {
    if (dialled) {
      handshake = Handshake.dialling(secret, SERVER, Endpoints.ofDialled(channel));
      channel.writeAndFlush(handshake.challenge());
    } else {
      handshake = Handshake.listening(secret, SERVER, Endpoints.ofAccepted(channel));
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (!context.channel().isActive()) {
      in.skipBytes(in.readableBytes());
      return;
    }
    ByteBuf frame = Frames.take(in, isEstablished() ? Frames.MAX_BYTES : Hello.MAX_BYTES);
    if (frame == null) {
      return;
    }
    if (!isEstablished()) {
      handshake.take(frame).ifPresent(channel::writeAndFlush);
      if (isEstablished()) {
        onEstablished();
      }
    } else if (frame.readByte() == Frames.CALL && frame.readableBytes() > Long.BYTES) {
      long call = frame.readLong();
      onValue(call, codec.decode(ByteBufUtil.getBytes(frame)));
    } else {
      throw new CorruptedFrameException("a frame is of an unknown kind");
    }
  }
}
