"""The API's JSON, and applications' data within it."""

import base64
import json
from decimal import Decimal, InvalidOperation
from typing import Any, TypeAlias

JSON: TypeAlias = "bool | int | float | Decimal | str | list[JSON] | dict[str, JSON] | None"
"""A number is a Decimal only if an int or a float would not keep it."""

Body: TypeAlias = dict[str, Any]


def _integer(text: str) -> int | Decimal:
    try:
        return int(text)
    except ValueError:  # Python limits the digits, and one such event must not stop a feed.
        return Decimal(text)


def _fraction(text: str) -> float | Decimal:
    rounded = float(text)
    try:
        exact = Decimal(text)
    except InvalidOperation:  # Its exponent has over 18 digits.
        return rounded
    return rounded if Decimal(repr(rounded)) == exact else exact


_decoder = json.JSONDecoder(parse_int=_integer, parse_float=_fraction)


def parse(text: bytes) -> Body:
    """Raises ValueError unless the text is an object."""
    try:
        body = _decoder.decode(text.decode())
    except RecursionError as error:
        raise ValueError("the answer is nested too deeply") from error
    if not isinstance(body, dict):
        raise ValueError("the answer is not a JSON object")
    return body


def data_in(body: Body) -> "JSON | bytes":
    """Gives a message's data: its value if it is JSON, or else its bytes."""
    if "data" in body:
        value: JSON = body["data"]
        return value
    return base64.b64decode(body["data_base64"]) if "data_base64" in body else None


def encode(data: object) -> str:
    """Gives the value of a field data_base64, which the server keeps byte for byte."""
    if data is None:
        return ""
    if not isinstance(data, bytes | bytearray):
        data = json.dumps(data, ensure_ascii=False, allow_nan=False, separators=(",", ":")).encode()
    return base64.b64encode(data).decode()
