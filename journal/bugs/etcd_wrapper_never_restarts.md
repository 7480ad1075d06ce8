# Coordinators never restarted if `etcd` was a script that doesn't `exec`

- **Showed as** three coordinators that served after their first start, and after no other.
- **Cause.** The gate to etcd's peers opens once etcd's process has read its log, and it looked at the script's. Stops and kills went to the script too, so etcd outlived them.
- **Fix.** The real program is the descendant that has the log open for writing (`base/descendants.h`). It is watched, and gets the signal to stop. When either ends, all that the script started is killed and waited for. If the supervisor is killed, a pipe's end closes, and the kernel kills etcd. The gate's certificate is read from the script's input, which `etcd &` doesn't inherit.
- **Options that lost,** by reasoning. Refusing such a script would stop a coordinator of 0.4.1 at its upgrade. A process group for each etcd would escape a signal to the machine's group, and doesn't say which process to watch. A guardian process can be killed itself.
- **Test.** `test_etcd_is_followed_through_a_script_that_does_not_exec`, with four scripts.
- **Limits.** Descendants are looked for every 20 to 50 ms, so an etcd whose script or supervisor is killed within that time of its start can stay, and keep its ports. A script that leaves etcd behind and ends, or runs it as another user or in a container, isn't followed.
