# B2062, B2063, B2071, B2072 and B2073: Mistakes in the documents

**Found by** an independent test, which followed the pages as a new user would. In each case the page was wrong, and no code has changed.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| B2062 | In Spring Data Redis on Lettuce, a payment with a receipt returned only `70`, and not `COMMITTED` | Spring keeps the last value of an unknown command's reply, and no page said so | `clients.md` says which outputs and clients keep the whole reply |
| B2063 | After a restore, a declined payment was resent and paid, and a committed one was declined | The pages invited clients to resend any `TXN`. One that is not in the backup is judged afresh | `operating.md` and `backups.md` say so, and which to resend |
| B2071 | The trial on one machine failed at step 6, and blamed a certificate | Its nodes have no TLS, and step 2 makes every verb demand it | The trial leaves that variable unset |
| B2072 | `oldBugsStayFixed` threw `NoSuchFileException` in a project of one's own | The tutorial never made the folder `traces` | It does |
| B2073 | The example of `EXECABORT` committed | Its key was absent, so `INCR` gave 1 | The example sets the key first |

**What is left.** Spring on Lettuce still drops the word, and a restored cluster still cannot know what was answered after its backup.

**Tests.** None in the suite. The finder's scripts were run again. That of B2073 runs the page's example. The other four only look for the warning or the step on the page.
