# `init` accepted a name with which no cluster could start

- **Found by** an independent tester (a model). Script: `init_accepts_a_name_that_cannot_start.py`.
- **Showed as** an etcd that exited at once, after `init --coordinators c1.lab.test.` had succeeded. Release 0.2.0 has it too.
- **Cause.** The final dot went into the authority's name constraints, which etcd can't parse.
- **Fix.** `init` refuses a coordinator's name with an empty label, before it writes anything. Dropping the dot would change how the name resolves.
- **Test.** `test_init_refuses_a_coordinators_name_that_no_certificate_can_have`.
