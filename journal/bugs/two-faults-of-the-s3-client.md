# A dead HTTP/2 connection, and Object Lock

Giving a call up closes its connection in HTTP/1.1, but only resets its stream in HTTP/2. So behind a stuck proxy every later call went down the same dead connection, for 15 minutes or more.
Pings would notice, but on a slow link they wait behind uploads and would end sound connections. The client now speaks only HTTP/1.1, as Amazon's S3 does.
Setting the transport's protocols was not enough: the SDK had already put `h2` in the TLS settings, and the test's server then spoke HTTP/2 to a client that did not.

A bucket with Object Lock refuses a write without a checksum. The SDK's own are trailers, which some stores do not take, so each write has a `Content-MD5`. It costs one more read of the object.
