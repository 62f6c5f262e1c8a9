package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.ClientBehaviour.command;
import static dev.piecewise.audit.history.ClientBehaviour.multi;

import dev.piecewise.audit.history.Recorder.Connection;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Reads and extends lists, in every way that the wire offers. */
final class ListClient implements ClientBehaviour {
  private final Names names;
  private final RandomGenerator random;

  ListClient(Names names, RandomGenerator random) {
    this.names = names;
    this.random = random;
  }

  @Override
  public void act(Connection connection) throws IOException {
    switch (random.nextInt(16)) {
      case 0, 1 -> connection.call(append());
      case 2 -> connection.call(command("MGET", hotLists(6)));
      case 3 -> connection.call(List.of("GET", names.anyList(random)));
      case 4, 5, 6 -> connection.pipeline(multi(several(5, this::appendOrRead)));
      case 7 -> connection.pipeline(mixedPipeline());
      case 8 -> extendIfUntouched(connection, hotLists(3));
      case 9 -> extendIfUntouched(connection, List.of(names.newQuietList(), names.newQuietList()));
      case 10 -> extendIfEqual(connection, hotLists(3));
      case 11 -> connection.pipeline(readsOf(hotLists(3)));
      case 12 -> extendAmidReads(connection, hotLists(2));
      case 13 -> extendAmidReads(connection, List.of(names.newQuietList()));
      case 14 -> extendBesideAppend(connection, hotLists(2));
      default -> connection.pipeline(multi(List.of(append(), failing(), append())));
    }
  }

  /** A read that one shard can answer alone, which is what a deposed leader would get wrong. */
  void glance(Connection connection) throws IOException {
    connection.call(List.of("GET", names.hotList(random)));
  }

  private List<List<String>> mixedPipeline() {
    var commands = new ArrayList<>(several(12, this::appendOrRead));
    commands.addAll(multi(several(3, this::appendOrRead)));
    commands.addAll(several(6, this::appendOrRead));
    return commands;
  }

  /** Writes only the first list, so that both a lost update and write skew would show. */
  private void extendIfUntouched(Connection connection, List<String> keys) throws IOException {
    connection.call(command("WATCH", keys));
    List<String> values = read(connection, keys);
    if (values.isEmpty()) {
      connection.call(List.of("UNWATCH"));
    } else {
      String longer = values.getFirst() + names.newElement();
      connection.pipeline(multi(List.of(List.of("SET", keys.getFirst(), longer))));
    }
  }

  private void extendIfEqual(Connection connection, List<String> keys) throws IOException {
    List<String> values = read(connection, keys);
    if (!values.isEmpty()) {
      connection.call(extension(keys, values));
    }
  }

  /** Pipelines a TXN, reads and perhaps a plain write, all of the same lists, in any order. */
  private void extendAmidReads(Connection connection, List<String> keys) throws IOException {
    List<String> values = read(connection, keys);
    if (values.isEmpty()) {
      return;
    }
    var commands = new ArrayList<>(readsOf(keys));
    commands.add(extension(keys, values));
    if (random.nextBoolean()) {
      commands.add(List.of("APPEND", anyOf(keys), names.newElement()));
    }
    Collections.shuffle(commands, random);
    connection.pipeline(commands);
  }

  /** Pipelines a TXN and a plain write of any list, whose order only other clients can see. */
  private void extendBesideAppend(Connection connection, List<String> keys) throws IOException {
    List<String> values = read(connection, keys);
    if (!values.isEmpty()) {
      List<List<String>> both = List.of(extension(keys, values), append());
      connection.pipeline(random.nextBoolean() ? both : both.reversed());
    }
  }

  private List<List<String>> readsOf(List<String> keys) {
    return several(
        6, () -> random.nextInt(3) == 0 ? command("MGET", keys) : List.of("GET", anyOf(keys)));
  }

  private String anyOf(List<String> keys) {
    return keys.get(random.nextInt(keys.size()));
  }

  /** A TXN that extends the first list and some others, if all still have these values. */
  private List<String> extension(List<String> keys, List<String> values) {
    var words = new ArrayList<>(List.of("TXN", names.newId()));
    for (int at = 0; at < keys.size(); at++) {
      String key = keys.get(at);
      String value = values.get(at);
      words.addAll(value.isEmpty() ? List.of("IFABSENT", key) : List.of("IFEQ", key, value));
      if (at == 0 || random.nextBoolean()) {
        words.addAll(List.of("SET", key, value + names.newElement()));
      }
    }
    return words;
  }

  /** The values, or none if the read failed. */
  private static List<String> read(Connection connection, List<String> keys) throws IOException {
    return connection.call(command("MGET", keys)) instanceof Reply.Sequence(var items)
        ? items.stream().map(item -> item instanceof Reply.Bulk(String text) ? text : "").toList()
        : List.of();
  }

  private List<String> appendOrRead() {
    return switch (random.nextInt(4)) {
      case 0 -> List.of("GET", names.hotList(random));
      case 1 -> command("MGET", hotLists(3));
      default -> append();
    };
  }

  private List<String> append() {
    return List.of("APPEND", names.hotList(random), names.newElement());
  }

  private List<String> failing() {
    return List.of("INCR", names.word());
  }

  private List<String> hotLists(int most) {
    return several(most, () -> names.hotList(random)).stream().distinct().toList();
  }

  private <T> List<T> several(int most, Supplier<T> each) {
    return Stream.generate(each).limit(random.nextInt(1, most + 1)).toList();
  }
}
