"""The record of a run: what each client sent and got, and each fault, on one monotonic clock."""

import asyncio
import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

# Every event has "t" (seconds) and "event" (its kind).
Event = dict[str, Any]


class Record:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.start_time = time.monotonic()
        self.selections: dict[tuple[str, ...], list[Event]] = {}

    @classmethod
    def load(cls, path: Path) -> "Record":
        with path.open() as lines:
            return cls([json.loads(line) for line in lines])

    def save(self, path: Path) -> None:
        with path.open("w") as output:
            output.writelines(json.dumps(event) + "\n" for event in self.events)

    def get_time(self) -> float:
        return time.monotonic() - self.start_time

    def add_event(self, kind: str, /, **fields: Any) -> Event:
        event = {"t": self.get_time(), "event": kind, **fields}
        self.events.append(event)
        self.selections.clear()
        return event

    def select_events(self, *kinds: str) -> Iterator[Event]:
        if kinds not in self.selections:
            self.selections[kinds] = [event for event in self.events if event["event"] in kinds]
        return iter(self.selections[kinds])

    async def measure_lag(self) -> None:
        """Records stalls of this process, which delay every timestamp in the record."""
        while True:
            due_time = self.get_time() + 0.02
            await asyncio.sleep(0.02)
            if (lag_s := self.get_time() - due_time) > 0.05:
                self.add_event("lag", lag_s=lag_s)
