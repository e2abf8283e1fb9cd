//! A gauge on an SDI-12 bus, on which the station is the data recorder.
//!
//! A measurement starts with a command to measure. A sensor drops its old values on that command,
//! so none can be read twice. The `R` commands only fetch its last values, so those must change.
//!
//! Answers do not say which command they are for. But they come in order, and a command that is
//! repeated gets the same answer again. So each repeat leaves a copy of its answer *owed*, and such
//! a copy is never taken for the answer to the next command. A measurement that fails may leave
//! answers whose text is not known, and so may a repeated `R` command. The next one waits for those.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tokio_serial::{ClearBuffer, DataBits, Parity, SerialPort, SerialPortBuilderExt, SerialStream};

use super::life::Life;
use super::polled::Measurement;
use super::{NO_ANSWER, UNREACHABLE};
use crate::clock::now_ms;
use crate::config::sensor::Sdi12Config;

/// The standard asks for a break of 12 ms, and then 8.33 ms of rest.
const BREAK: Duration = Duration::from_millis(15);
const REST: Duration = Duration::from_millis(10);
/// One character at 1,200 baud.
const CHARACTER: Duration = Duration::from_micros(8334);
/// A sensor begins its answer within 15 ms of a command, and sleeps again after 100 ms of silence.
const FIRST_BYTE: Duration = Duration::from_millis(55);
/// It may take 100 ms to wake. The last of so many commands comes later than that after the break.
const SENDS_AFTER_A_BREAK: usize = 3;
/// The longest answer takes 0.7 s at 1,200 baud.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// After so long a silence, an adapter that queues commands has no answer left.
const LATEST_ANSWER: Duration = Duration::from_secs(8);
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

/// The port stays open until it is unplugged, since some adapters restart whenever it is opened.
pub struct Port {
    stream: SerialStream,
    /// The commands that have been sent, less the answers that have been heard.
    unanswered: usize,
    /// One of those may have asked for values.
    may_owe_values: bool,
}

impl Port {
    fn new(stream: SerialStream) -> Self {
        Self { stream, unanswered: 0, may_owe_values: false }
    }
}

pub(super) async fn measure(
    config: &Sdi12Config,
    kept: &mut Option<Port>,
    life: &mut Life<Vec<f64>>,
) -> Result<Measurement> {
    if let Some(port) = kept.as_mut().filter(|it| it.may_owe_values) {
        Bus::new(port, config).drop_late_answers().await;
    }
    let (time_ms, asked) = (now_ms().cast_signed(), Instant::now());
    let working = kept.take().filter(|it| it.stream.clear(ClearBuffer::Input).is_ok());
    let port = kept.insert(working.map_or_else(|| open(config).map(Port::new), Ok)?);
    let values = Bus::new(port, config).values().await?;
    let too_few = || format!("the gauge gave {} values, which is fewer than `value`", values.len());
    let value = values.get(config.value as usize - 1).with_context(too_few)?;
    let level_mm = config.scale().level_mm(*value)?;
    // Only now, since a fault code is no sign of life.
    if config.is_continuous() {
        life.judge(values, asked)?;
    }
    Ok(Measurement { level_mm, time_ms })
}

struct Bus<'a> {
    port: &'a mut Port,
    config: &'a Sdi12Config,
    /// The last command, which a single wire hands back.
    sent: String,
    /// The line so far.
    heard: String,
    owed: Vec<String>,
}

impl<'a> Bus<'a> {
    fn new(port: &'a mut Port, config: &'a Sdi12Config) -> Self {
        Self { port, config, sent: String::new(), heard: String::new(), owed: Vec::new() }
    }

    async fn drop_late_answers(&mut self) {
        while self.port.unanswered > 0
            && timeout(LATEST_ANSWER, self.answer()).await.is_ok_and(|it| it.is_ok())
        {}
        (self.port.unanswered, self.port.may_owe_values) = (0, false);
    }

    async fn values(&mut self) -> Result<Vec<f64>> {
        let command = &self.config.measure;
        let has_crc = command[1..].starts_with('C');
        let data = |line: &str| parse_values(line, has_crc);
        if self.config.is_continuous() {
            // This outlasts a success too, since a repeat's answer looks like the next command's.
            self.port.may_owe_values = true;
            return self.ask(command, data).await;
        }
        let (wait, count) = self.ask(command, parse_wait).await?;
        // After `M`, a sensor that is ready sooner says so with its address.
        let ready = self.config.address.to_string();
        let service_request = async {
            while self.line().await? != ready {}
            anyhow::Ok(())
        };
        match timeout(wait, service_request).await {
            Ok(result) => result?,
            Err(_) => self.owed.push(ready),
        }
        let mut values = Vec::new();
        for part in 0..10 {
            if values.len() < count {
                self.port.may_owe_values = true;
                let more = self.ask(&format!("D{part}"), data).await?;
                ensure!(!more.is_empty(), "the gauge gave up its measurement");
                values.extend(more);
            }
        }
        // The answer to the next command to measure comes after the copies that are still owed.
        (self.port.unanswered, self.port.may_owe_values) = (self.owed.len(), false);
        // Otherwise a lost sign could put the temperature in the level's place.
        ensure!(values.len() == count, "{GARBLED}: it has {} values of {count}", values.len());
        Ok(values)
    }

