# Bug 445: a witness answered from another address than was dialled

**Found by** an independent test of the transport.

**How it showed.** A witness named by its machine's second address was never reached from behind a firewall.

**Cause.** A socket on every interface lets the routes pick the source.

**Fix.** Such a socket notes where each sender's packets came to, and answers from there.

**Tests.** `an_answer_comes_from_the_address_that_was_dialled`.

**Cost.** Such a witness makes one system call for each packet that it sends. That was not measured. One that is given an address is unchanged.
