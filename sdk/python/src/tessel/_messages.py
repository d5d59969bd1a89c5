"""What the client gives back. A field `raw` has the whole of the API's message, with the fields that have no place here."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, Literal, TypeAlias

from ._errors import Again
from ._json import JSON, Body, data_in

CommitmentState: TypeAlias = Literal["OPEN", "FULFILLED", "CANCELLED", "IN_DOUBT"]


@dataclass(frozen=True)
class Settlement:
    state: CommitmentState | None
    """OPEN, IN_DOUBT or None if the wait for it ran out."""
    basis: str
    by: str
    reason: str
    answer: "JSON | bytes"
    """What the outside system answered."""


@dataclass(frozen=True)
class Receipt:
    status: Literal["SAVED", "QUEUED", "PROVISIONAL", "REJECTED"]
    """Only a tractor gives the last two, and only Client.outcome the last."""
    position: int
    reply: "JSON | bytes"
    commitments: list[str]
    settlements: list[Settlement]
    again: Again


@dataclass(frozen=True)
class State:
    data: "JSON | bytes"
    version: int
    position: int
    hash: str
    provisional: bool


@dataclass(frozen=True)
class Event:
    type: str
    version: int
    data: "JSON | bytes"


@dataclass(frozen=True)
class Entry:
    subject: str
    position: int
    hash: str
    epoch: int
    time: datetime | None
    events: list[Event]
    trace: Mapping[str, str]
    """The trace context that its step was taken in, as OpenTelemetry's `extract` takes it. It may be empty."""
    raw: Mapping[str, Any] = field(repr=False)


@dataclass(frozen=True)
class FeedPage:
    entries: list[Entry]
    cursor: str
    """Store it together with what you make of the entries."""
    caught_up: bool
    behind: int


@dataclass(frozen=True)
class Commitment:
    subject: str
    id: str
    state: CommitmentState
    action: str
    data: "JSON | bytes"
    idempotency_key: str
    deadline: datetime | None
    doubt: str
    settlement: Settlement | None
    raw: Mapping[str, Any] = field(repr=False)


@dataclass(frozen=True)
class Summary:
    subject: str
    position: int
    epoch: int
    holder: str | None
    owes_count: int
    retired: bool
    labels: Mapping[str, str]
    due: datetime | None
    raw: Mapping[str, Any] = field(repr=False)


@dataclass(frozen=True)
class Description(Summary):
    owes: list[Commitment]
    """It may be cut short; owes_count is whole."""


@dataclass(frozen=True)
class Reported:
    state: CommitmentState | None
    """The commitment's, as it stands."""
    pending: bool
    """The report is kept, and waits for the subject's holder. It need not be sent again."""
    provisional: bool
    """It is only on a tractor's disk so far."""
    cancel_requested: bool
    """The work is no longer wanted. If it can be stopped, stop it and report FAILED."""


def _time(text: str | None) -> datetime | None:
    return datetime.fromisoformat(text) if text else None


def _number(body: Body, name: str) -> int:
    return int(body.get(name, 0))


def settlement_of(body: Body) -> Settlement:
    return Settlement(body.get("state"), body.get("basis", ""), body.get("by", ""), body.get("reason", ""), data_in(body))


def receipt_of(body: Body, again: Again) -> Receipt:
    settlements = [settlement_of(each) for each in body.get("settlements", [])]
    return Receipt(body["status"], _number(body, "position"), data_in(body), body.get("commitments", []), settlements, again)


def state_of(body: Body) -> State:
    return State(data_in(body), _number(body, "version"), _number(body, "position"), body.get("hash", ""), body.get("provisional", False))


def entry_of(subject: str, linked: Body) -> Entry:
    entry = linked["entry"]
    return Entry(
        subject=subject,
        position=_number(entry, "position"),
        hash=linked["hash"],
        epoch=_number(entry, "epoch"),
        time=_time(entry.get("time")),
        events=[Event(event.get("type", ""), _number(event, "version"), data_in(event)) for event in entry.get("events", [])],
        trace=entry.get("trace", {}),
        raw=entry,
    )


def feed_page_of(body: Body) -> FeedPage:
    entries = [entry_of(each["subject"], each) for each in body.get("entries", [])]
    return FeedPage(entries, body["cursor"], body.get("caught_up", False), _number(body, "behind"))


def commitment_of(body: Body) -> Commitment:
    promise = body.get("promise", {})
    return Commitment(
        subject=body["subject"],
        id=body["id"],
        state=body["state"],
        action=promise.get("action", ""),
        data=data_in(promise),
        idempotency_key=body.get("idempotency_key", ""),
        deadline=_time(promise.get("deadline")),
        doubt=body.get("doubt", ""),
        settlement=settlement_of(body["settlement"]) if "settlement" in body else None,
        raw=body,
    )


def summary_of(body: Body) -> Summary:
    return Summary(
        subject=body["subject"],
        position=_number(body, "position"),
        epoch=_number(body, "epoch"),
        holder=body.get("holder", {}).get("name"),
        owes_count=_number(body, "owes_count"),
        retired=body.get("retired", False),
        labels=body.get("labels", {}),
        due=_time(body.get("due", {}).get("by")),
        raw=body,
    )


def description_of(body: Body) -> Description:
    return Description(**vars(summary_of(body)), owes=[commitment_of(each) for each in body.get("owes", [])])


def reported_of(body: Body) -> Reported:
    return Reported(body.get("state"), body.get("pending", False), body.get("provisional", False), body.get("cancel_requested", False))
