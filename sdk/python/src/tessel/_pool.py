"""The connections to a client's servers, and what those need to be let in."""

import contextlib
import http.client
import ipaddress
import os
import threading
import time
from collections.abc import Iterator, Mapping

from ._connection import Address, Connection, Patience
from ._trust import Credential, Trust

_MOST_IDLE = 64
_LIST_BYTES, _LIST_SECONDS = 16 << 20, 30

Broken = (OSError, http.client.HTTPException, ValueError)
"""What an exchange may raise."""


class NotConnected(OSError):
    """Nothing was sent."""


class Pool:
    def __init__(self, trust: Trust | None, token: str | None) -> None:
        self._trust = trust
        self._token = token
        self._most_idle = _MOST_IDLE
        self._start()

    def _start(self) -> None:
        self._process = os.getpid()
        self._lock = threading.Lock()
        self._idle: dict[Address, list[Connection]] = {}
        # The edition of the revocations that each server was last asked for. One server's claim says nothing of another's list.
        self._editions: dict[Address, str] = {}
        self._fetching: set[Address] = set()

    @contextlib.contextmanager
    def exchange(
        self, address: Address, path: str, headers: Mapping[str, str], body: bytes | None, patience: Patience
    ) -> Iterator[http.client.HTTPResponse]:
        """Keeps the connection for another if the answer is read to its end."""
        connection = self._take(address, patience)
        try:
            if self._token and (self._trust or _is_loopback(address.host)):  # It is never sent where others could read it.
                headers = {**headers, "Authorization": f"Bearer {self._token}"}
            response = connection.exchange(path, headers, body, patience)
            self._notice(address, response.getheader("Tessel-Revocations"))
            yield response
        except BaseException:
            connection.close()
            raise
        with self._lock:
            idle = self._idle.setdefault(address, [])
            if response.isclosed() and not response.will_close and len(idle) < self._most_idle:
                idle.append(connection)
            else:
                connection.close()

    def close(self) -> None:
        """Those in use are closed as their exchanges end."""
        with self._lock:
            idle, self._idle, self._most_idle = self._idle, {}, 0
        for connections in idle.values():
            for connection in connections:
                connection.close()

    def _take(self, address: Address, patience: Patience) -> Connection:
        if self._process != os.getpid():  # After a fork, two processes would read each other's answers.
            self._start()
        while True:
            with self._lock:
                if not self._idle.get(address):
                    break
                connection = self._idle[address].pop()
            if connection.is_sound():
                return connection
            connection.close()
        try:
            return Connection(address, self._trust, patience)
        except Broken as error:
            raise NotConnected(error) from error

    def _notice(self, address: Address, edition: str | None) -> None:
        if edition is None or not isinstance(self._trust, Credential):
            return
        with self._lock:
            if self._editions.get(address) == edition or address in self._fetching:
                return
            self._fetching.add(address)
        threading.Thread(target=self._fetch_revocations, args=(self._trust, address, edition), daemon=True).start()

    def _fetch_revocations(self, credential: Credential, address: Address, edition: str) -> None:
        """If the list does not come, the server's next answer has it tried again."""
        patience = Patience(_LIST_SECONDS, time.monotonic() + _LIST_SECONDS)
        try:
            with contextlib.suppress(*Broken), self.exchange(address, "/v1/revocations", {}, None, patience) as response:
                credential.learn(response.read(_LIST_BYTES))
                self._editions[address] = edition
        finally:
            self._fetching.discard(address)


def _is_loopback(host: str) -> bool:
    try:
        address = ipaddress.ip_address(host)
    except ValueError:
        return host == "localhost"
    return address.is_loopback or address.is_unspecified
