# A space in a target's query cancelled its commitments

**Found** by a model's test run, and shown on real processes. With `?crane=Quay 4` in its URL, a target's HTTP server answered 400 to every call, which cancels.

**Cause.** `net/url` escapes a path, but writes a query as it was given. So the space broke the request line.

**Fix.** The endpoint escapes in a query the spaces, double quotes, angle brackets and bytes beyond ASCII, as a browser does. Calls and checks share it. Refusing such a URL would have stopped servers whose targets accept it.

**Cost.** None: it is done once for each target.

**Test.** `builtin.TestAQueryIsEscapedWhereARequestLineCannotCarryIt`.
