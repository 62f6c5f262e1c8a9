# B2077: `guard add` took a refused connection for a stopped node

An independent test found it.

**How it showed.** A firewall that rejects cut one node off for 10 s, and `guard add` exited with 0. When the cut ended, that node confirmed up to 28 plain writes of a guarded key, in 4 of 4 rounds.

**Cause.** `GuardSurvey` took "connection refused, and no peer hears it" as proof that the node had stopped, and so would learn the guards at its start.

**Fix.** Every node that has not been removed must itself show the guards' epoch. Otherwise the verb names it, and exits with 3.

**Not taken.** To ask the witnesses whether the node's lease has run out. A process whose lease has lapsed serves again after two grants, with the guards that it had, so that proves nothing.
It would do if every lapse made a node forget its users until it had read the witnesses' topology. That refuses clients for longer after each lapse, and the verb would still wait 12 s for a dead node.

**Cost.** While a node is down, `guard add` and `guard remove` take 20 s and exit with 3. The change is stored and in force on the others all the same.

**Other verbs.** None draws a conclusion from a refused connection. `acl` promises a change only on the node that answers, and on the others once they reach one that knows. `recover` gives up only the nodes that the operator names, and waits for their leases to end.

**Test.** `GuardTest` demands the exit code 3 beside a killed node, whose port the verb cannot tell from such a firewall. It demanded 0 before. It demands 0 once the node is back, and once `recover` has removed it.
