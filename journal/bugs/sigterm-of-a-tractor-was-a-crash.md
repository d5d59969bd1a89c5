# `SIGTERM` of a tractor was a crash

- **Found by** a model's test run on real processes.
- **How it showed.** A tractor exited 0 at once. A call with a second to go and a release that had never been sent were then in doubt. Another, with a chosen key, was cancelled by its check.
- **Cause.** `edge.Run` closed the tractor, which abandons its host's work.
- **Fix.** `Tractor.Stop`, which `Run` calls, releases nothing more, hands back what has not started, and waits for the outcome of each call to be on the disk. None of that needs a link. With one, it also waits 2 s at most for the upload.
- **Cost.** A stop can take a minute. What was handed back needs a link to be released again.
- **Test.** `edge.TestATractorThatIsStoppedPutsNothingInDoubt`.
