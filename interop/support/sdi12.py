"""An SDI-12 sensor at address 3, on a pseudo-terminal."""

import contextlib
import os
import threading
import time
import tty
from collections.abc import Iterator


def crc(text: str) -> str:
    value = 0
    for byte in text.encode():
        value ^= byte
        for _ in range(8):
            value = value >> 1 ^ (0xA001 if value & 1 else 0)
    return "".join(chr(0x40 | value >> shift & 0x3F) for shift in (12, 6, 0))


class Sensor:
    """A test changes these fields while the sensor is being read."""

    def __init__(self, line: int, device: str):
        self.line, self.device = line, device
        self.parts = ["+21.5-0.25", "+3.412"]
        self.echoes = self.is_noisy = self.is_silent = False
        self._has_crc = False
        self._measured: list[str] = []

    def serve(self) -> None:
        command = ""
        with contextlib.suppress(OSError):
            while character := os.read(self.line, 1).decode():
                command += character
                if character == "!":
                    if self.echoes:
                        os.write(self.line, f"\0{command}".encode())
                    if command[0] == "3" and not self.is_silent:
                        self._obey(command[1:-1])
                    command = ""

    def _obey(self, command: str) -> None:
        if command[0] == "D":
            part = int(command[1])
            return self._send_values("".join(self._measured[part : part + 1]))
        self._has_crc, self._measured = command[1:2] == "C", self.parts
        if command[0] == "R":
            return self._send_values("".join(self.parts))
        if command[0] == "C":
            return self._send("300103")
        # It asks for longer than any test waits, and then says that it is ready.
        self._send("39993")
        time.sleep(0.1)
        return self._send("3")

    def _send_values(self, values: str) -> None:
        text = f"3{values}" + (crc(f"3{values}") if self._has_crc else "")
        self._send(text.replace("+3", "+7") if self.is_noisy else text)

    def _send(self, text: str) -> None:
        os.write(self.line, f"{text}\r\n".encode())


@contextlib.contextmanager
def sdi12_sensor() -> Iterator[Sensor]:
    far, near = os.openpty()
    tty.setraw(near)
    sensor = Sensor(far, os.ttyname(near))
    thread = threading.Thread(target=sensor.serve)
    thread.start()
    try:
        yield sensor
    finally:
        os.close(near)
        thread.join()
        os.close(far)
