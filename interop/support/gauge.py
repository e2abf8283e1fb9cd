"""A river gauge played by pymodbus, over TCP or a serial line."""

import asyncio
import contextlib
import json
import threading
from collections.abc import Iterator
from pathlib import Path

from pymodbus import FramerType
from pymodbus.constants import ExcCodes
from pymodbus.server import ModbusSerialServer, ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice

from .system import free_port, program, running, wait_for

UNIT = 17
LEVEL_ADDRESS, COUNTER_ADDRESS = 10, 20
INPUT_FUNCTION = 4


class Gauge:
    """A test changes these fields while the gauge is being read."""

    def __init__(self, link: str, value: int):
        self.link = link
        self.registers = [value]
        self.function = INPUT_FUNCTION
        self.delay_s = 0.0
        self.broken = False
        self.measuring = True

    def sensor(self, **changes) -> str:
        """The `[sensor]` table of a station that reads this gauge."""
        fields = {
            "kind": "modbus",
            "unit": UNIT,
            "table": "input",
            "address": LEVEL_ADDRESS,
            "format": "u16",
            "scale_mm": 1.0,
            "offset_mm": 0,
            "valid": [0, 20_000],
            "timeout_ms": 400,
        }
        if "counter_address" not in changes:
            # This river is perfectly still.
            fields["max_age_s"] = 3600
        lines = (f"{name} = {json.dumps(value)}\n" for name, value in (fields | changes).items())
        return f"[sensor]\nlink = {self.link}\n{''.join(lines)}"

    def device(self) -> SimDevice:
        registers = SimData(0, count=COUNTER_ADDRESS + 1, datatype=DataType.REGISTERS)
        return SimDevice(UNIT, [registers], action=self._on_read)

    async def _on_read(self, function, _start, _address, _count, registers, _written):
        registers[LEVEL_ADDRESS : LEVEL_ADDRESS + len(self.registers)] = self.registers
        registers[COUNTER_ADDRESS] += self.measuring
        await asyncio.sleep(self.delay_s)
        if function != self.function:
            return ExcCodes.ILLEGAL_FUNCTION
        return ExcCodes.DEVICE_FAILURE if self.broken else None


@contextlib.contextmanager
def _serving(make_server) -> Iterator[None]:
    listening, finished = threading.Event(), threading.Event()

    async def serve():
        server = make_server()
        await server.serve_forever(background=True)
        listening.set()
        await asyncio.to_thread(finished.wait)
        await server.shutdown()

    thread = threading.Thread(target=asyncio.run, args=[serve()])
    thread.start()
    try:
        wait_for("the gauge", listening.is_set)
        yield
    finally:
        finished.set()
        thread.join()


@contextlib.contextmanager
def tcp_gauge(value: int, link: str = "tcp") -> Iterator[Gauge]:
    port = free_port()
    gauge = Gauge(f'{{ {link} = "127.0.0.1:{port}" }}', value)
    framer, address = FramerType.SOCKET if link == "tcp" else FramerType.RTU, ("127.0.0.1", port)
    with _serving(lambda: ModbusTcpServer(gauge.device(), framer=framer, address=address)):
        yield gauge


@contextlib.contextmanager
def rtu_gauge(value: int, directory: Path) -> Iterator[Gauge]:
    """The line is a pair of pseudo-terminals, joined by socat."""
    near, far = directory / "station-tty", directory / "gauge-tty"
    line = f'device = "{near}", baud = 19200, parity = "none", stop_bits = 1'
    gauge = Gauge(f"{{ rtu = {{ {line} }} }}", value)
    with running(program("socat"), *(f"pty,raw,echo=0,link={end}" for end in (near, far))):
        wait_for("the serial line", lambda: near.exists() and far.exists())
        with _serving(lambda: ModbusSerialServer(gauge.device(), port=str(far))):
            yield gauge
