# B2029: a model got abstracted inputs where it was refined, and raw ones where it stood in

**Found by** an independent test.

**How it showed.** A till's model erased a payment's id, and counted equal payments once. Refined, it got two payments of 5 as equal, and so explained a till that dropped the second.
Standing in, it got the ids and counted both. Both checks of the plan were exhausted, and the whole broke "every payment counts" in five steps.

**Cause.** `RefinementMapping` mapped a delivery as it did a send, and the model was stepped with the result. A stand-in got the message as it was sent.

**The same mistake elsewhere.** An input that was erased whole never reached the model where it was refined, but did where it stood in.
And one shared model's abstraction applied to the inputs of all other machines in its piece.

**Fix.** A model gets its inputs as they were sent in both roles, and only outputs are compared by their abstraction. `HandlerRun` drops an input that the receiving model erases whole, in both roles.
`RefinementMapping` leaves out such a delivery too, which only saves steps.

**What else was considered.** Abstracting a stand-in's inputs, as the report suggested. The shard model zeroes the numbers of a question about recovery points and echoes them, so a real fetcher beside it would
drop each answer and wait for ever. Giving a model the inputs that it erases whole: those include what the real piece sends to itself, which the shard model rightly rejects.

**Cost.** One call of `abstractionOf` for each delivery to a shared model. A refined model that keeps erased fields of its inputs has more states.

**Tests.** `aModelGetsItsInputsAsTheyWereSentInBothOfItsRoles` and `aModelGetsAnInputThatItErasesInNeitherOfItsRoles`.
