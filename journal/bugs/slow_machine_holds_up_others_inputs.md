# A slow machine held up others that read the same input

- **Found by** an independent tester (a model). Script: slow_machine_holds_up_others_inputs.py.
- **Showed as** runs on sound machines that loaded for over 45 s.
- **Cause.** A reader waited for the machine that it was referred to for as long as that said "not yet", or sent any bytes.
- **Fix.** After 3 s for one chunk it turns to the store, and asks that machine no more during this load.
- **Test.** `Relays.TheStoreStandsInForOneThatKeepsSayingNotYet`.
- **Cost.** Where all links are that slow, the store sends each machine its own copy.
