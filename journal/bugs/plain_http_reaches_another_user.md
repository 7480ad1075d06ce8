# Plain HTTP reached another user's port

- **Found by** an independent tester (a model). Script: plain_http_reaches_another_user.py.
- **Showed as** requests sent to another Unix user's listener, if the URL said `127.1`, `0.0.0.0` or the machine's name.
- **Cause.** The client asked who listens only if the URL's text was a loopback address.
- **Fix.** It asks whenever the connection has reached loopback or its own address.
- **Tests.** `LocalUser.OfAServerIsCheckedHoweverItsHostIsSpelled`.
- **Cost.** Two system calls for each new connection without TLS.
