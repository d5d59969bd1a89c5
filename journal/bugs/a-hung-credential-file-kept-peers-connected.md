# A hung read of the credential kept revoked peers connected

**Found by** a model's reading of the code, and then shown by a test with a disk that hangs.

**How it showed.** While a read of the credential or of the revocations hung, as on a network mount, no connection was closed for a revocation or an expiry. A list that came from a peer was neither passed on nor stored. If it was the credential, a new list in its own file was not read either.

**Cause.** One loop read both files, and then closed connections.

**Fix.** Each file has its own task, and a third closes connections every 2 s. A file that changes still closes them at once.

**Cost.** Two more goroutines. If both files change to a new authority together, one may be taken up 2 s after the other.

**Left.** A process that is told to stop still waits for such a read.

**Test.** Both cases of `pki.TestAFileThatHangsKeepsNobodyConnected` failed without the fix.
