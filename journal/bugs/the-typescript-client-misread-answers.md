# The TypeScript client misread answers

**Found by** a model's test run on real processes, and the last three by its reading of the code.

**How it showed.**

- A label of 18 digits came back as another number.
- Asked at a server of version 4, `state` said that a subject had no journal.
- A state of 700 KB could not be read at 50 KB a second, and a wait for settlements began anew at each server.
- A proxy's error with a `code` passed for a final refusal.
- `report` dropped `pending` and `provisional`.
- A wait for settlements stayed with a frozen server for all of its time.

**Cause.** The client parsed the whole receipt, where bytes that happen to be JSON are inline. It went by `code` alone, which is `not_found` for an unknown route too.

**Fix.** An answer is cut from the receipt's text. It is parsed only if its numbers lose nothing, and `answerText` always has it whole.
Each call knows the form of its success, and a refusal needs all of its fields. A missing route is `unavailable`, so the next server is asked.
While it waits for settlements, the client asks for `/healthz` each second, and takes any answer as a sign of life. So is each part of an answer. A later attempt waits only for the time that is left.

**What failed, or was not taken.** Always giving text would be plainer, but would break callers that read an answer's fields.

**Cost.** Those probes. An answer with a number that JavaScript cannot hold is now text.

**Tests.** In sdk/typescript/test: "a proxy's answer is not taken for the site's", "a server that lacks a route says nothing of subjects or commitments", "an answer's digits come back as they were",
"a wait for settlements leaves a frozen server, with the time that is left", and "an answer that is still arriving is not asked for again".
