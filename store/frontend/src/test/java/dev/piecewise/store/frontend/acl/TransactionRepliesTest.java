package dev.piecewise.store.frontend.acl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.placement.User;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransactionRepliesTest {
  private static final Op READ = new Op.Get(Bytes.of("ours:a"));
  private static final Op DEBIT = new Op.Add(Bytes.of("ours:b"), -5);

  /** B376. A receipt is too large only if all ops have held, also those behind its GET. */
  @Test
  void aReceiptThatIsTooLargeDoesNotTellWhetherALaterCreditHeld() {
    assertThat(indexesShownFor(READ, DEBIT, new Op.Add(Bytes.of("theirs"), 5)))
        .containsExactly("-1", "1", "-1");
    assertThat(indexesShownFor(READ, DEBIT, new Op.Add(Bytes.of("ours:c"), 5)))
        .containsExactly("0", "1", "2");
  }

  /** B2090. Both are false of a stream. */
  @Test
  void aSetOrADeleteBehindACreditDoesNotTellWhetherThatHeld() {
    var credit = new Op.Add(Bytes.of("theirs"), 5);
    Bytes stream = Bytes.of("ours:lines");
    assertThat(indexesShownFor(DEBIT, credit, new Op.Delete(stream)))
        .containsExactly("0", "-1", "-1");
    assertThat(indexesShownFor(credit, new Op.Set(stream, stream))).containsExactly("-1", "-1");
    assertThat(indexesShownFor(new Op.Delete(stream), credit)).containsExactly("0", "1");
  }

  private static List<String> indexesShownFor(Op... ops) {
    var team = Permissions.of(User.named("team", 1).with(List.of("~ours:*", "%W~theirs")));
    var command =
        new Command.RunOnce(Bytes.of("ours:t"), Command.RunOnce.NO_DEADLINE, List.of(ops));
    var edit =
        TransactionReplies.editOf(command, team, UserTable.of(UserList.NONE, true))
            .orElse(it -> it);
    return IntStream.range(0, ops.length)
        .mapToObj(index -> edit.apply(new RespReply.Status("DECLINED " + index)))
        .map(reply -> ((RespReply.Status) reply).text().replace("DECLINED ", ""))
        .toList();
  }
}
