# A docked tractor's large request never crossed a slow link

**Found by** a model's test run on real processes. 900 KB that a docked tractor forwarded at 60 KB/s ended `unknown` at every try.

**Cause.** Other hops had been given time for a request's data, and this one had not. The tractor gave up after 10 s. With that mended, the test showed that the server refused the request as over 10 s old.

**Fix.** Both ends use the same allowances as the other hops.

**Cost.** Such a request may be up to 20 s older when the server takes it.

**Test.** `edge.TestADockedTractorForwardsALargeRequestOverASlowLink`.
