# Hostile peers

**Problem.** Bytes that were not the protocol already got a closed connection. But whoever could say hello could do the following, all found by reading.

| A peer could | Now |
|---|---|
| Open connections without end, or name a new node in each hello | 1,024 strangers, or an eighth of the descriptors if that is less, and two connections for each peer. The oldest goes, never the newest, or the first comers could keep the real peers out |
| Begin a frame of 128 MiB on each | Unfinished frames share 257 MiB, and the largest goes |
| Send a byte now and then, and stay for ever | A frame must grow by 64 KiB in 15 s |
| Ping, never read, and pin 64 MiB | What waits at one sweep must be gone by the next |
| Put millions of tiny messages in a frame, and overflow an inbox | A frame may not go on after it is full |
| Send two bytes for each object that it wants made | A value has 8 million fields at most |
| Say that it is node 1, and get node 1's traffic | Refused while node 1 answers at its own address. Always demanding that address would break a node that has moved |
| Send to a local interface, such as a log's `Propose` | Dropped |
| Send a message that makes a handler throw, and halt the process | The node starts again by itself |

**The last is a compromise.** Dropping the message and going on would be kinder, but the machine may be half changed, and a crash is the only such state that the checks cover.
Refusing every message with an absent part would stop most nonsense earlier. It was not done, since absent parts are how the codec lets versions differ.

**Lies are out of reach.** A peer that knows the cluster's identity can send a well-formed `Append` of a higher term, and be believed; if its command is nonsense, that is then in
the log. Only authentication helps, so a peer must now [prove the cluster's secret](bug-05-open-doors.md) first.
