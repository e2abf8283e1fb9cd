//! A real gauge, over Modbus TCP or RTU.
//!
//! A sample is an answer to a question asked for that sample, or it is nothing. No level is kept
//! from one to the next, and these are the other ways in which an old one could slip in:
//!
//! - *A late answer waits in a buffer.* A serial line is opened afresh for every sample, and emptied.
//!   A TCP connection numbers its answers, so it is kept until something goes wrong on it.
//! - *A late answer arrives just as the next is awaited.* RTU numbers no answers, so after a
//!   question that was not answered nothing is asked for two periods. Nor in the first sample,
//!   for the process before may have asked. A TCP gateway may
//!   pass a late answer on to the next connection, whose numbers start again. So the same pause
//!   follows a question that a new connection left unanswered.
//! - *The station itself was paused.* A question is asked, and a level kept, only soon after its tick. The
//!   time for which the station waited on purpose does not count.
//! - *The gauge answers, but has stopped measuring.* Its counter or its value must have moved. With
//!   a counter and no `max_age_s`, that must be since the epoch before.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{mem, thread};

use crate::clock::now_ms;
use anyhow::{Context as _, Result, bail, ensure};
use basin_api::names::RESOLVER;
use basin_reading::Epoch;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, watch};
use tokio_modbus::client::{Client, Context, rtu, tcp};
use tokio_modbus::{Request, Response, Slave};
use tokio_serial::{ClearBuffer, SerialPort, SerialPortBuilderExt, StopBits};

use super::life::Life;
use super::rtu_line::RtuLine;
use super::{ByteOrder, NO_ANSWER, Reply, Sensor, UNREACHABLE};
use crate::config::gauge::{GaugeConfig, Link, Parity, Table};
use crate::config::sensor::DEFAULT_MAX_AGE_S;

/// Reads the gauge on a thread of its own, so that the protocol never waits for it.
pub(super) struct Reader(mpsc::Sender<(u64, Reply)>, watch::Receiver<Option<String>>);

impl Reader {
    pub fn spawn(gauge: ModbusGauge) -> Result<Self> {
        let runtime = basin_server::local_runtime()?;
        let (requests, queue) = mpsc::channel(1);
        let (faults, fault) = watch::channel(None);
        let work = move || runtime.block_on(answer_requests(gauge, queue, faults));
        thread::Builder::new().name("gauge".into()).spawn(work)?;
        Ok(Self(requests, fault))
    }
}

impl Sensor for Reader {
    fn fault(&self) -> Option<String> {
        self.1.borrow().clone()
    }

    fn sample(&mut self, tick_ms: u64, reply: Reply) {
        self.0.try_send((tick_ms, reply)).ok();
    }
}

async fn answer_requests(
    mut gauge: ModbusGauge,
    mut queue: mpsc::Receiver<(u64, Reply)>,
    faults: watch::Sender<Option<String>>,
) {
    // The timeout, and as long again for this thread to wake.
    let max_age_ms = gauge.config.timeout_ms.saturating_mul(2);
    let mut last: Option<(Epoch, u64, Instant)> = None;
    // When the last question that may still be answered was given up.
    let mut given_up: Option<Instant> = None;
    while let Some((tick_ms, reply)) = queue.recv().await {
        let epoch = reply.epoch;
        let period_ms = last.and_then(|(before, before_ms, _)| {
            tick_ms.abs_diff(before_ms).checked_div(epoch.abs_diff(before))
        });
        let quiet_ms = period_ms.map_or(0, |it| 2 * it - max_age_ms.max(it / 10).min(it));
        gauge.unanswered |= given_up.is_some_and(|it| it.elapsed().as_millis() < quiet_ms.into());
        let follows = |(before, before_ms, asked): (Epoch, u64, Instant)| {
            // A small step of the clock must not cost an epoch.
            let period_ms = tick_ms.saturating_sub(before_ms);
            let most_ms = period_ms + gauge.config.timeout_ms.max(period_ms / 2);
            before + 1 == epoch && asked.elapsed() <= Duration::from_millis(most_ms)
        };
        if !last.replace((epoch, tick_ms, Instant::now())).is_some_and(follows) {
            // It may have moved long ago, while this station took no samples.
            gauge.life.miss_a_sample();
        }
        let due_ms = tick_ms.saturating_add(reply.held_ms);
        let is_in_time = || now_ms().saturating_sub(due_ms) <= max_age_ms;
        let sample = async {
            let asks = !gauge.unanswered;
            if asks && !is_in_time() {
                gauge.life.miss_a_sample();
                bail!("the station woke too long after the tick");
            }
            let level_mm = gauge.sample_mm().await;
            if asks {
                given_up = gauge.unanswered.then(Instant::now);
            }
            ensure!(level_mm.is_err() || is_in_time(), "the level came too long after the tick");
            level_mm
        };
        let fault = sample.await.map(|it| reply.send(it)).err().map(|it| format!("{it:#}"));
        faults.send_replace(fault.inspect(|cause| tracing::warn!(epoch, "no report: {cause}")));
    }
}

