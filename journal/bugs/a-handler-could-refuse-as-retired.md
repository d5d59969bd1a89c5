# A handler could refuse as `retired`

**Found by** a model's test run on real processes, once.

**How it showed.** A handler refused with the code `retired`. Its caller got 410, as if the subject had ended for good.

**Cause.** Only the runtime's retryable codes were reserved.

**Fix.** `retired` is reserved too, in Go and in TypeScript. A handler that uses it fails.

**Cost.** An application that has a code of that name must rename it. The other final codes stay free, since applications have fair uses for such as `not_found`.

**Tests.** `kind.TestAHandlerCannotSayThatItsSubjectHasRetired`.
