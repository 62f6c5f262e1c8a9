# B243: disks that go back to the last record

**State: open. No fix is possible unless commits wait for the share.**

**Found by** an independent test. Disks went back by 0.1 s, and a confirmed write was gone.

**Proof.** Take a moment *t*, after which a write is confirmed and nothing reaches the witness. In run A the power fails at *t*. In run B a snapshot is taken at *t*, the write is confirmed, the nodes die, and the disks go back.
At the restart, disks and witness have the same bytes in both, and no process remembers anything. Clocks do not help, since a power cut may last for any time. A must serve unattended, so B serves.

To tell them apart, one of these must be given up:

| Give up | Cost |
|---|---|
| No confirmation without a write to the witness | A sync on the share in every commit, and its outage stops them all |
| A power cut heals unattended | An operator after each, who knows no more than the nodes. `--witness none` is that choice |

If the witness goes back with the disks, even the first does not help. That holds for any snapshot of a local cluster's folder.

**Its true size.**

| The snapshot is from | It loses |
|---|---|
| After the last mark, with a sound witness | About a second of writes, plus the time of a write to the share |
| From a second before the share went out until a second after, or 3 s after if it hangs | All writes until the nodes died, if the share stayed out until then. There is no bound |
| An orderly stop during such an outage | The same. Such a stop must heal unattended |
| Any time, together with the witness | All writes since |

A former witness that was never told is a share that stayed out. A directory that kept running catches all of these but the first, and [log dependencies](../docs/log-dependencies.md) catch some.

**Test.** `disks-go-back-a-second.py`, among the known issues, is expected to fail.
