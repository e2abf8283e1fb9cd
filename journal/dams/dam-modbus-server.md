# The dam frames its own Modbus answers

**The problem.** The first version served the registers with `tokio-modbus` 0.17, which the gauge
uses as a client. Its server decodes a whole request before the service can refuse it, so we read
the decoder. "Write multiple coils" indexes the data by a count that it does not check against the
length. The seven bytes `0f 0000 0009 01 00` made it panic when tried. Release builds abort on a
panic, so anybody on the controller's network could have stopped the dam with one packet.

**Options.**

- *Screen frames in front of the library.* The screen has to parse the header and the function,
  which is most of a read-only server already.
- *Unwind instead of aborting.* It changes how every station fails, to hide one bug.
- *Frame functions 3 and 4 here* (chosen): some 40 lines that index nothing by a client's number.
  It also made the bound on connections simple, which the library's accept loop does not offer.

A library is the rule in this project, and this exception should end when the bug is fixed there.
`interop/test_dam.py` reads the registers with `mbpoll`, and sends that packet among 300 random ones.

**Who makes room.** At first a 33rd connection closed the oldest, which is the controller's. Closing
the longest idle fails too, since 32 connections fit between two polls, and counting by address alone fails
on a local network, where addresses are free. So the address with the most gives way, and among
equals the newest, unless one has been silent for a minute. With 32 addresses a stranger can still keep
displacing a controller that arrives after it. Only a firewall stops that.
