# A log that is not read

Each line was written by the goroutine that logged it. With standard error a full pipe, a subject's turn, a new link and the failure detector each stopped at their next line,
while the probes still passed. With the pipe closed, Go ended the process by `SIGPIPE`.

Lines now go through a bounded queue. It wraps the handler and not the writer, so that an application's own `Log` cannot stall the runtime either.
The price is that values are turned into text before they wait, since their owners may change them, and that a crash can lose the last lines.

`signal.Notify` takes `SIGPIPE`. `signal.Ignore` would pass to the children of the program. A duplicate of the descriptor would not cover an application's own handler.

The last error of `tessel serve` went to the same pipe, so a server that had failed would never exit, and never be restarted. That write is now given up.
