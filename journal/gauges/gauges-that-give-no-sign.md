# Gauges that give no sign of a fault

Each of these makes one station report a wrong level. That station is then one of the 14 faulty ones, so a reading is wrong only if over 14 share the fault.

| Case | Why a station cannot tell |
|---|---|
| A frozen Modbus gauge without a counter | It sends the bytes of a still river. A rule that drops a level which has not changed would drop all 30 stations of a still reservoir at once, and stop the reach with no fault at all |
| A logger that died before the station saw it write | Its file is a recording's, and the contract has a recording's last row hold for ever |
| A logger that writes milliseconds under `seconds` | Its file grows like a recording that is being copied. A limit on how long a copy may take would tell them apart, and was not tried |
| A wrong byte order | 1,036 with its bytes swapped is 3,076, and both are levels. Watching the values' steps would tell in time, but would also drop a sound gauge at a surge |

Only the other gauges can show these faults, and the [scorecard](../../docs/reputation.md) compares them once the river moves.
The scorecard has its own error, 1 trial in 320 where every gauge glitches in a flood's steepest hours. [Bug 175](../bugs/gauges/bug-175-sound-gauge-flagged.md) and [the medians](scoring-by-medians.md) have the rules that were tried. That trial was not kept, so it has no test.