struct Answers {
    counter: Option<u16>,
    level: Vec<u16>,
    /// The status register, if it tells of a fault.
    fault: Option<u16>,
}

impl Answers {
    fn sound_level(&self) -> Result<&[u16]> {
        let Some(status) = self.fault else { return Ok(&self.level) };
        bail!("the gauge reports a fault: its status is {status:#06x}")
    }
}

pub struct ModbusGauge {
    config: GaugeConfig,
    /// The last value that was a measurement. It stands in for a fault code, which is no sign of life.
    last_value: Option<Vec<u16>>,
    /// It goes by the counter and the value.
    life: Life<(Option<u16>, Vec<u16>)>,
    /// Whether an answer may still be on its way that a new link would take for its own.
    unanswered: bool,
    /// The TCP connection on which the last sample was answered.
    kept: Option<Context>,
    order: Option<ByteOrder>,
}

impl ModbusGauge {
    pub fn new(config: GaugeConfig, memory: Option<&Path>) -> Self {
        let life = match config.counter_address {
            Some(_) => Life::with_counter(config.max_age_s),
            None => Life::without_counter(config.max_age_s.unwrap_or(DEFAULT_MAX_AGE_S), memory),
        };
        Self {
            unanswered: config.is_rtu(),
            config,
            last_value: None,
            life,
            kept: None,
            order: None,
        }
    }

    /// It then withholds the levels that its byte order leaves in doubt.
    pub fn checking(self, order: ByteOrder) -> Self {
        Self { order: Some(order), ..self }
    }

    /// Whether the next sample will ask nothing.
    pub fn awaits_a_late_answer(&self) -> bool {
        self.unanswered
    }

    /// The stage, within the timeout. Needs a Tokio runtime.
    pub async fn sample_mm(&mut self) -> Result<i32> {
        let asked = Instant::now();
        let answers = self.ask_in_time().await.inspect_err(|_| self.life.miss_a_sample())?;
        let level_mm = answers.sound_level().and_then(|it| self.config.level_mm(it));
        if level_mm.is_ok() {
            self.last_value = Some(answers.level);
        }
        let Some(value) = self.last_value.clone() else { return level_mm };
        let freshness = self.life.judge((answers.counter, value.clone()), asked);
        let level_mm = level_mm?;
        self.order.as_mut().map_or(Ok(()), |it| it.admit(&value))?;
        freshness.map(|()| level_mm)
    }

    /// The level's registers as they come, however old, for whoever checks their byte order.
    pub async fn registers(mut self) -> Result<Vec<u16>> {
        self.unanswered = false;
        Ok(self.ask_in_time().await?.sound_level()?.to_vec())
    }

    async fn ask_in_time(&mut self) -> Result<Answers> {
        ensure!(!mem::take(&mut self.unanswered), "letting a late answer pass");
        let timeout = Duration::from_millis(self.config.timeout_ms);
        tokio::time::timeout(timeout, self.ask()).await.ok().context(NO_ANSWER)?
    }

    async fn ask(&mut self) -> Result<Answers> {
        // The gauge may have closed a connection that was idle, so its failure is not the sample's.
        if let Some(link) = self.kept.take()
            && let Ok(answers) = self.ask_over(link, false).await
        {
            return Ok(answers);
        }
        let link = self.connect().await.context(UNREACHABLE)?;
        self.ask_over(link, true).await
    }

    /// The counter is read first, so that the level is at least as new. The status is read on both
    /// sides of the level, since a fault may begin or end between two questions.
    async fn ask_over(&mut self, mut link: Context, is_new: bool) -> Result<Answers> {
        let GaugeConfig { address, format, counter_address, .. } = self.config;
        let counter = match counter_address {
            Some(address) => Some(self.read(&mut link, is_new, address, 1).await?[0]),
            None => None,
        };
        let fault_before = self.read_fault(&mut link, is_new).await?;
        let level = self.read(&mut link, is_new, address, format.registers()).await?;
        let fault = fault_before.or(self.read_fault(&mut link, is_new).await?);
        self.kept = (!self.config.is_rtu()).then_some(link);
        Ok(Answers { counter, level, fault })
    }

