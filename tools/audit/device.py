"""A node together with its clients."""

import asyncio
import random
from collections.abc import Coroutine
from typing import Any

from alert_client import AlertClient
from connection import Connection
from media_client import MediaRole, MediaSession
from venue import Node


class Device:
    """A node and its clients, which reconnect after each restart and outlive a pause."""

    def __init__(self, node: Node, alerts: AlertClient, roles: list[MediaRole], seed: int) -> None:
        self.node = node
        self.alerts = alerts
        self.roles = roles
        self.generator = random.Random(seed * 1000 + node.id)
        self.tasks: list[asyncio.Task[None]] = []

    async def start(self) -> None:
        await self.node.start()
        await self.start_clients()

    async def start_clients(self) -> None:
        connection = await Connection.open(self.node.create_socket())
        self.node.record.add_event("up", device=self.node.id)
        self.start_session(connection, self.alerts.run_session(connection))
        for role in self.roles:
            connection = await Connection.open(self.node.create_socket())
            session = MediaSession(self.node, role, connection, self.generator.getrandbits(32))
            self.start_session(connection, session.run())

    def start_session(self, connection: Connection, session: Coroutine[Any, Any, None]) -> None:
        def handle_end(task: asyncio.Task[None]) -> None:
            connection.writer.transport.abort()
            if not task.cancelled():
                detail = f"a connection ended: {task.exception()!r}"
                self.node.record.add_event("error", device=self.node.id, detail=detail)

        self.tasks.append(asyncio.create_task(session))
        self.tasks[-1].add_done_callback(handle_end)

    def stop_clients(self) -> None:
        """Ends the interval in which the timeline counts the device as running."""
        self.node.record.add_event("kill", device=self.node.id)
        # A cancelled session ends only at its next turn, and no alert may be submitted until then.
        self.alerts.connection = None
        while self.tasks:
            self.tasks.pop().cancel()

    async def kill(self) -> None:
        self.stop_clients()
        await self.node.kill()
