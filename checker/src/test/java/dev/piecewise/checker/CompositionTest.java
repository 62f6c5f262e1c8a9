package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.ALICE;
import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.alice;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.bob;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompositionTest {
  record Introduce(List<Ref<String>> friends) {}

  private static final Interface<String> SECRET = Interface.of("secret", String.class);
  private static final Interface<Introduce> LOBBY = Interface.of("lobby", Introduce.class);
  private static final Interface<Object> CAROL = Interface.of("carol", Object.class);

  private static void assertRefused(Runnable composition, String... words) {
    assertThatThrownBy(composition::run)
        .isInstanceOf(CompositionError.class)
        .hasMessageContainingAll(words);
  }

  @Test
  void anInterfaceHasOneBindingInAPiece() {
    assertRefused(
        () -> bob(Idle::new).bind(_ -> new Idle(), BOB),
        "Interface bob is bound twice",
        "Remove one");
  }

  static final class Parent extends Idle {
    @Override
    public void start(Context context) {
      if (context.self().name().startsWith("parent")) {
        context.create(CAROL, "child");
      }
    }
  }

  private static Piece parent(int node, String name) {
    return Piece.real(name).bind(_ -> new Parent(), CAROL).start(CAROL.at(node, name));
  }

  @Test
  void aSiblingOwnsTheNamesOnANodeThatItHasToItself() {
    Check apart =
        Check.named("apart")
            .of(parent(0, "parent 0").and(parent(1, "parent 1")))
            .reaches("both have a child", view -> view.all(Parent.class).size() == 4);
    assertThat(apart.run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);

    Check together = Check.named("together").of(parent(0, "parent 0").and(parent(0, "parent 1")));
    assertThat(violationOf(together, OPTIONS).detail()).contains("Reserve the address");
  }

  @Test
  void anAddressHasOneOwner() {
    assertRefused(
        () -> bob(Idle::new).and(bob(Idle::new)), "Interface bob is bound by both", "Rename");
  }

  @Test
  void aRealInstanceCanSitBesideAModelOfItsSibling() {
    Piece sibling = Piece.model("any bob").bind(_ -> new Greeter("hello"), BOB).start(BOB.at(2));
    Check check =
        Check.named("siblings").of(bob(MisbehavingHandlerTest.Divider::new)).within(sibling);
    assertThat(violationOf(check).blames()).isEqualTo("bob");
  }

  @Test
  void onlyWhatIsBoundCanBeStartedOrHidden() {
    assertRefused(() -> alice(Idle::new).start(BOB.at(1)), "interface bob", "Bind it first");
    assertRefused(() -> alice(Idle::new).hide(BOB), "Cannot hide interface bob", "Compose with");
  }

  @Test
  void aHiddenInterfaceCannotBePublicInANeighbour() {
    Piece other = Piece.real("other").bind(_ -> new Idle(), BOB).start(BOB.at(2));
    assertRefused(
        () -> bob(Idle::new).hide(BOB).and(other),
        "Interface bob is private to bob",
        "Hide it there too");
  }

  @Test
  void aPublicMessageTypeCannotCarryAHiddenReference() {
    Piece piece = Piece.real("club").bind(_ -> new Idle(), LOBBY, SECRET);
    assertRefused(
        () -> piece.hide(SECRET),
        "interface secret",
        "Introduce of lobby",
        "take the reference out");
    assertThat(piece.hide(SECRET, LOBBY).composition().exported()).isEmpty();
  }

  @Test
  void aHiddenReferenceThatLeaksAtRunTimeIsReported() {
    Piece leaky = alice(() -> new Greeter(ALICE.at(0))).hide(ALICE);
    Violation violation = violationOf(Check.named("leak").of(leaky).within(bob(Idle::new)));
    assertThat(violation.kind()).isEqualTo(Kind.COMPOSITION);
    assertThat(violation.promise()).contains("reference to the hidden interface alice");
  }

  @Test
  void sendingToAnotherPiecesHiddenInterfaceIsReported() {
    Check check =
        Check.named("trespass")
            .of(alice(() -> new Greeter("hello")))
            .within(bob(Idle::new).hide(BOB));
    assertThat(violationOf(check).promise())
        .isEqualTo("alice sends String to interface bob, across the border where it is hidden");
  }

  @Test
  void sendingToAnInterfaceThatNobodyBindsIsReported() {
    assertThat(violationOf(Check.named("alone").of(alice(() -> new Greeter("hello")))).detail())
        .contains("Add the piece that binds it");
  }

  @Test
  void renamingRedirectsWhatTheCodeAddresses() {
    Piece carol = bob(MisbehavingHandlerTest.Divider::new).rename(BOB, CAROL);
    Check direct =
        Check.named("renamed").of(alice(() -> new Greeter(0))).within(bob(Idle::new).and(carol));
    assertThat(direct.run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
    assertThat(violationOf(direct.of(direct.subject().rename(BOB, CAROL))).kind())
        .isEqualTo(Kind.EXCEPTION);
  }

  @Test
  void aNewNameMustBeUnused() {
    assertRefused(
        () -> alice(Idle::new).and(bob(Idle::new)).rename(ALICE, BOB),
        "interface alice to bob",
        "Pick a new name");
  }

  @Test
  void aModelMustShowTheSameInterfaces() {
    Piece model = Piece.model("model").bind(_ -> new Idle(), ALICE).start(ALICE.at(0));
    Check check = between(Idle::new, Idle::new).refines(model);
    assertRefused(
        () -> check.run(OPTIONS), "shows interface bob", "Hide it, or bind it in the model");
  }
}
