"""The alert promises. Each check yields one description for each violation."""

import math
from collections import defaultdict
from collections.abc import Iterator

from record import Event, Record
from timeline import Timeline

DEADLINE_S = 5
# Twice the documented interval between retries of a failed write.
WRITE_RETRY_MARGIN_S = 2


class AlertChecks:
    def __init__(self, record: Record, timeline: Timeline) -> None:
        self.record = record
        self.timeline = timeline
        self.submits: dict[int, Event] = {}
        self.saves: dict[int, Event] = {}
        for event in record.select_events("alert_submit", "alert_saved"):
            table = self.submits if event["event"] == "alert_submit" else self.saves
            table.setdefault(event["key"], event)
        self.shows: dict[tuple[int, int], list[Event]] = defaultdict(list)
        self.show_times: dict[int, dict[tuple[int, int], float]] = defaultdict(dict)
        for event in record.select_events("alert_show"):
            disk = timeline.get_disk(event["device"], event["t"])
            self.shows[disk].append(event)
            self.show_times[event["key"]].setdefault(disk, event["t"])
        self.volatile_entries = {
            (disk, show["key"])
            for disk, shows in self.shows.items()
            for show in shows
            if not show["durable"]
        }
        self.losses = list(record.select_events("disk_lost", "writes_lost"))

    def count_losses(self, device: int, time: float) -> int:
        """Counts lost disks and restarts with a disk that refuses writes to the reserve too."""
        return sum(loss["device"] == device and loss["t"] <= time for loss in self.losses)

    def check_alert_saved_early(self) -> Iterator[str]:
        for event in self.record.select_events("alert_saved"):
            sender, disks = event["device"], set(event["disks"])
            screens = disks & self.timeline.screens
            is_saved = screens - {sender} or (sender in disks and len(disks) >= 3)
            if not is_saved or (event["status"] == "delivered" and not screens):
                yield f"reported without enough copies: {event}"

    def check_alert_not_saved(self) -> Iterator[str]:
        """The deadline runs from the last submission before the first report."""
        last_submits = {
            event["key"]: event
            for event in self.record.select_events("alert_submit")
            if event["t"] <= self.saves.get(event["key"], event)["t"]
        }
        for key, submit in last_submits.items():
            sender, start = submit["device"], submit["t"]
            saved_time = self.saves[key]["t"] if key in self.saves else math.inf
            kills = (e for e in self.record.select_events("kill") if e["device"] == sender)
            if saved_time <= start + DEADLINE_S:
                continue
            end = min([saved_time, *(kill["t"] for kill in kills if kill["t"] > start)])
            peers = {
                peer
                for peer in self.timeline.devices
                for time in self.timeline.find_window_ends(sender, peer, start, DEADLINE_S)
                if peer != sender
                and time < end
                and not self.timeline.is_disk_full(peer, time - DEADLINE_S, time)
            }
            has_quorum = len(peers) >= 2 and not self.timeline.is_disk_full(
                sender, end - DEADLINE_S, end
            )
            if has_quorum or peers & self.timeline.screens:
                yield f"alert {key} of device {sender} at {start:.2f} s: saved at {saved_time:.2f}"

    def check_alert_missed(self) -> Iterator[str]:
        for key, saved in self.saves.items():
            for device in self.timeline.devices:
                for due_time in sorted(self.find_due_times(key, saved["t"], device)):
                    time = self.show_times[key].get(self.timeline.get_disk(device, due_time))
                    if time is None or time > due_time:
                        yield f"alert {key} at device {device}: due {due_time:.2f} s, shown {time}"
                        break

    def find_due_times(self, key: int, saved_time: float, device: int) -> Iterator[float]:
        for disk, held_time in self.show_times[key].items():
            start = max(saved_time, held_time)
            for time in self.timeline.find_window_ends(device, disk[0], start, DEADLINE_S):
                has_lost_entry = (disk, key) in self.volatile_entries and (
                    self.count_losses(disk[0], held_time) != self.count_losses(disk[0], time)
                )
                if self.timeline.get_disk(disk[0], time) == disk and not has_lost_entry:
                    yield time

    def check_alert_lost(self) -> Iterator[str]:
        """Every final log has every saved alert, unless each disk that held the alert was lost."""
        logs = {
            event["device"]: event["entries"] for event in self.record.select_events("final_log")
        }
        for device in self.timeline.devices:
            keys = [entry["key"] for entry in logs.get(device, [])]
            if not self.is_log_as_shown(device, keys):
                yield f"the final log of device {device} differs from what its client was given"
            for key in self.saves.keys() - keys:
                if any(
                    self.timeline.get_disk(holder, self.saves[key]["t"])
                    == self.timeline.get_final_disk(holder)
                    for holder in self.saves[key]["disks"]
                ):
                    yield f"saved alert {key} is not in the final log of device {device}"

    def is_log_as_shown(self, device: int, keys: list[int]) -> bool:
        """A restart can move an unwritten entry towards the end, or remove it if it was unsaved."""
        shows = self.shows[self.timeline.get_final_disk(device)]
        unwritten_keys = {show["key"] for show in shows if self.is_unwritten_at_kill(show)}
        shown_keys = [show["key"] for show in shows if show["key"] not in unwritten_keys]
        written_keys = [key for key in keys if key not in unwritten_keys]
        indexes = {key: index for index, key in enumerate(keys)}
        if written_keys != shown_keys or len(indexes) != len(keys):
            return False
        last_written_index = -1
        for key in (show["key"] for show in shows if show["key"] in indexes):
            if key not in unwritten_keys:
                last_written_index = indexes[key]
            elif indexes[key] < last_written_index:
                return False
        return True

    def is_unwritten_at_kill(self, show: Event) -> bool:
        if show["durable"]:
            return False
        device = show["device"]
        kills = self.record.select_events("kill")
        kill_time = next(e["t"] for e in kills if e["device"] == device and e["t"] >= show["t"])
        retry_time = kill_time - WRITE_RETRY_MARGIN_S
        return show["t"] > retry_time or self.timeline.is_disk_full(device, retry_time, kill_time)

    def check_alert_durable(self) -> Iterator[str]:
        for event in self.record.select_events("alert_show"):
            if event["durable"] and not event["stored"]:
                yield f"marked durable, but not in the log files: {event}"

    def check_alert_holder(self) -> Iterator[str]:
        """Every copy of an alert, exported ones too, names its sender's holder at submission."""
        holders: dict[int, set[str | None]] = defaultdict(set)
        for submit in self.record.select_events("alert_submit"):
            holders[submit["key"]].add(submit["holder"])
        entries = list(self.record.select_events("alert_show", "alert_urgent"))
        entries += [e for log in self.record.select_events("final_log") for e in log["entries"]]
        names: dict[str, str] = {}
        for entry in entries:
            name, expected = entry["sender_name"], holders[entry["key"]]
            if names.setdefault(entry["id"], name) != name or not expected & {name, None}:
                yield f"expected {expected}, first shown as {names[entry['id']]}: {entry}"
        for row in self.record.select_events("export_row"):
            if row["kind"] == "alert" and names.get(row["subject"], row["name"]) != row["name"]:
                yield f"expected {names[row['subject']]}: {row}"

    def check_alert_duplicate(self) -> Iterator[str]:
        for disk, shows in self.shows.items():
            for show in shows:
                if show["t"] != self.show_times[show["key"]][disk]:
                    yield f"alert {show['key']} again at device {disk[0]} at {show['t']:.2f} s"

    def check_alert_id(self) -> Iterator[str]:
        ids: dict[int, str] = {}
        keys: dict[str, int] = {}
        for event in self.record.select_events("alert_saved", "alert_show", "alert_urgent"):
            key, alert_id = event["key"], event["id"]
            if ids.setdefault(key, alert_id) != alert_id or keys.setdefault(alert_id, key) != key:
                yield f"alert {key} has ID {alert_id} at device {event['device']}; first {ids[key]}"

    def check_alert_content(self) -> Iterator[str]:
        for show in self.record.select_events("alert_show", "alert_urgent"):
            submit = self.submits.get(show["key"], {})
            expected = [submit.get(name) for name in ("device", "text", "emergency")]
            if [show["sender"], show["text"], show["emergency"]] != expected:
                yield f"differs from the submitted alert: {show}"

    def check_alert_order(self) -> Iterator[str]:
        """An inversion needs a loss of the sender's disk between the alerts, and the late mark."""
        final_logs = (
            [entry | {"device": log["device"]} for entry in log["entries"]]
            for log in self.record.select_events("final_log")
        )
        for shows in [*self.shows.values(), *final_logs]:
            earlier_keys: dict[int, list[int]] = defaultdict(list)
            for show in (show for show in shows if show["key"] in self.submits):
                key, keys = show["key"], earlier_keys[show["sender"]]
                disk = self.get_sender_disk(key)
                if any(
                    k > key and (not show["late"] or self.get_sender_disk(k) == disk) for k in keys
                ):
                    yield f"alert {key} follows {max(keys)} at device {show['device']}"
                elif show["late"] and all(self.get_sender_disk(k) == disk for k in keys):
                    yield f"alert {key} is marked late without cause at device {show['device']}"
                keys.append(key)

    def check_alert_true_order(self) -> Iterator[str]:
        """Others show no late mark for an alert that the sender's neighbors had at its restart."""
        for show in self.record.select_events("alert_show"):
            sender, key = show["sender"], show["key"]
            if show["late"] and show["device"] != sender:
                loss_times = [
                    loss["t"]
                    for loss in self.losses
                    if loss["device"] == sender and self.submits[key]["t"] < loss["t"] < show["t"]
                ]
                if all(self.is_held_by_neighbors(key, sender, time) for time in loss_times):
                    yield f"alert {key} is late at device {show['device']} at {show['t']:.2f} s"

    def is_held_by_neighbors(self, key: int, sender: int, loss_time: float) -> bool:
        starts = (e["t"] for e in self.record.select_events("up") if e["device"] == sender)
        start = next(time for time in starts if time > loss_time)
        return all(
            self.timeline.is_connected(peer, peer, loss_time, start)
            and self.timeline.is_connected(sender, peer, start, start + 1)
            and self.show_times[key].get(self.timeline.get_disk(peer, start), math.inf) < loss_time
            for peer in self.timeline.neighbors[sender]
        )

    def get_sender_disk(self, key: int) -> int:
        return self.count_losses(self.submits[key]["device"], self.submits[key]["t"])

    def check_alert_current(self) -> Iterator[str]:
        """A restarted node is not current before it has what all its neighbors had at its start."""
        start_times: dict[int, float] = {}
        for event in self.record.select_events("start", "alerts_current"):
            device, time = event["device"], event["t"]
            if event["event"] == "start":
                start_times[device] = time
            elif (start_time := start_times.pop(device, None)) is not None:
                disk = self.timeline.get_disk(device, time)
                peer_disks = [
                    self.timeline.get_disk(n, time) for n in self.timeline.neighbors[device]
                ]
                missing_keys = [
                    key
                    for key, times in self.show_times.items()
                    if times.get(disk, math.inf) > time
                    and all(times.get(peer, math.inf) < start_time for peer in peer_disks)
                ]
                if missing_keys:
                    yield f"device {device} is current at {time:.2f} s without {missing_keys}"
