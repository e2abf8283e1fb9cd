# ARM packages, and the units under systemd

**The problem.** Stations are ARM boxes, but the package was built only for its host, and the units had never been booted.

**What worked.** Debian 12's `rustc-web` 1.96 with `libstd-rust-web-dev` for each architecture, and Debian's cross compilers. No source had to change for 32 bits.
A build takes about 3 minutes on 16 busy cores. An arm64 and an armhf station, under `qemu-user`, founded a reach with a native one, and then signed without it.
In a `systemd-nspawn` container every role ran under its unit's whole sandbox at the first try, and came back after a reboot.

**Choices.** The manual and completions are made by running the new program under the emulator, since a second, native build would double the time.
The dependency on libc is read from the program's symbol versions, because `dpkg-shlibdeps` wants the foreign libraries installed.
`scripts/try-packages` is not in CI: it needs root, three release builds and a second toolchain.

**Not tried:** ARM hardware, and the units' system call filter on an ARM kernel.
