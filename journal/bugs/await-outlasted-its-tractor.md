# `Tractor.Await` outlasted its tractor

**Found by** a model's test run on real processes. A program awaited an offline step and stopped its tractor. The call still blocked 40 s later.

**Cause.** It waited only for the verdict or its caller's context, and a stopped tractor gets no verdict.

**Fix.** The tractor's end cancels the wait, which is refused as `unavailable`. The same program now exits at once.

**Cost.** None. The receipt can be awaited again after the next start.

**Test.** `edge.TestAWaitForAVerdictEndsWithItsTractor`.
