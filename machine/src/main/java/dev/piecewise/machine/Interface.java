package dev.piecewise.machine;

/**
 * A name for a kind of machine, with the messages that may be sent to it. Code creates and
 * addresses interfaces, never classes, which is what lets a model stand in for the real thing.
 *
 * <p>A machine may serve several: typically a public one, and a private one for its peers.
 *
 * @param messages usually a sealed interface of records
 */
public record Interface<M>(String name, Class<M> messages) {
  public static <M> Interface<M> of(String name, Class<M> messages) {
    return new Interface<>(name, messages);
  }

  /** The address of the machine with a well-known name on a node. */
  public Ref<M> at(int node, String machine) {
    return new Ref<>(this, node, machine);
  }

  /** The address of a node's only machine of this kind. */
  public Ref<M> at(int node) {
    return at(node, "");
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof Interface<?> that
            && name.equals(that.name)
            && messages == that.messages);
  }

  @Override
  public String toString() {
    return name;
  }
}
