"""The shift run's staff list, and the assignments that its requests must lead to."""

import math
from dataclasses import dataclass, field, replace

from record import Event, Record
from roster import DEVICE_IDS, PRIVATE_TALKGROUP, SCREEN_IDS, ZONES, get_talkgroups
from timeline import Timeline

PERSON_COUNT = 60
# A frame or alert may pass this long between a client and its node.
TRANSITION_MARGIN_S = 1


def get_code(person: int) -> str:
    """A member of a private talkgroup needs 12 characters."""
    return f"badge{person:07}"


def get_staff_id(person: int) -> str:
    return f"p{person}"


def get_person_talkgroups(person: int) -> list[str]:
    return [ZONES[person % 2]] + [PRIVATE_TALKGROUP] * (person % 3 != 0)


def format_shift_staff() -> str:
    rows = [
        f"{get_staff_id(p)},Steward {p},{' '.join(get_person_talkgroups(p))},{get_code(p)}"
        for p in range(PERSON_COUNT)
    ]
    return "\n".join(["staff_id,name,talkgroups,code", *rows, ""])


@dataclass(frozen=True)
class Assignment:
    """A guard's state. Its zone is the first talkgroup."""

    talkgroups: list[str]
    staff_id: str = ""
    is_suspended: bool = False

    def format_row(self) -> list[str | bool]:
        return [self.staff_id, self.talkgroups[0], self.is_suspended]


Table = dict[int, Assignment]


def create_table() -> Table:
    guard_ids = (device for device in DEVICE_IDS if device not in SCREEN_IDS)
    return {device: Assignment(get_talkgroups(device, False)) for device in guard_ids}


def apply_request(table: Table, request: Event) -> Table:
    """Requests are sequential and all nodes share a wall clock, so the latest one wins."""
    table, device, defaults = dict(table), request["target"], create_table()
    if request["operation"] == "sign_in":
        staff_id = get_staff_id(request["person"])
        assignment = Assignment(get_person_talkgroups(request["person"]), staff_id)
        for other in [d for d in table if table[d].staff_id == staff_id]:
            assignment, table[other] = table[other], defaults[other]
        table[device] = assignment
    elif request["operation"] == "sign_out":
        table[device] = defaults[device]
    elif request["operation"] == "move_guards":
        talkgroups = [request["zone"], *table[device].talkgroups[1:]]
        table[device] = replace(table[device], talkgroups=talkgroups)
    else:
        table[device] = replace(table[device], is_suspended=request["suspended"])
    return table


@dataclass
class TableVersion:
    """Some device may have the table from start_time until end_time."""

    table: Table
    start_time: float
    request: Event = field(default_factory=dict)
    end_time: float = math.inf


class ShiftTimeline(Timeline):
    """Talkgroups change by staff requests."""

    def __init__(self, record: Record) -> None:
        super().__init__(record)
        self.versions = [TableVersion(create_table(), -math.inf)]
        for event in record.select_events("staff_request", "staff_settled"):
            if event["event"] == "staff_request":
                table = apply_request(self.versions[-1].table, event)
                self.versions.append(TableVersion(table, event["t"], event))
            else:
                for version in self.versions[:-1]:
                    version.end_time = min(version.end_time, event["t"])

    def get_latest_version(self, time: float) -> TableVersion:
        return [version for version in self.versions if version.start_time <= time][-1]

    def list_assignments(self, device: int, time: float) -> list[Assignment]:
        """Lists each assignment that the guard may have within TRANSITION_MARGIN_S of time."""
        return [
            version.table[device]
            for version in self.versions
            if version.start_time - TRANSITION_MARGIN_S
            < time
            < version.end_time + TRANSITION_MARGIN_S
        ]

    def get_memberships(self, device: int, talkgroup: str, time: float) -> list[bool]:
        if device in SCREEN_IDS or talkgroup not in (*ZONES, PRIVATE_TALKGROUP):
            return [talkgroup in self.talkgroups[device]]
        return [talkgroup in a.talkgroups for a in self.list_assignments(device, time)]
