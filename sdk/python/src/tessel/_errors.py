"""How a call fails."""

from dataclasses import dataclass


class Refusal(Exception):
    """A call did not run, or a request's handler refused it. Branch on its code."""

    def __init__(self, code: str, reason: str, retryable: bool = False, provisional: bool = False) -> None:
        super().__init__(code, reason, retryable, provisional)
        self.code = code
        self.reason = reason
        self.retryable = retryable
        """Only this attempt did not run, and a later one may."""
        self.provisional = provisional
        """A tractor's handler refused, and that is not yet saved."""

    def __str__(self) -> str:
        return f"{self.code}: {self.reason}"


@dataclass(frozen=True)
class Again:
    """Makes a send the retry of a request that may have run. Its fields can be stored, for another process."""

    request_id: str
    first_sent_unix_ms: int | None = None
    dated_by_client: bool = False
    """That time is only when a client first had the id, and another may have sent it before."""


class OutcomeUnknown(Exception):
    """The client gave up, and the request may have run. Send it once more with `again`, and it runs once at most."""

    def __init__(self, again: Again, last: Refusal) -> None:
        super().__init__(again, last)
        self.again = again
        self.last = last
        """How the last attempt ended."""

    def __str__(self) -> str:
        return f"request {self.again.request_id} may have run: {self.last}"