    async fn read_fault(&mut self, link: &mut Context, is_new: bool) -> Result<Option<u16>> {
        let Some(status) = self.config.status else { return Ok(None) };
        let bits = self.read(link, is_new, status.address, 1).await?[0];
        Ok((bits & status.mask != status.good).then_some(bits))
    }

    fn attach_rtu(&self, line: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) -> Context {
        let GaugeConfig { unit, echo, .. } = self.config;
        rtu::attach_slave(RtuLine::new(line, unit, echo), Slave(unit))
    }

    /// A slow lookup outlasts its sample, and serves the next.
    async fn dial(&self, address: &str) -> std::io::Result<TcpStream> {
        let slow_after = Duration::from_millis(self.config.timeout_ms) / 4;
        TcpStream::connect(&RESOLVER.addresses_or_last(address, slow_after).await?[..]).await
    }

    async fn connect(&self) -> Result<Context> {
        let unit = Slave(self.config.unit);
        match &self.config.link {
            Link::Tcp(address) => Ok(tcp::attach_slave(self.dial(address).await?, unit)),
            Link::RtuOverTcp(address) => Ok(self.attach_rtu(self.dial(address).await?)),
            Link::Rtu { device, baud, parity, stop_bits } => {
                let parity = match parity {
                    Parity::None => tokio_serial::Parity::None,
                    Parity::Even => tokio_serial::Parity::Even,
                    Parity::Odd => tokio_serial::Parity::Odd,
                };
                let port = tokio_serial::new(device.to_string_lossy(), *baud)
                    .parity(parity)
                    .stop_bits(if *stop_bits == 2 { StopBits::Two } else { StopBits::One })
                    .open_native_async()?;
                port.clear(ClearBuffer::Input)?;
                Ok(self.attach_rtu(port))
            }
        }
    }

    /// Gives exactly `count` registers.
    async fn read(
        &mut self,
        link: &mut Context,
        is_new: bool,
        address: u16,
        count: u16,
    ) -> Result<Vec<u16>> {
        if let Link::Rtu { baud, .. } = self.config.link {
            tokio::time::sleep(frame_gap(baud)).await;
        }
        let request = match self.config.table {
            Table::Holding => Request::ReadHoldingRegisters(address, count),
            Table::Input => Request::ReadInputRegisters(address, count),
        };
        self.unanswered = is_new;
        let answer = link.call(request).await?;
        self.unanswered = false;
        match answer.context("the gauge refused")? {
            Response::ReadHoldingRegisters(words) | Response::ReadInputRegisters(words)
                if words.len() == usize::from(count) =>
            {
                Ok(words)
            }
            other => bail!("the gauge gave {other:?} for {count} registers"),
        }
    }
}