    /// Waits for silence, and forgets a prompt or noise. The rest of a line whose beginning was
    /// thrown away could otherwise pass for a whole one.
    async fn settle(&mut self) {
        let mut before = None;
        while before.replace(self.heard.len()) != Some(self.heard.len()) {
            timeout(FIRST_BYTE, self.answer()).await.ok();
        }
        if !self.heard.starts_with(self.config.address) {
            self.heard.clear();
        }
    }

    /// Whether the line so far is empty, or is a stray byte or prompt with no part of an answer.
    fn is_only_noise(&self) -> bool {
        !self.heard.contains(|it: char| it == self.config.address || "+-.0123456789".contains(it))
    }

    async fn ask<T>(&mut self, command: &str, parse: impl Fn(&str) -> Option<T>) -> Result<T> {
        timeout(ANSWER_TIMEOUT, self.settle()).await.ok();
        self.sent = format!("{}{command}!", self.config.address);
        let (mut tries, mut sends) = (1..TRIES, 0);
        loop {
            let line = timeout(ANSWER_TIMEOUT, self.exchange(&mut sends)).await;
            let answer = line.ok().context(NO_ANSWER).flatten().and_then(|line| {
                let ours = Some(&*line).filter(|it| it.starts_with(self.config.address));
                let answer =
                    ours.and_then(&parse).with_context(|| format!("{GARBLED}: {line:?}"))?;
                self.owed = vec![line; sends - 1];
                Ok(answer)
            });
            if answer.is_ok() || tries.next().is_none() {
                return answer;
            }
        }
    }

    async fn exchange(&mut self, sends: &mut usize) -> Result<String> {
        // A line that broke off must not run on into the next.
        if !self.heard.is_empty() {
            self.heard.push('\0');
        }
        let is_bare = self.config.adapter_baud.is_none();
        if is_bare {
            self.port.stream.set_break()?;
            sleep(BREAK).await;
            self.port.stream.clear_break()?;
            sleep(REST).await;
        }
        for _ in 0..if is_bare { SENDS_AFTER_A_BREAK } else { 1 } {
            *sends += 1;
            self.port.unanswered += 1;
            self.port.stream.write_all(self.sent.as_bytes()).await?;
            let patience = CHARACTER * self.sent.len() as u32 + FIRST_BYTE;
            match timeout(patience, self.answer()).await {
                Ok(answer) => return answer,
                Err(_) if self.is_only_noise() => {}
                Err(_) => break,
            }
        }
        self.answer().await
    }

    async fn answer(&mut self) -> Result<String> {
        loop {
            let line = self.line().await?;
            // The address alone may be a service request, which answers no command.
            if line.len() > 1 && line.starts_with(self.config.address) {
                self.port.unanswered = self.port.unanswered.saturating_sub(1);
            }
            let Some(at) = self.owed.iter().position(|it| *it == line) else { return Ok(line) };
            self.owed.remove(at);
        }
    }

