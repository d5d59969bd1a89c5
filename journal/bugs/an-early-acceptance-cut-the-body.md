# An early 2xx fulfilled a commitment whose body was not sent

**Found** by a model's test run on real processes. A target that answered 202 on seeing the headers got 0 to 892 KB of each 900 KB body, and all ten commitments were fulfilled.
A reading of the code added that a 2xx also counted after the write of a small body had failed.

**Cause.** The call ended with its reply, and closed the socket under the goroutine that was writing the body.

**Fix.** A 2xx counts only once the write has ended well and, on Linux, the target's machine has acknowledged every byte. Otherwise the outcome is unknown.
Waiting for the write alone is not enough: a socket's buffer takes a whole megabyte on loopback. A refusal still ends the call at once.
Whether the target's program reads what its machine took cannot be seen from here.

**Cost.** One system call for each call that succeeds. A target that answers 2xx and hangs up without taking a large body now leaves that call in doubt.

**Tests.** `builtin.TestATargetThatAcceptsACallEarlyStillGetsItsWholeBody`, `builtin.TestAnEarlyAcceptanceOfABodyThatNeverArrivesIsUnknown`, `builtin.TestAnAcceptanceAfterASmallBodyFailedToLeaveIsUnknown`.
