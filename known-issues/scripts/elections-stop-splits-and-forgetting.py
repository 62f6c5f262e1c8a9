"""Node 0, the preferred leader of shard 0, is paused for one second in every nine. Shard 1, which node 1 leads, is the control.
Both are split, each with 60 MB to copy over links of 5 ms, and each holds an id that is to be kept for 40 s."""
from faults import *
c = Nodes(3, 2, "--no-balance", "--retention", 40, "--link-delay", 5000)
need(c.wait(60, lambda s: [x["leader"] for x in s["shards"]] == [0, 1]), "the preferred leaders")
for tag in tag_in(4096, 8191), tag_in(12288, 16383): fill(2, tag, 60000, 1000, 1000)
ids = [tag_in(0, 4095), tag_in(8192, 12287)]
for id in ids: need(insist(2, "TXN", id, "SET", id, 1) == "COMMITTED", "a transaction")
began, split, forgotten, pausing = now(), {}, {}, True
def disturb():
    while pausing: pause(c, 0); time.sleep(1); resume(c, 0); time.sleep(8)
def watch(seconds):
    end = now() + seconds
    while now() < end and len(split) + len(forgotten) < 4:
        for group in 0, 1:
            if group not in split and (ask(2, "CHANGE", 1 + group, "SPLIT", group) or {}).get("result") == "done": split[group] = round(now() - began)
            if group not in forgotten and Client(2).call("TXN.STATUS", ids[group]) == "UNKNOWN": forgotten[group] = round(now() - began)
        time.sleep(.5)
thread = threading.Thread(target=disturb, daemon=True); thread.start()
watch(120); pausing = False; thread.join()
need(1 in split and 1 in forgotten, "the control's split and sweep: %s %s" % (split, forgotten))
stalled, calm, copies = (0 not in split, 0 not in forgotten), round(now() - began), marked("began a copy", 0, 1, 2) - 1
watch(70)
finish(int(any(stalled)), "the pauses ended at %d s, after %d copies of shard 0 were begun; by shard, the split ended at %s s and the id was forgotten at %s s" % (calm, copies, split, forgotten))