/// The silence that RTU requires between frames: 3.5 characters of 11 bits, and 1.75 ms at least.
fn frame_gap(baud: u32) -> Duration {
    (Duration::from_millis(38_500) / baud.max(1)).max(Duration::from_micros(1750))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use super::*;
    use crate::config::gauge::Format;
    use crate::mail::Ringer;

    /// Each register that it is asked for is one more than the last.
    fn restless_gauge() -> GaugeConfig {
        gateway(|count, number| Some((number, count)))
    }

    /// `answer` is given a question's count and its number, and gives an answer's number and value.
    fn gateway(mut answer: impl FnMut(u8, u8) -> Option<(u8, u8)> + Send + 'static) -> GaugeConfig {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let link = Link::Tcp(listener.local_addr().unwrap().to_string());
        thread::spawn(move || {
            let (mut question, mut count) = ([0; 12], 0);
            for mut socket in listener.incoming().flatten() {
                while socket.read_exact(&mut question).is_ok() {
                    count += 1;
                    let [_, number, _, _, _, _, unit, function, ..] = question;
                    if let Some((number, value)) = answer(count, number) {
                        socket
                            .write_all(&[0, number, 0, 0, 0, 5, unit, function, 2, 0, value])
                            .unwrap();
                    }
                }
            }
        });
        GaugeConfig {
            link,
            unit: 1,
            table: Table::Input,
            address: 0,
            format: Format::U16,
            low_word_first: false,
            low_byte_first: false,
            echo: false,
            max_age_s: None,
            status: None,
            scale_mm: 1.0,
            offset_mm: 0,
            valid: [0.0, 1000.0],
            counter_address: Some(1),
            timeout_ms: 2000,
        }
    }

    #[tokio::test]
    async fn samples_share_a_connection_and_so_are_numbered_apart() {
        let config = gateway(|_, number| Some((number, number)));
        let mut gauge = ModbusGauge::new(GaugeConfig { counter_address: None, ..config }, None);
        for number in 0..3 {
            assert_eq!(gauge.sample_mm().await.unwrap(), number);
        }
    }

    #[tokio::test]
    async fn a_fault_code_is_no_sign_of_life() {
        for max_age_s in [None, Some(60)] {
            // The counter and the level stand at 7, but every third level is a fault code.
            let config =
                gateway(|count, number| Some((number, if count % 6 == 0 { 255 } else { 7 })));
            let config = GaugeConfig { valid: [0.0, 100.0], max_age_s, ..config };
            let mut gauge = ModbusGauge::new(config, None);
            for _ in 0..9 {
                assert!(gauge.sample_mm().await.is_err());
            }
        }
    }

    #[tokio::test]
    async fn a_gateway_that_is_one_answer_behind_gives_no_level() {
        let mut held = None;
        let config = gateway(move |count, number| held.replace((number, count)));
        let mut gauge = ModbusGauge::new(
            GaugeConfig { counter_address: None, timeout_ms: 200, ..config },
            None,
        );
        assert!(gauge.sample_mm().await.is_err());
        assert!(gauge.sample_mm().await.is_err());
    }

    #[test]
    fn a_float_in_another_byte_order_is_no_level() {
        let config = GaugeConfig { format: Format::F32, scale_mm: 1000.0, ..restless_gauge() };
        let level_mm = |bits: u32| config.level_mm(&[(bits >> 16) as u16, bits as u16]).ok();
        assert_eq!([0.0, 0.0001, 3.412].map(f32::to_bits).map(level_mm), [0, 0, 3412].map(Some));
        assert_eq!(level_mm(3.5f32.to_bits().rotate_left(16)), None);
        assert_eq!(level_mm(3.412f32.to_bits().swap_bytes()), None);
    }

    #[tokio::test]
    async fn a_counter_that_moved_during_a_gap_vouches_for_no_level() {
        const MINUTE_MS: u64 = 60_000;
        let ((requests, queue), (post, samples)) =
            (mpsc::channel(8), Ringer::new(|| ()).mailbox(8));
        let start_ms = now_ms() + MINUTE_MS;
        let ask = move |requests: &mpsc::Sender<_>, epoch, tick_ms| {
            requests
                .try_send((start_ms + tick_ms, Reply { epoch, held_ms: 0, post: post.clone() }))
                .unwrap();
        };
        let station = async move {
            // It is paused after epoch 2.
            [1, 2, 9, 10].into_iter().for_each(|epoch| ask(&requests, epoch, epoch * MINUTE_MS));
            while requests.capacity() < requests.max_capacity() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            // Its clock is set back, so the next tick comes later than it is dated.
            tokio::time::sleep(Duration::from_millis(2500)).await;
            ask(&requests, 11, 10 * MINUTE_MS + 1);
        };
        tokio::join!(
            answer_requests(
                ModbusGauge::new(restless_gauge(), None),
                queue,
                watch::Sender::default()
            ),
            station
        );
        assert_eq!(Vec::from_iter(samples.try_iter().map(|it| it.epoch)), [2, 10]);
    }

    #[tokio::test]
    async fn the_pause_after_an_unanswered_question_is_of_time_and_not_of_samples() {
        let config = gateway(|count, number| (count > 1).then_some((number, count)));
        let config = GaugeConfig { counter_address: None, timeout_ms: 200, ..config };
        let ((requests, queue), (post, samples)) =
            (mpsc::channel(8), Ringer::new(|| ()).mailbox(8));
        for epoch in 1..=4 {
            let reply = Reply { epoch, held_ms: 0, post: post.clone() };
            requests.try_send((now_ms() + 60_000 * epoch, reply)).unwrap();
        }
        drop(requests);
        answer_requests(ModbusGauge::new(config, None), queue, watch::Sender::default()).await;
        assert_eq!(samples.try_iter().count(), 0);
    }
}
