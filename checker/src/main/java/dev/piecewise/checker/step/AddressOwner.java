package dev.piecewise.checker.step;

import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SharedModel;

/** Who answers at an address. There is one for each address of a {@link ClosedSystem}. */
public final class AddressOwner {
  private final Ref<?> address;
  private final int part;
  private final PrimitivePiece.Binding binding;

  /** The route of the machine's main address. */
  public final AddressOwner home;

  /** A small number for the machine. It depends on timing, so no order may depend on it. */
  public final int slot;

  /** A bit for each observer that can see deliveries here. */
  final int seenBy;

  /** Null unless the machine starts at boot. */
  final PrimitivePiece.Root root;

  /**
   * For each part, 0 until it has been allowed to send here. Then the sign is set, with a bit for
   * each observer that can see it do so.
   */
  final int[] sendsSeenBy;

  private final String label;

  /** Whether its factory has been vetted. */
  boolean vetted;

  private volatile SharedModel<?> freshModel;

  AddressOwner(
      Ref<?> address,
      int part,
      PrimitivePiece.Binding binding,
      AddressOwner home,
      int slot,
      int seenBy,
      PrimitivePiece.Root root,
      int parts) {
    sendsSeenBy = new int[parts];
    label = address.toString();
    this.address = address;
    this.part = part;
    this.binding = binding;
    this.home = home == null ? this : home;
    this.slot = slot;
    this.seenBy = seenBy;
    this.root = root;
  }

  public Ref<?> address() {
    return address;
  }

  /** The address as text. */
  public String label() {
    return label;
  }

  public int part() {
    return part;
  }

  PrimitivePiece.Binding binding() {
    return binding;
  }

  public boolean hasRules() {
    return !binding.rules().isEmpty();
  }

  public boolean isShared() {
    return root != null && !binding.shared().isEmpty();
  }

  /** The shared model as it begins, which takes no steps. Only this is asked what it erases. */
  SharedModel<?> freshModel() {
    if (freshModel == null) {
      freshModel = (SharedModel<?>) binding.factory().apply(binding.shared().getFirst());
    }
    return freshModel;
  }

  /** Whether a crash of a node affects this machine. */
  public boolean isOn(int node) {
    return isShared()
        ? binding.shared().stream().anyMatch(each -> each.node() == node)
        : address.node() == node;
  }
}
