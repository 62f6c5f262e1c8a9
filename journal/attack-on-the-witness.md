# An attack on the witness and the generations

An independent review read the code of [disk marks](disk-marks.md), [the witness](witness-files.md) and [generations](generations.md), and then played an operator's accidents on real processes.
It found five serious faults that were then fixed, and three that are open. It found none in plain snapshots, in a witness that hangs, or in an interrupted `recover`.

**Method.** Clusters had 1 to 6 nodes, and up to five ran at once on four cores. Each scene ran once, at 0376dfc9 unless another commit is named, so a rare race would have been missed.
Under load, every transfer wrote a receipt beside each of its two accounts, so a lost, half or double transfer shows exactly. A scene passed if balances matched receipts, all that was sent after `recover` was whole,
every earlier loss was listed or in slots that `recover` had named, and listed ids (the first 150) answered `-UNCERTAIN` to `TXN.STATUS` and to a resend, which changed nothing.
A preloaded library made the witness hang, and stopped `recover` just before a chosen message. No real file share was used.

## What was found and fixed

| The scene | At 0376dfc9 | After the fix |
|---|---|---|
| A trial restore ends with `recover --lost 3 --witness`, and keeps dialling the live node 3. That node gets a new disk, and is cut off from its peers for 9 s | It took the copy's generation and exited as removed. At its next start it superseded **the whole live cluster**. Without the cut, 0 of 5 tries were hit | Passes at 21e297bb |
| B189, but the witness was changed after the backup | `recover` used the former witness. A given-up node that reached the present one confirmed a write, **which was lost** | Passes at 21e297bb |
| A copy with two of three nodes at new addresses is recovered while the original is down | It took the witness, and the original refused everything | Passes at 21e297bb |
| A disk is replaced while the directory is down, and snapshotted once it is refilled. It goes back with one other, over 12 s later | An erased disk covered every mark. **A confirmed write was lost** | Passes at 21e297bb |
| Local folders go back to before the upgrade, and the witness has been erased | `up` claimed a blank witness, and **served the old value** | Passes at 21e297bb |
| The same after `witness FOLDER`, with only the former witness erased | The same | Passes at 21e297bb |

## What is still open

These three still showed at 21e297bb. Their later cures are in [B206](bug-206-founding-without-the-share.md), [B207](earlier-founding.md) and [B208](bug-208-former-witnesses.md).

| | The scene | The cause |
|---|---|---|
| B206 | B200, with the share not mounted. The second `--found` exits with 0, and the founder reads nil for a saved key | `--found` makes the witness's folder if need be, so an empty mount point passes for an unused witness. With several founders on their own machines, the others would not see its claim. [Since fixed](bug-206-founding-without-the-share.md) |
| B207 | A cluster is founded again with another witness. The first folder of its only holder starts alone, reads the old value and confirms a write. It exits once its peers run | Its own witness still confirms it. d98a959a waited for half of all nodes, which was B73 |
| B208 | The share goes away, snapshots are taken, and another witness is named. The disks go back, and serve the old value | They read the former witness, whose last record is older than they are. It showed if that witness came back only with the disks, and also if it was back for 6 s before, after `recover --witness` or after two changes |

Lesser results, which lose nothing:

- After a start on old disks while the directory served, the latest disks count as old too. `recover` then gave the right value, and `status` now says so. If all nodes had gone back, the latest disks served by themselves.
- If the share alone goes back to before a `recover`, `witness` with the same folder exited with 0, but the witness stayed out of reach. At 21e297bb it exits with 2.

Two scenes went wrong just as the guide warns. A copy at the same addresses in another network, recovered while its original was down, stopped the original.
And `resume` on disks that had gone back, past three silent nodes, served the old value and lost a write.

## What held

| The scene | Result |
|---|---|
| Snapshots of running nodes go back under load: two of three, with the third cut off; all four, 1.5 s apart; all, before a split and a move; all, while the witness hangs | Nothing was served until `recover`. All healed, and again after a power cut. Of 2,100 to 3,300 confirmed transfers each, 204 to 1,059 were given up, all in named slots |
| The witness hangs, through a restart of one node and then of all, and returns | The longest gap between commits was 0.19 s before the restarts. The cluster waited for it, and lost nothing |
| The witness vanishes likewise. `resume`, the share's return, and a power cut follow | Nothing was lost, and the last restart healed unattended |
| A copy at other addresses gets `resume`, `witness` and `recover`, with the original down, serving and restarted | The original kept all 4,162 transfers. The copy was refused its witness four times |
| The same for a cluster of one node, and for a copy at the same addresses beside a serving original | The original was unharmed |
| Two of five nodes are lost under load. `recover` is killed between two `PREPARE`s, at its second `UNCERTAIN`, or before it reconciles (at a6989219) | A second run healed it. Every half transfer was listed (K8). The lost nodes woke, answered no read and exited |
| A survivor is killed before `RECORD`, or before the first `FORCE` | The same |
| All survivors and `recover` are killed before `ENTER`, the removal, the shard's `FORCE`, or the ninth `UNCERTAIN` | The same |
| `recover` is killed between two `ENTER`s, and the lost nodes wake | They set their stores aside, so a second run still had to give up 65 confirmed transfers. It accounted for them |
| With no witness, a shard leaves three nodes as they die. Only those return, on honest disks, and get `resume` | They served nothing |
| One shard goes back by 45 s, and `recover` is killed as it prints a guess | The guessed id answered `-UNCERTAIN`. Two more runs, one of them at 2a71d3d5, guessed no id, so they **could not tell**. 359 half transfers were too old to be listed, and lay in the slots of an `UNKNOWN` line |

The first of these scenes with two of three nodes, and the one in which the lost nodes wake, passed again at 21e297bb. Two runs there broke on a `status --json` that was no JSON, and were repeated.
The likely cause is a JVM warning on standard output, seen once when several pid namespaces shared `/tmp`.

By reading, a guessed id is still not marked if `recover` dies between the guess and its next poll. No run showed that.

## The bugs' own scripts

The library of these scripts was given a witness and `-REFUSED`. Three set-ups demanded the first half of their bug, and were changed as shown.

| Bug | Result |
|---|---|
| K2, K3, and staggered snapshots after 0.2 s and 4 s | The read is refused |
| K4, no longer waiting for the id to be forgotten | The resend pays once |
| K5 | The key holds the later value |
| K6 | **It still shows:** the write is lost, and the node logs the dropped block. That is within the first limit. With 3 s between the write and the crash, the node refuses to start |
| U9 | The live cluster heals, and the copy reads none of its later writes |
| B16, with `recover` before the last write | The write is refused before it, and kept after it |
| B189, both scripts | The write is refused, and the old node no longer answers |
| B200, with the second `--found` allowed to fail | It exits with 2 |
