"""The promises that a pin is stored when set_pinned replies, and that screens merge their pins."""

from collections.abc import Iterator

from record import Record
from timeline import Timeline


class PinChecks:
    def __init__(self, record: Record, timeline: Timeline) -> None:
        self.record = record
        self.screens = timeline.screens

    def find_wrong_reads(self, kind: str) -> Iterator[str]:
        """A screen has its own changes, and after a merge the latest change of each feed."""
        latest_changes: dict[int, bool] = {}
        tables: dict[int, dict[int, bool]] = {screen: {} for screen in self.screens}
        for event in self.record.select_events("pin_change", "pins_restored", "pins_merged"):
            table = tables[event["device"]]
            if event["event"] == "pin_change":
                table[event["source"]] = latest_changes[event["source"]] = event["pinned"]
            elif event["event"] == "pins_merged":
                table |= latest_changes
            expected_sources = sorted(source for source, is_pinned in table.items() if is_pinned)
            if event["event"] == kind and event["sources"] != expected_sources:
                yield f"expected {expected_sources}: {event}"

    def check_pin_durable(self) -> Iterator[str]:
        """No disk is full while pins change, so each reply must be durable."""
        yield from (str(e) for e in self.record.select_events("pin_change") if not e["durable"])
        yield from self.find_wrong_reads("pins_restored")

    def check_pin_merge(self) -> Iterator[str]:
        return self.find_wrong_reads("pins_merged")
