# Explicit type numbers, and a version for each format

**Problem.** A type's number was the CRC of its Java name, and an enum constant's number was its position. Renaming or moving a class
therefore changed the bytes on disk, and many classes are due to be renamed.

| Option | Verdict |
|---|---|
| An annotation on each type | It touches every file of messages, puts the codec's concerns into the contracts, and no one place shows which numbers are taken |
| A table in Java, with class literals | The compiler would follow renames, but the server module can only name public types |
| **A text table in the server module** | Chosen. `type-numbers.txt` has a line for each type, with the constants of an enum on its line |

A rename changes one line of the table and no bytes. `schema.txt` now pins facts by number, so renaming a type does not touch it. It still pins the names of a record's
components, since nothing else would notice two of one type being swapped. A type or constant without a number stops the start and `SchemaTest`, with the
text to add. A line whose type is gone fails `SchemaTest` until it is marked `retired`.

A number is still written as four bytes. A varint would save two or three for each value, but we did not measure that, and left the layout alone. An interface is
known by the name that it declares, which is not a Java name. Changing that string is a change of format, and `schema.txt` pins it. Tests and examples that
need no lasting bytes still get numbers derived from names.

**A surprise.** We made the first table from `schema.txt`, and it lacked one stored type, `Stored.Abridged`. Additions are compatible, so nothing had ever
forced the pinned file to be renewed.

| Format | Where its version is | Now |
|---|---|---|
| Peer protocol | The first frame of a connection | 2 |
| Data folder | The files `owner` and `owner.copy` | 3 |
| Log segment | Its header | 2 |
| Table | The name of an empty column family. A file beside RocksDB's would have needed a checksum and a scrub of its own | 1 |
| Recording | The head of each run of a node | 1 |

The last two had no version. The code that converted tables with one shared column family is deleted, since their folders are refused. The kept fuzzing inputs
were rewritten to the new numbers and versions, or they would all have been refused at their first bytes.