    /// On one wire the station hears itself: its break as a zero, and its command. A zero within a
    /// line is a character with a parity error, and stays, so that the line is refused.
    async fn line(&mut self) -> Result<String> {
        for _ in 0..MAX_LINE_BYTES {
            match self.port.stream.read_u8().await.context(UNREACHABLE)? {
                b'\0' | b'\r' | b'\n' if self.heard.is_empty() => {}
                b'\n' => return Ok(std::mem::take(&mut self.heard).trim_end_matches('\r').into()),
                byte if char::from(byte) == self.config.address && self.is_only_noise() => {
                    self.heard = self.config.address.into()
                }
                byte => self.heard.push(byte.into()),
            }
            // The echo's first character can be lost while the wire turns round.
            let is_echo = self.heard.ends_with(&self.sent) || !self.heard.contains(['+', '-']);
            if self.heard.ends_with('!') && is_echo {
                self.heard.clear();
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

    fn config(keys: &str) -> Sdi12Config {
        let usual = "device = ''\naddress = '0'\nscale_mm = 1.0\noffset_mm = 0\nvalid = [0.0, 1.0]";
        toml::from_str(&format!("measure = 'M'\n{keys}\n{usual}")).unwrap()
    }

    /// The values of one measurement, from a sensor that answers each command with this text.
    async fn values(keys: &str, mut sensor: impl FnMut(&str) -> &'static str) -> Option<String> {
        let (mut far, near) = SerialStream::pair().unwrap();
        let (config, mut near) = (config(keys), Port::new(near));
        let serve = async {
            let mut command = String::new();
            while let Ok(byte) = far.read_u8().await {
                command.push(byte.into());
                if byte == b'!' {
                    far.write_all(sensor(&std::mem::take(&mut command)).as_bytes()).await.unwrap();
                }
            }
        };
        let mut bus = Bus::new(&mut near, &config);
        tokio::select! {
            values = bus.values() => values.ok().map(|it| format!("{it:?}")),
            () = serve => unreachable!(),
        }
    }

    #[tokio::test]
    async fn a_parity_error_costs_the_answer_and_not_a_digit() {
        for damaged in ["0+\x003.412\r\n", "0+13.41\0\r\n", "0+1\r3.412\r\n"] {
            let mut answers = [damaged].into_iter();
            let sensor = |command: &str| match command {
                "0M!" => "00001\r\n",
                _ => answers.next().unwrap_or("\x000+13.412\r\n"),
            };
            assert_eq!(values("", sensor).await.unwrap(), "[13.412]");
        }
    }

    #[tokio::test]
    async fn the_answer_to_a_retry_is_not_taken_for_the_next_commands() {
        let mut answers = ["00002\r\n", "", "0+14.5\r\n", "0+14.5\r\n0+3.412\r\n"].into_iter();
        let sensor = |_: &str| answers.next().unwrap_or("0+3.412\r\n");
        assert_eq!(values("adapter_baud = 9600", sensor).await.unwrap(), "[14.5, 3.412]");
    }

    #[tokio::test]
    async fn a_late_service_request_is_no_answer() {
        let sensor = |command: &str| if command == "0M!" { "00001\r\n" } else { "0\r\n0+3.4\r\n" };
        assert_eq!(values("adapter_baud = 9600", sensor).await.unwrap(), "[3.4]");
    }

    #[tokio::test]
    async fn a_command_is_repeated_while_a_sensor_wakes() {
        let mut unheard = 0..TRIES;
        let sensor = |command: &str| match command {
            "0M!" => unheard.next().map_or("00001\r\n", |_| ""),
            _ => "0+3.4\r\n",
        };
        assert_eq!(values("", sensor).await.unwrap(), "[3.4]");
    }

    #[tokio::test]
    async fn a_prompt_after_each_answer_is_passed_over() {
        let sensor =
            |command: &str| if command == "0M!" { "00001\r\nSDI> " } else { "0+3.4\r\n> " };
        assert_eq!(values("adapter_baud = 9600", sensor).await.unwrap(), "[3.4]");
    }

    #[tokio::test]
    async fn what_was_heard_before_a_command_is_no_part_of_its_answer() {
        for wait in ["00001\r\nSDI-12> ", "00001\r\n8"] {
            let sensor = |command: &str| if command == "0M!" { wait } else { "0+3.4\r\n8" };
            assert_eq!(values("adapter_baud = 9600", sensor).await.unwrap(), "[3.4]");
        }
    }

    #[tokio::test]
    async fn an_echo_may_lose_its_first_character() {
        let sensor = |command: &str| if command == "0M!" { "M!00001\r\n" } else { "D0!0+3.4\r\n" };
        assert_eq!(values("", sensor).await.unwrap(), "[3.4]");
    }

    #[tokio::test]
    async fn noise_does_not_end_the_repeats_for_a_sensor_that_wakes() {
        let mut unheard = 0..TRIES;
        let sensor = |command: &str| match command {
            "0M!" => unheard.next().map_or("00001\r\n", |_| "\x7f"),
            _ => "0+3.4\r\n",
        };
        assert_eq!(values("", sensor).await.unwrap(), "[3.4]");
    }

    #[tokio::test]
    async fn the_answers_to_a_measurement_that_failed_are_not_taken_for_the_next() {
        let levels_mm = tokio::join!(
            first_level_mm("00002\r\n", ""),
            first_level_mm("00012\r\n", "0\r\n"),
            first_level_mm("00002\r\n", "OK\r\n"),
        );
        assert_eq!(levels_mm, (Some(1), Some(1), Some(1)));
    }

    /// From an adapter that is slow at first. A command to measure gets `wait`, and then `more`.
    async fn first_level_mm(wait: &str, more: &str) -> Option<i32> {
        let (mut far, near) = SerialStream::pair().unwrap();
        let (config, mut kept) = (config("adapter_baud = 9600\nvalue = 2"), Some(Port::new(near)));
        let queueing_adapter = async {
            let (mut command, mut delays_ms) = (String::new(), [3300, 1400].into_iter());
            while let Ok(byte) = far.read_u8().await {
                command.push(byte.into());
                let answer = match &*command {
                    "0M!" => wait,
                    "0D0!" => "0+0\r\n",
                    "0D1!" => "0+1\r\n",
                    _ => continue,
                };
                command.clear();
                sleep(Duration::from_millis(delays_ms.next().unwrap_or(250))).await;
                far.write_all(answer.as_bytes()).await.unwrap();
                if answer == wait {
                    far.write_all(more.as_bytes()).await.unwrap();
                }
            }
        };
        let first_level_mm = async {
            for _ in 0..10 {
                if let Ok(it) = measure(&config, &mut kept, &mut Life::with_counter(None)).await {
                    return Some(it.level_mm);
                }
            }
            None
        };
        tokio::select! {
            level_mm = first_level_mm => level_mm,
            () = queueing_adapter => unreachable!(),
        }
    }
}
