# Coordinators without etcd took the processors that etcd needed to start

- **Found by** a model, when `test_five_coordinators_replace_a_disk_while_another_machine_is_down` failed once beside other tests on three cores.
- **Showed as** a new cluster of five that hadn't begun after 60 s, since its stores gave "no answer in 2 s". Four such clusters on three cores all stuck.
- **Cause.** Each waiting read asked every member every 20 ms, and a coordinator has a read waiting for each storage node. One of five used 43% of a core while it had no etcd.
- **Fix.** The pause grows with the time for which a member has failed, up to 200 ms.
- **Test.** `EtcdOutage.AMemberThatKeepsFailingIsAskedLessOften`.
- **Cost.** The end of an outage of over a second is noticed up to 200 ms later.
- **A wrong guess.** The one message and the empty logs looked like a deadlock. Stacks showed none: the message is printed only when it changes.
