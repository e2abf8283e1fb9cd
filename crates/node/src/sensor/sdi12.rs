//! A gauge on an SDI-12 bus, on which the station is the data recorder.
//!
//! Each measurement starts with a command to measure. A sensor drops its old values on that
//! command, so none can be read twice.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tokio_serial::{ClearBuffer, DataBits, Parity, SerialPort, SerialPortBuilderExt, SerialStream};

use super::polled::Measurement;
use super::{NO_ANSWER, UNREACHABLE};
use crate::clock::now_ms;
use crate::config::sensor::Sdi12Config;

/// The standard asks for a break of 12 ms, and then 8.33 ms of rest.
const BREAK: Duration = Duration::from_millis(15);
const REST: Duration = Duration::from_millis(10);
/// The longest answer takes 0.7 s at 1,200 baud.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const TRIES: usize = 3;
const MAX_LINE_BYTES: usize = 128;
const GARBLED: &str = "the gauge's answer is garbled";

fn open(config: &Sdi12Config) -> Result<SerialStream> {
    let device = config.device.to_string_lossy();
    let port = match config.adapter_baud {
        Some(baud) => tokio_serial::new(device, baud),
        None => tokio_serial::new(device, 1200).data_bits(DataBits::Seven).parity(Parity::Even),
    };
    port.open_native_async().context(UNREACHABLE)
}

/// The port is `kept` until it is unplugged, since some adapters restart whenever it is opened.
pub(super) async fn measure(
    config: &Sdi12Config,
    kept: &mut Option<SerialStream>,
) -> Result<Measurement> {
    let time_ms = now_ms().cast_signed();
    let working = kept.take().filter(|it| it.clear(ClearBuffer::Input).is_ok());
    let port = kept.insert(working.map_or_else(|| open(config), Ok)?);
    let values = Bus { port, config }.values().await?;
    let too_few = || format!("the gauge gave {} values, which is fewer than `value`", values.len());
    let value = values.get(config.value as usize - 1).with_context(too_few)?;
    Ok(Measurement { level_mm: config.scale().level_mm(*value)?, time_ms })
}

struct Bus<'a> {
    port: &'a mut SerialStream,
    config: &'a Sdi12Config,
}

impl Bus<'_> {
    async fn values(&mut self) -> Result<Vec<f64>> {
        let command = &self.config.measure;
        let has_crc = command[1..].starts_with('C');
        let data = |line: &str| parse_values(line, has_crc);
        if command.starts_with('R') {
            return self.ask(command, data).await;
        }
        let (wait, count) = self.ask(command, parse_wait).await?;
        // After `M`, a sensor that is ready sooner says so with its address.
        let ready = self.config.address.to_string();
        let service_request = async {
            while self.line().await? != ready {}
            anyhow::Ok(())
        };
        timeout(wait, service_request).await.unwrap_or(Ok(()))?;
        let mut values = Vec::new();
        for part in 0..10 {
            if values.len() < count {
                let more = self.ask(&format!("D{part}"), data).await?;
                ensure!(!more.is_empty(), "the gauge gave up its measurement");
                values.extend(more);
            }
        }
        // Otherwise a lost sign could put the temperature in the level's place.
        ensure!(values.len() == count, "{GARBLED}: it has {} values of {count}", values.len());
        Ok(values)
    }

    async fn ask<T>(&mut self, command: &str, parse: impl Fn(&str) -> Option<T>) -> Result<T> {
        let mut tries = 1..TRIES;
        loop {
            let line =
                timeout(ANSWER_TIMEOUT, self.exchange(command)).await.ok().context(NO_ANSWER);
            let answer = line.flatten().and_then(|line| {
                let ours = Some(&*line).filter(|it| it.starts_with(self.config.address));
                ours.and_then(&parse).with_context(|| format!("{GARBLED}: {line:?}"))
            });
            if answer.is_ok() || tries.next().is_none() {
                return answer;
            }
        }
    }

    async fn exchange(&mut self, command: &str) -> Result<String> {
        if self.config.adapter_baud.is_none() {
            self.port.set_break()?;
            sleep(BREAK).await;
            self.port.clear_break()?;
            sleep(REST).await;
        }
        self.port.clear(ClearBuffer::Input)?;
        self.port.write_all(format!("{}{command}!", self.config.address).as_bytes()).await?;
        self.line().await
    }

    /// On one wire the station hears itself: its break as a zero, and its command up to the `!`.
    async fn line(&mut self) -> Result<String> {
        let mut line = String::new();
        for _ in 0..MAX_LINE_BYTES {
            match self.port.read_u8().await.context(UNREACHABLE)? {
                b'\n' => return Ok(line),
                b'!' => line.clear(),
                b'\0' | b'\r' => {}
                byte => line.push(byte.into()),
            }
        }
        bail!("{GARBLED}: it has no end")
    }
}

/// The address, three digits of seconds to wait, and the number of values.
fn parse_wait(line: &str) -> Option<(Duration, usize)> {
    let (seconds, count) = line.get(1..)?.split_at_checked(3)?;
    let is_sound = count.len() <= 2 && line[1..].bytes().all(|it| it.is_ascii_digit());
    is_sound.then_some((Duration::from_secs(seconds.parse().ok()?), count.parse().ok()?))
}

/// The address, values that each begin with their sign, and perhaps three characters of CRC.
fn parse_values(mut line: &str, has_crc: bool) -> Option<Vec<f64>> {
    if has_crc {
        let (text, given) = line.split_at_checked(line.len().checked_sub(3)?)?;
        let crc = crc::Crc::<u16>::new(&crc::CRC_16_ARC).checksum(text.as_bytes());
        let expected = [12, 6, 0].map(|shift| 0x40 | ((crc >> shift) as u8 & 0x3f));
        line = (given.as_bytes() == expected).then_some(text)?;
    }
    let (mut rest, mut values) = (line.get(1..)?, Vec::new());
    while !rest.is_empty() {
        let (before, value) = rest.split_at(rest.rfind(['+', '-'])?);
        let is_plain = value[1..].bytes().all(|it| it.is_ascii_digit() || it == b'.');
        values.insert(0, value.parse().ok().filter(|_| is_plain)?);
        rest = before;
    }
    Some(values)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The answers with a CRC are examples of the SDI-12 specification.
    #[test]
    fn values_are_read_only_from_a_sound_answer() {
        let read = |line, has_crc| parse_values(line, has_crc).map(|it| format!("{it:?}"));
        assert_eq!(read("0+3.14OqZ", true).unwrap(), "[3.14]");
        assert_eq!(read("0+3.14+2.718+1.414Ipz", true).unwrap(), "[3.14, 2.718, 1.414]");
        assert_eq!(read("a-.5+12", false).unwrap(), "[-0.5, 12.0]");
        assert_eq!([read("0+3.15OqZ", true), read("0+3.14", true)], [None, None]);
        for garbled in ["03.14", "0+3e1", "0+", "0+3.1.4", "0+3é"] {
            assert_eq!(read(garbled, false), None, "{garbled}");
        }
    }
}
