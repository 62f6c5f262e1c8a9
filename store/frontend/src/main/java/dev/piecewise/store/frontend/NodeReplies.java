package dev.piecewise.store.frontend;

import dev.piecewise.store.frontend.command.NodeRequest;
import dev.piecewise.store.frontend.monitor.Monitor;
import dev.piecewise.store.frontend.monitor.NodeStatus;
import dev.piecewise.store.frontend.monitor.SlowLog;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Carries out SLOWLOG, CONFIG and NODES. */
final class NodeReplies {
  private NodeReplies() {}

  static RespReply to(NodeRequest request, Monitor monitor) {
    SlowLog slowLog = monitor.slowLog();
    return switch (request) {
      case NodeRequest.SlowRequests(long count) ->
          slowLog.newest(count, monitor.sample().flatMap(NodeStatus::map));
      case NodeRequest.ListNodes() ->
          new RespReply.Array(monitor.nodes().stream().map(RespReply::bulk).toList());
      case NodeRequest.SlowLogLength() -> new RespReply.Count(slowLog.size());
      case NodeRequest.ResetSlowLog() -> {
        slowLog.clear();
        yield RespReply.OK;
      }
      case NodeRequest.SetSlowLog(OptionalLong thresholdMicros, OptionalInt capacity) -> {
        thresholdMicros.ifPresent(slowLog::setThresholdMicros);
        capacity.ifPresent(slowLog::setCapacity);
        yield RespReply.OK;
      }
      case NodeRequest.GetSettings(List<NodeRequest.Setting> settings) ->
          new RespReply.Pairs(
              settings.stream()
                  .flatMap(setting -> Stream.of(setting.toString(), valueOf(setting, slowLog)))
                  .map(RespReply::bulk)
                  .toList());
    };
  }

  private static String valueOf(NodeRequest.Setting setting, SlowLog slowLog) {
    return switch (setting) {
      case APPENDONLY -> "yes";
      case DATABASES -> "1";
      case SAVE -> "";
      case SLOWLOG_LOG_SLOWER_THAN -> Long.toString(slowLog.thresholdMicros());
      case SLOWLOG_MAX_LEN -> Integer.toString(slowLog.capacity());
    };
  }
}
