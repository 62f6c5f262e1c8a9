package dev.piecewise.store.admin;

import static dev.piecewise.cli.Requests.insist;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Sets and tries the users of a test's cluster. */
record Logins(TestCluster cluster) {
  /** Runs {@code acl} with these lines for its input. */
  Verb acl(String... lines) {
    return acl(String.join("\n", lines).getBytes(UTF_8));
  }

  Verb acl(byte[] input) {
    InputStream before = System.in;
    System.setIn(new ByteArrayInputStream(input));
    try {
      return cluster.run("acl");
    } finally {
      System.setIn(before);
    }
  }

  String asOperator(int node, String command) throws IOException {
    try (Client operator = cluster.connectAsOperator(node)) {
      return say(operator, command);
    }
  }

  /** By the node's first definite reply. */
  boolean admits(int node, String user, String password) {
    try (Client client = cluster.connect(node)) {
      return insist(client, "AUTH", user, password) instanceof Reply.Status;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  Client logIn(int node, String user, String password) throws IOException {
    cluster.await("the user is known", _ -> admits(node, user, password));
    Client client = cluster.connect(node);
    insist(client, "AUTH", user, password);
    return client;
  }

  /** The first definite reply. */
  static String say(Client client, String command) throws IOException {
    return insist(client, command.split(" ", -1)).toString();
  }
}
