"""Three disks are nearly full of keys with small values, and writes get "disk full: … delete keys". The operator deletes the keys.
Each DEL adds a row, so the disks fill, and the nodes stop.

Arguments: [control]      (in the control the same bytes are in the values, and the keys are short)
"""
import base64
from volumes import *

BYTES = 400
text = lambda draw, length: base64.b64encode(draw.randbytes(length * 3 // 4)).decode()


def keys(batch):
    draw = random.Random(batch)
    return [text(draw, 12 if CONTROL else BYTES) for _ in range(500)]


# A small log keeps the log's growth out of it.
c = Volumes(3, 16, 700, "--save-every", 100)
client, batches, refused = Client(0), 0, None
while refused is None or now() - refused < 10:
    need(now() < 250, "nearly full disks")
    reply = client.call("MSET", *[word for key in keys(batches) for word in (key, text(random, BYTES) if CONTROL else 100)])
    if reply == "OK": batches, refused = batches + 1, None
    else:
        if "disk full" in reply and refused is None: refused = now()
        time.sleep(.2)
say(batches * 500, "keys; free MiB", c.free())
deleted, last = 0, now()
while deleted < batches and now() - last < 45:
    if client.call("DEL", *keys(deleted)).isdigit(): deleted, last = deleted + 1, now()
    else: time.sleep(.5)
print(c.log(0), end="")
if deleted < batches: finish(1, "deletions stopped after %d of %d keys, with %s MiB free" % (deleted * 500, batches * 500, c.free()))
if insist(0, "SET", "x", 1, limit=60) != "OK": finish(1, "all keys are deleted, and writes are still refused 60 s later")
finish(0, "all keys are deleted, and writes go on")
