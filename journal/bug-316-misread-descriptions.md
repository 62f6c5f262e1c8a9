# B316: descriptions were silently misread

**Found by** an independent test of the operator's tools, at 305d4910.

| What was written | What was read | Cause | Now |
|---|---|---|---|
| `"retention_seconds": 86.400` | 86 s, fixed for good at the founding | Jackson cuts a fraction off by default | Refused, with the field's name |
| A second `"tuning"` block | Only the second | Jackson takes the last of two equal names | Refused |
| A space before an address | A host whose name begins with a space | `Address.parse` kept it | Spaces around the host and the port are dropped |
| `No-Shards` in a list of hosts | A zone of that name, on a node that holds shards | Any other word is a zone | Refused, as are `no_shards`, `noshards` and `no-shard` |
| UTF-16 | "cannot read" | Only the list of hosts named that cause | Both are read by `Folders.textOf` |

**Rejected.** Reading `No-Shards` as `no-shards`. The founders are part of a cluster's identity, so a cluster that was founded from such a list would refuse its own folders, with no word about the list.

**Cost.** A file with one of the refused forms must be corrected before its node starts with this release.

**Test.** `DescriptionFilesTest`.
