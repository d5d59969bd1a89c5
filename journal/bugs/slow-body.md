# A body that was held up was refused for good

**Found by** a model's test run on real processes.

**How it showed.** A `POST` whose end came 30 s late got `invalid`, though the same request was saved before or after.

**Cause.** Every failure to read a body was `invalid`.

**Fix.** It is `unavailable`: this attempt did not run, and nothing is known of the request.

**Cost.** None.

**Test.** `TestABodyThatIsHeldUpIsNotRefusedForGood`. `TestUnfinishedBodiesAreBoundedInAll` had expected the wrong code.
