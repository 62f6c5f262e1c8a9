package dev.piecewise.store.participant;
final class X {
  static final int DBG = Integer.getInteger("dbg", 0);
  static void dump(java.util.Collection<PendingRequest> ws, dev.piecewise.machine.Context c) {
    var rows = new java.util.LinkedHashSet<CachedRow>();
    for (var w : ws) if (w.patrols >= DBG && w.subtransaction.claim().isEmpty()) rows.add(w.needs[0].cached);
    long now = c.clockMillis();
    for (var r : rows) {
      var l = r.lock; var sb = new StringBuilder();
      sb.append(now % 100000 + " " + RowKeys.keyIn(l.lastHolder == null ? ws.iterator().next().needs[0].row() : l.lastHolder.row()) + " bal " + r.number());
      if (l.reads != null && !l.reads.waiters.isEmpty()) { var b = l.reads.barrier(l); sb.append(" R" + l.reads.waiters.size() + " p" + l.reads.waiters.firstEntry().getValue().patrols + " bar " + (b == null ? "-" : now - b.age().bornMillis())); }
      if (l.funds != null && l.funds.first() != null) { var b = l.funds.barrier(l); sb.append(" F" + l.funds.waiters.size() + " p" + l.funds.first().patrols + " amt " + l.funds.first().debit.delta() + " res " + l.funds.reservedDelta() + " bar " + (b == null ? "-" : now - b.age().bornMillis())); }
      if (l.waiters != null) sb.append(" Q" + l.waiters.size());
      int untold = 0; sb.append(" told:");
      for (var h = l.lastHolder; h != null; h = h.previousHolder) if (h.isToldWriter) sb.append(" " + h.delta() + "/" + (now - h.request.rank.age().bornMillis()) + "/p" + h.request.patrols); else untold++;
      System.out.println(sb.substring(0, Math.min(sb.length(), 230)) + " untold " + untold);
    }
  }
  static int i(String n, int d) { return Integer.getInteger(n, d); }
  static final int JOIN = i("join", 1), HOLD = i("hold", 1), END = i("end", 0), BAR = i("bar", 0), TRIG = i("trig", 99), QP = i("qp", 0), RES = i("res", 4), SERVED = i("served", 8), LATE = i("late", 1), DIV = i("div", 2), LONG = i("long", 20);
}
