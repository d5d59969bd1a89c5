# A refused TLS 1.3 handshake passed for a call that was sent

**Found** by a model's test run on real processes. A target demanded a client certificate for 20 s, and 27 of 40 commitments fell in doubt for good, though its application saw none.

**Cause.** In TLS 1.3 the client speaks last, so its handshake succeeds, and the server's refusal comes in place of the reply.

**Fix.** A call counts as not sent if the server asked for a certificate, and the first thing read on that connection is the alert `certificate required` or `bad certificate`.
Alerts are authenticated, and a server that gives these has accepted no data. A bare close, or any other alert, proves nothing and stays in doubt.

**Cost.** A copy of the TLS settings for each connection.

**Test.** `builtin.TestATargetThatRefusesTheHandshakeForWantOfACertificateWasSentNothing`.
