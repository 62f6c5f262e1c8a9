"""A cluster goes back to a cold copy from before a DELUSER, which the witness has. Changes of other users wait for the directory
while `recover` runs. One is made on the copy's old users, and the deletion is lost. Control: they are sent after `recover`.
With the argument `one`, a single `acl` waits. With `hiccup`, the witness is away for some seconds as the directory restarts."""
from guards import *

c = Nodes(3, 1, "--secure")
as_operator(0, "SET", "loans:1", "balance")
users(c, "SETUSER loans on >pw ~loans:* +@read +@write")
need(c.verb("down").returncode == 0, "down")
for n in range(3): sh("cp -a %s %s/copy%d" % (c.data(n), c.root, n))
c.spawn(0, 1, 2); need(c.answer(0, 1, 2), "the start")
users(c, "DELUSER loans")
c.kill(0, 1, 2)
for n in range(3): shutil.rmtree(c.data(n)); os.rename("%s/copy%d" % (c.root, n), c.data(n))
c.spawn(0, 1, 2); need(c.answer(0, 1, 2), "the start of the copies")
if "one" in sys.argv: others = [threading.Timer(0, acl, (c, "SETUSER", "team0", "off"))]
else: others = [threading.Timer(i / 16, as_operator, (i % 3, "ACL", "SETUSER", "team%d" % i, "off")) for i in range(8)]
if not CONTROL: [t.start() for t in others]
if "hiccup" in sys.argv:
    p = c.begin("recover", "--accept-data-loss", "--timeout", "90s")
    need(p.stdout.readline().startswith("Generation"), "the new generation")
    os.rename(c.dir + "/witness", c.root + "/away")
    say(p.stdout.readline()); time.sleep(6)
    os.rename(c.root + "/away", c.dir + "/witness")
    p.communicate()
else: p = c.recover()
need(p.returncode == 0, "recover")
if CONTROL: time.sleep(3); [t.start() for t in others]
for t in others: t.join()
time.sleep(3)
need("team0" in acl(c, "USERS").stdout.split(), "the other change")
say("at first:", [attempt(n, "loans", "pw", "GET", "loans:1") for n in range(3)])
# Nodes may go by other users than the directory lists, until the next change.
need(as_operator(0, "ACL", "SETUSER", "later", "off") == "OK", "a later change")
time.sleep(2)
reply = attempt(2, "loans", "pw", "GET", "loans:1")
if reply == "balance": finish(1, "after recover the deleted user logs in and reads, though the witness had the deletion")
finish(0, "the user stays deleted:", reply)
