# B121. A leader that restarted at once could need a whole copy

**How it showed.** `replication.safety.short-silence` failed on a fresh seed, after 4,473 runs. No answer was wrong.

**Cause.** Two followers can commit an entry before their leader has synced it. The leader then told them that they could forget it, since it counted only what *they* held. If it crashed just then, it could catch up only by copying a table.

**Fix.** A leader lets nobody forget what its own disk lacks (`Peers.forgettable`).

**Test.** The trace `followers-forget-what-the-leader-has-not-synced`, with its patch.

**Cost.** None that we could see.

**Review.** An independent review only read this fix, and saw no fault.
