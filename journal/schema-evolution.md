# How a stored record may change

**Problem.** `SchemaTest` passed any addition and refused any removal. Both were wrong. An appended `List` read as `null` from old bytes, so the usual `List.copyOf` in the
constructor made old rows unreadable. And no field could ever go, while a message, which no disk holds, was pinned as hard as a row. In the same way, one new field in a reply to
`PIECEWISE` made an older `status` or `recover` take live nodes for down.

| Question | Option | Verdict |
|---|---|---|
| What an absent container reads as | A null check in each constructor | It is forgotten once, and only an old folder shows it |
| | **Empty, in the codec** | Chosen. No record of the store gives a null container a meaning. Writers still write an empty one, so no bytes change |
| An appended record, enum or text | A default, declared beside the component | A second mechanism for what `Optional` does |
| | **Refused; use an `Optional`** | Chosen |
| Deleting a component | A placeholder component | It stays in every constructor call and pattern for ever |
| | **`retired:FIELD` in `type-numbers.txt`** | Chosen. The reader skips the field unparsed, so types that only it held can go too |
| Deleting a kind of row | The codec drops values of a retired type | A `Put` of nothing has no meaning that is safe for every table |
| | **It stays, as a record whose fields may all be retired** | Chosen. Its owner decides what an old row means |

There are now two pinned files, both as of the last release. `stored-schema.txt` has what can be reached from the rows, and must hold for ever. `peer-schema.txt` has everything, and
holds until the peer protocol's version changes. Both now say which types each sealed field admits, since a type that left a sealed interface but stayed in the codec had passed.
The names of interfaces are part of a table's name on disk. No stored value holds them, so the folders of earlier releases test those.

## Folders that the release wrote

`testing/old-folders` has six. They take 2 MB as whole archives under xz, and took 3.9 MB as plain zip files. Three things had to be settled.

- **A copy counts as a lost disk.** Running `recover` on the unpacked folders would test a restore. A disk image would keep the markers' inodes, but needs root. So the test renames each marker, by the release's own formula.
- **Ports.** A local cluster may change its port while it is down, so nothing stored is edited.
- **Clocks.** The release ran two years in the past, under libfaketime, so that no deadline or stamp is in a test's future.

A split's state is confirmed by the types in its log files. We first waited for a move's new replica to report `COPYING`, which it never did. The script now waits until it knows its leader.

RocksDB's `format_version` was the library's default, 7. It is now set, and a test reads it from the footers of a flushed and a loaded file.

## Replies

Files stay strict about unknown fields, since there one is a typing error. Replies are read by `Json.readReply`, which ignores them.
