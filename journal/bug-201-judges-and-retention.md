# `audit` and `bench` ignored the retention time

**How it showed.** An independent test of clients ran both on a right store with `--retention 20`. `audit` reported that an outcome was told and then forgotten. After an outage of 17 s, `bench` reported wrong balances.

**Cause.** The history's checker allows no id to be forgotten, and the only guard assumed a retention time of an hour. The ledger sent every transfer that it had given up once more at the end of the run,
however late, so one that had committed and been forgotten was paid twice.

**Fix.**

- The ledger first reads the journal entry of each unanswered transfer, and sends only those again that have none. The balances are still held to every entry.
- `audit` saves the cluster's retention time in `run.json`. If a round of its history lasted longer and shows a violation, the round is judged again as if every connection had ended at that time.
  A violation that remains fails the run. Otherwise the run is inconclusive, and says why.
- Both verbs refuse a cluster whose retention time is below the 15 s for which the ledger resends under load.

**Tests.** `LedgerTest.aTransferThatNobodyHeardOfIsNotPaidAgainOnceItsIdIsForgotten`, two tests of the retention time in `DossierTest`, and
`BootstrapTest.benchRefusesARetentionTimeThatItsResendsCouldOutlast`. Each fails without its part of the fix.

**Cost.** A real violation that comes after the retention time makes a run inconclusive, where it used to fail. The last resend of a committed transfer no longer tests its id; the resends under load still do.
