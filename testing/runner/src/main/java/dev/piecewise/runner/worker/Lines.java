package dev.piecewise.runner.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.List;

/** Puts any texts on one line of ASCII, and takes them off it again. */
public final class Lines {
  private Lines() {}

  public static String join(Object... fields) {
    return Arrays.stream(fields)
        .map(field -> URLEncoder.encode(field.toString(), UTF_8))
        .collect(joining("\t"));
  }

  public static List<String> split(String line) {
    return Arrays.stream(line.split("\t", -1)).map(it -> URLDecoder.decode(it, UTF_8)).toList();
  }
}
