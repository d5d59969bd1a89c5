# The form of Idempotency-Key

The IETF's draft (draft-ietf-httpapi-idempotency-key-header-07, section 2.1) makes the value a String of RFC 8941, so it has quotes. The
first release took and sent it bare. A caller that followed the draft got an id with quotes in it, and `GetOutcome` did not find the id that it expected.

## Taking it

Both forms are now taken. Simply dropping the quotes would make a retry that spans the upgrade run twice, since its first attempt is
remembered under the id with quotes. So a quoted key is first looked up in that form. That costs one read, and only requests with a quoted key pay it.
A tractor that is offline skips what it cannot look up, since it must go on recording.

## Sending it

Targets compare the header as they get it. If the form changed under them, a check for a call in doubt would ask about a key that they had
never seen, and they would rightly answer that it never ran. So bare stays the default, and `quote_key` is set for each target.
