# A crowd of readers shut tractors out

**Found by** a model's test run. Version 5 has it too.

**How it showed.** Followers filled each server's connections while a tractor was in a lane. Its link was refused until its lease lapsed, and its provisional steps were rejected.

**Cause.** Callers and tractors shared one limit, and whoever came first had the place.

**Fix.** Callers get at most three quarters of a server's connections. Tractors may use any that are free.
Closing a caller's connection for each tractor would keep the callers' limit. But it breaks calls under way, and leaves a returning fleet only 32 places for its handshakes.

**Cost.** A server takes 6,144 callers' connections, for 8,192.

**Left.** An operator's command is a caller, so such a crowd still gets it refused as `overloaded`.

**Test.** `gateway.TestACrowdOfCallersLeavesConnectionsForTractors` failed without the fix.
