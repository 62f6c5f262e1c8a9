package dev.piecewise.store.frontend.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.model.SerialStore;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ReplyShape;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExecJobTest {
  @Test
  void hundredsOfMsetnxsThatFindTheirKeysTakeOnlyAFewRequests() {
    var random = new Random(1);
    var store = new SerialStore(Map.of());
    var present = new HashSet<Bytes>();
    for (int round = 0; round < 5; round++) {
      var calls = new ArrayList<Call>();
      var expected = new ArrayList<RespReply>();
      for (int count = 0; count < 500; count++) {
        Bytes one = Bytes.of("a" + random.nextInt(300));
        Bytes other = Bytes.of("b" + random.nextInt(300));
        if (random.nextInt(5) == 0) {
          calls.add(new Call.Data(List.of(new Op.Delete(one)), ReplyShape.SUM));
          expected.add(new RespReply.Count(present.remove(one) ? 1 : 0));
        } else {
          calls.add(new Call.SetAllIfAbsent(List.of(new Op.Set(one, one), new Op.Set(other, one))));
          boolean free = !present.contains(one) && !present.contains(other);
          present.addAll(free ? List.of(one, other) : List.of());
          expected.add(new RespReply.Count(free ? 1 : 0));
        }
      }

      var job = new ExecJob(List.of(), calls, 0);
      List<RespReply> replies = List.of();
      for (int requests = 0; requests < 6 && replies.isEmpty(); requests++) {
        replies = job.take(store.run(((Command.Run) job.request()).ops()));
      }

      assertThat(replies).containsExactly(new RespReply.Array(expected));
    }
  }
}
