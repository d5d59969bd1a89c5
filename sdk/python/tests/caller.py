"""The caller of the conformance tests, as test/conformance/clients_test.go has it in Go."""

import os
import sys

from tessel import Again, Client, OutcomeUnknown, Refusal

client = Client(sys.argv[1], credential=os.environ.get("TESSEL_CREDENTIAL"), timeout=180)
again: Again | None = None

for line in sys.stdin:
    try:
        receipt = client.send("yard/probe/p", "run", {}, request_id="r", again=again if line.strip() == "true" else None)
        again, end = receipt.again, str(receipt.status)
    except OutcomeUnknown as unknown:
        again, end = unknown.again, "UNKNOWN"
    except Refusal as refusal:
        again, end = None, f"refused {refusal.code}"
    print(end, flush=True)
