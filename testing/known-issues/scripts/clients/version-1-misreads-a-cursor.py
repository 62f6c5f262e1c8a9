"""Before `upgrade`, the secret is replaced amid a scan, by one of the few under which its cursor passes. The scan must not skip keys."""
from apps import *
import itertools


def permute(secret, value, rounds):
    for number in rounds:
        kept = number % 2 * 26
        mask = hmac.digest(secret, b"cursor %d %d" % (number, (value >> kept) % 2**26), "sha256")[:8]
        value ^= int.from_bytes(mask, "big") % 2**26 << 26 - kept
    return value


def place(secret, cursor): return permute(secret, int(cursor) ^ permute(secret, 0, range(6)), range(5, -1, -1))


def as_clerk(*words):
    replies = lambda: Client(0).many([("AUTH", "clerk", "a-long-password"), words])
    return until(lambda: (both := replies())[0] == "OK" and not unsure(both[1]) and both[1], 30)


c = at_version(2 if CONTROL else 1)
need(until(lambda: Operator(0).call("ACL", "SETUSER", "clerk", "on", ">a-long-password", "~k*", "+@all") == "OK", 30), "the user")
need(as_clerk("MSET", *(word for key in range(100) for word in ("k%d" % key, 1))) == "OK", "the keys")
cursor, first = as_clerk("SCAN", 0, "COUNT", 1)
secrets = (b"%064d" % number for number in itertools.count())
unlucky = next(secret for secret in secrets if CONTROL or 2**44 < (at := place(secret, cursor)) < 2**46 and at % 4096 == 0)
need(c.verb("down").returncode == 0, "the stop")
with open(secret_file.name, "wb") as file: file.write(unlucky)
need(c.verb("up").returncode == 0, "the start")
rest = as_clerk("SCAN", cursor, "COUNT", 1000)
if isinstance(rest, str): finish(0, "the cursor got", rest)
need(rest and rest[0] == "0", "the scan's end")
finish(int(len({*first, *rest[1]}) < 100), "the scan gave", len({*first, *rest[1]}), "of 100 keys")
