# Starting and stopping a thousand processes

**Which process does a pid file name?** The file outlives its process, numbers are reused, and a
copied directory carries the original's pid files. Options:

- Trust the number: `down` could kill a stranger.
- Compare the program's name: a copy would stop the original, since both run `basin`.
- Have each process hold a lock on its pid file. Sound, but `down` could not stop anything that
  forgot to, and a lock says nothing of which number holds it.
- Require the command line to name the configuration that lies beside the pid file, and tell the
  process from a successor by its start time. **Chosen**; the price is that it reads Linux's `/proc`.

A zombie counts as ended only once its other threads have gone, because they hold its sockets, and
`up` straight after `down` needs the ports.

**When has a process started?** Connecting to its port proves nothing if a stranger has the port,
which is the commonest failure. So a process writes its pid file after it has read its files and
bound its ports, and `up` waits for that or for its exit, and then quotes its log. The others are left
running: a basin exists to carry on without a few.

**How does the demo leave nothing behind after `kill -9`?** A parent-death signal needs `unsafe`
between fork and exec, or help from each child, and removes no directory. Instead a second process
owns the basin and reads a pipe from the demo. The kernel closes the pipe however the demo ends.

**Free ports for the demo and the tests.** My first version probed a random range, trusting chance
to keep callers apart. It passed every run, but some twenty tests probe before any of them binds, and
by the birthday count that is a clash in up to a third of runs. Ranges are now claimed with abstract
sockets, which work across processes and need no clearing up.
