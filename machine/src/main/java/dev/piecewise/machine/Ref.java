package dev.piecewise.machine;

/**
 * The address of a machine, and the right to send it the messages of one interface. It may be kept,
 * stored and sent. The name of a machine from {@link Context#create(Interface)} is opaque: compare
 * such references only for equality.
 */
public record Ref<M>(Interface<M> face, int node, String name) {
  /** Appears in every generated name, and may appear in no other. */
  public static final char GENERATED = '#';

  /** The machine with the same node and name, under another interface. */
  public <N> Ref<N> as(Interface<N> other) {
    return new Ref<>(other, node, name);
  }

  /** The machine with the same interface and name, on another node. */
  public Ref<M> on(int otherNode) {
    return new Ref<>(face, otherNode, name);
  }

  public boolean isGenerated() {
    return name.indexOf(GENERATED) >= 0;
  }

  @Override
  public String toString() {
    return face + (name.isEmpty() ? "" : "/" + name) + "@" + node;
  }
}
