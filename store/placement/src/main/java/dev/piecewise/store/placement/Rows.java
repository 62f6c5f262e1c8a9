package dev.piecewise.store.placement;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** How charts and receipts are stored: a row for each entry, so that a change writes little. */
public final class Rows {
  static final Bytes HELD = Bytes.of("held");
  static final Bytes NAMESAKES = Bytes.of("namesakes");

  /** On a founder's disk until its first start, when its chart cannot be out of date. */
  static final Bytes UNUSED = Bytes.of("unused");

  static final Bytes ERAS = Bytes.of("eras");

  private static final Bytes MEMBERS = Bytes.of("m");
  private static final Bytes GROUPS = Bytes.of("g");
  private static final Bytes RECEIPTS = Bytes.of("r");

  private Rows() {}

  static List<Disk.Put> of(Chart chart) {
    var rows = new ArrayList<Disk.Put>();
    chart.members().forEach(member -> rows.add(new Disk.Put(key(MEMBERS, member.id()), member)));
    chart.groups().forEach(group -> rows.add(new Disk.Put(key(GROUPS, group.id()), group)));
    return rows;
  }

  /** Deletes every entry of a chart but the directory's own, which any other chart overwrites. */
  static List<Disk.Change> erasure() {
    return Stream.of(MEMBERS, GROUPS)
        .<Disk.Change>map(kind -> new Disk.DeleteRange(key(kind, 0), key(kind, Long.MAX_VALUE)))
        .toList();
  }

  static Eras erasIn(List<Disk.Row> rows) {
    return valuesIn(rows, Eras.class).stream().findAny().orElse(Eras.NONE);
  }

  static Bytes keyOf(Receipt receipt) {
    return key(RECEIPTS, receipt.serial());
  }

  /** A chart, overlaid with the entries among some rows. */
  public static Chart chartIn(List<Disk.Row> rows, Chart base) {
    List<Member> members = valuesIn(rows, Member.class);
    List<Group> groups = valuesIn(rows, Group.class);
    long epoch =
        Stream.concat(members.stream().map(Member::epoch), groups.stream().map(Group::epoch))
            .reduce(base.epoch(), Math::max);
    return base.with(new Chart(epoch, members, groups));
  }

  static <T> List<T> valuesIn(List<Disk.Row> rows, Class<T> type) {
    return rows.stream().map(Disk.Row::value).filter(type::isInstance).map(type::cast).toList();
  }

  private static Bytes key(Bytes kind, long number) {
    return kind.concat(Bytes.ofLong(number));
  }
}
