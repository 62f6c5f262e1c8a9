# The codec

**Problem.** Messages are plain records, written by teams who should write no serialization. The bytes must be versioned, safe to read
from a peer, and cheap: a command is encoded five times and decoded twice on its way to three disks.

| Option | Why not |
|---|---|
| Generated Protocol Buffers or SBE classes | A second definition of every message, and mapping code that the checker never runs |
| Java serialization, Kryo | The bytes name the classes to load |
| **The Protocol Buffers wire format, with the schema derived from the records** | Chosen. Only this one was built |

Nested values are *groups*, which end with a tag. A length in front would need a second pass to measure each value. A type is known by a
number, which was at first a hash of its name and is now [explicit](type-numbers.md). `Codec.schema()` lists every fact that the bytes depend on, and `breaks` compares it with a pinned list.

**Speed.** In the first cluster profile, encoding alone was about an eighth of a node's samples, much of it in boxing, dispatch and hash lookups.
Each record's fields are now joined into one method handle, which the JIT compiler treats as generated code.

| Encoding and decoding 13 records, load 21 to 34 | CPU, warm-up included |
|---|---|
| A loop over accessors | 1.49 µs |
| One handle for each record | 1.11 µs, 1.03 µs |

I had expected a factor of two. What is left is spread thin over varints, allocation and one indirect call for each record. The next gain is to
encode a command once, where the leader now does it for its log and for each follower.

The handles read fields in order. Other writers of the format may use any order, ours never do, and a field out of place is refused, not skipped.

## Generated classes

The handles were later replaced by a class for each record, which `java.lang.classfile` generates at its first use. The bytes are the same, so records still gain fields and old folders open.
A reader and a writer of our own replaced the library's streams: values are encoded in place in a packed list, and a full array grows where encoding used to start again. The library remains in the tests, as the judge of the format.

A trial that also dropped the tags had cut the codec by 63%. With the tags it went from 47 to about 40 µs a commit, in single runs. [The other figures](cheaper-storage.md) are with those of the log and the table.
