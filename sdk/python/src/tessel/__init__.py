"""A client of Tessel. docs/python.md in its repository is the guide."""

from ._client import Client
from ._errors import Again, OutcomeUnknown, Refusal
from ._json import JSON
from ._messages import (
    Commitment,
    CommitmentState,
    Description,
    Entry,
    Event,
    FeedPage,
    Receipt,
    Reported,
    Settlement,
    State,
    Summary,
)

__all__ = [
    "JSON",
    "Again",
    "Client",
    "Commitment",
    "CommitmentState",
    "Description",
    "Entry",
    "Event",
    "FeedPage",
    "OutcomeUnknown",
    "Receipt",
    "Refusal",
    "Reported",
    "Settlement",
    "State",
    "Summary",
]
