# B2030: a plan was accepted though its monitor never saw what it watches

**Found by** an independent test.

**How it showed.** The whole's monitor watched what a till sends to a bank, which was an assumed driver. The till's check was
`till.and(anyBank).hide(BANK)` against a model, and the monitor was attached to that model, which sends no charge. The plan passed, exhausted. The till's first charge broke the monitor.

**Cause.** Two monitors were compared by the real pieces that they watch and by the interfaces that those bind. A driver stands for no piece, and its hidden interface
is on neither side, so nothing showed that the sends to it were hidden.

**The same mistake elsewhere.** The monitor is as blind on `till.and(anyBank).hide(BANK)` itself, with no model. It is also blind to what a model's `abstractionOf` erases.
Under `atAnySize` its name alone was enough.

**Fix.** A monitor in a check counts only if each part that it watches is a piece of the whole, or a model without an abstraction that some check discharges with such parts alone.
That holds at any size too. What a neighbour makes of erased outputs is [B2270](bug-2270-neighbour-depends-on-what-is-erased.md).

**What else was considered.** Comparing the sets of hidden interfaces along each chain of discharges. That needs an exception for a model's own private interfaces, and misses the events that a driver adds.
Only a bound interface can be hidden, and those of real pieces are compared already. So drivers are all that is left. (An independent test showed that this is wrong under `atAnySize`: a monitor on a model still counts where the model's real pieces hide what it watches.)

**The second fix.** Under `atAnySize` a monitor was still matched by its name alone, so one of another class, or on other pieces, counted too. Now the rule is that of the exact size: the same pieces, and the same interfaces seen.
Only the monitor's state is left out, and its class is compared instead. To accept a monitor that sees more was not chosen: further events can excuse as well as accuse.

**Cost.** Such plans are refused, even where the monitor ignores the events in question. Attach it to the real piece instead.

**Tests.** `aPromiseAboutSendsToADriverCannotBeCheckedWhereTheyAreHidden` and `aPromiseAboutErasedMessagesCannotBeCheckedOnAModel`. For the second fix, `aPromiseAboutHiddenMessagesCannotBeCheckedOnAModel` and `atAnySizeAMonitorIsKnownByMoreThanItsName`. Without it, 10 of the 1,000 twisted plans of `SoundPlansTest` pass while their whole fails.
