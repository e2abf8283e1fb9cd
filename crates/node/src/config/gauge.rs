//! Where a Modbus gauge is, and how its registers become a stage.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::check_address;
use super::sensor::Scale;
use crate::measurement::is_no_data_code;

/// No gauge resolves less. A float that is smaller, but not zero, has its bytes in another order.
const FINEST_MM: f64 = 0.01;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GaugeConfig {
    pub link: Link,
    /// Whether the adapter hands back each question before the answer.
    #[serde(default)]
    pub echo: bool,
    pub unit: u8,
    pub table: Table,
    /// Of the level's first register, counted from 0.
    pub address: u16,
    pub format: Format,
    // Reads gauges that send the low word first. Off, since most send the high one, and the wrong
    // order gives nonsense. Turn it on if the gauge's manual says so. No gain was measured, and
    // there is no journal entry.
    /// For formats of several registers.
    #[serde(default)]
    pub low_word_first: bool,
    /// Within each of the level's registers.
    #[serde(default)]
    pub low_byte_first: bool,
    /// The level is the value times this, plus `offset_mm`. Negative for a gauge that looks down.
    pub scale_mm: f64,
    pub offset_mm: i32,
    /// The lowest and highest value that is a measurement, and not the gauge's code for a fault.
    pub valid: [f64; 2],
    // Lets a gauge report on still water, for a second read an epoch. Off, since not every gauge
    // has a counter. Set it if yours does: journal/gauges/gauges-show-life.md.
    /// A register that changes with every measurement, if the gauge has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counter_address: Option<u16>,
    /// The time that one sample may take, connecting included.
    pub timeout_ms: u64,
    /// For how long the counter and the value may both stand still. The default is one epoch with
    /// a counter, and a minute without.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_age_s: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub status: Option<Status>,
}

/// A register in which the gauge tells of a fault, such as a lost echo or ice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Status {
    pub address: u16,
    /// The bits that matter.
    #[serde(default = "all_bits")]
    pub mask: u16,
    /// What those bits are while the level is good.
    #[serde(default)]
    pub good: u16,
}

fn all_bits() -> u16 {
    u16::MAX
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Link {
    /// `host:port`.
    Tcp(String),
    /// `host:port` of a device server that passes a serial line's bytes on unchanged.
    RtuOverTcp(String),
    /// Eight data bits, always.
    Rtu { device: PathBuf, baud: u32, parity: Parity, stop_bits: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Parity {
    None,
    Even,
    Odd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Table {
    Holding,
    Input,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    U16,
    I16,
    U32,
    I32,
    F32,
    U64,
    I64,
    F64,
}

impl Format {
    pub fn registers(self) -> u16 {
        match self {
            Self::U16 | Self::I16 => 1,
            Self::U32 | Self::I32 | Self::F32 => 2,
            Self::U64 | Self::I64 | Self::F64 => 4,
        }
    }

    /// Whether a maker might have chosen this value for a fault: a round number, a row of one digit,
    /// an end of the signed range, or a small negative number, though the format has no sign.
    fn may_be_a_code(self, value: f64) -> bool {
        const NEAR_AN_END: f64 = 16.0;
        const SMALL: f64 = 1000.0;
        let span = 65_536_f64.powi(self.registers().into());
        let is_unsigned = matches!(self, Self::U16 | Self::U32 | Self::U64);
        let signed = if is_unsigned && value >= span / 2.0 { value - span } else { value };
        let is_chosen = |value: f64| {
            let text = format!("{:.4e}", value.abs()).replace('.', "");
            let digits =
                text.split('e').next().unwrap_or_default().trim_end_matches('0').as_bytes();
            digits.len() <= 2
                || digits.iter().all(|it| *it == digits[0])
                || value.abs() <= i32::MAX.into() && is_no_data_code(value as i32)
        };
        is_chosen(value)
            || is_chosen(signed)
            || signed != value && signed >= -SMALL
            || [32_768.0, span / 2.0].iter().any(|end| (signed.abs() - end).abs() <= NEAR_AN_END)
    }

    fn value(self, bits: u64) -> f64 {
        match self {
            Self::U16 | Self::U32 | Self::U64 => bits as f64,
            Self::I16 => (bits as i16).into(),
            Self::I32 => (bits as i32).into(),
            Self::I64 => bits.cast_signed() as f64,
            Self::F32 => f32::from_bits(bits as u32).into(),
            Self::F64 => f64::from_bits(bits),
        }
    }
}

impl GaugeConfig {
    pub(super) fn check(&self) -> Result<()> {
        match &self.link {
            Link::Tcp(address) => check_address("link.tcp", address)?,
            Link::RtuOverTcp(address) => check_address("link.rtu_over_tcp", address)?,
            Link::Rtu { baud, stop_bits, .. } => {
                ensure!(*baud > 0, "`baud` must be above 0");
                ensure!((1..=2).contains(stop_bits), "`stop_bits` must be 1 or 2");
            }
        }
        let is_rtu = self.is_rtu();
        ensure!(!is_rtu || self.unit != 0, "`unit` 0 is the broadcast, which no gauge answers");
        ensure!(is_rtu || !self.echo, "`echo` is for `rtu` and `rtu_over_tcp` links");
        ensure!(self.timeout_ms > 0, "`timeout_ms` must be above 0");
        ensure!(self.max_age_s != Some(0), "`max_age_s` must be above 0");
        let can_be_good = self.status.is_none_or(|it| it.good & !it.mask == 0);
        ensure!(can_be_good, "`status.good` has bits that `status.mask` lacks");
        self.scale().check()
    }

    /// Whether its answers bear no number.
    pub fn is_rtu(&self) -> bool {
        !matches!(self.link, Link::Tcp(_))
    }

    fn scale(&self) -> Scale {
        Scale { scale_mm: self.scale_mm, offset_mm: self.offset_mm, valid: self.valid }
    }

    pub fn level_mm(&self, registers: &[u16]) -> Result<i32> {
        let (given, asked) = (registers.len(), self.format.registers());
        ensure!(given == usize::from(asked), "the gauge gave {given} registers for {asked}");
        let value = self.value(registers);
        ensure!(
            !self.is_minute(value),
            "the value {value:.2e} is too small to be a measurement: check `low_word_first` and `low_byte_first`"
        );
        self.scale().level_mm(value)
    }

    /// Whether no gauge would send these registers in this byte order: not even one that is dry,
    /// out of its range or at fault.
    pub(crate) fn is_nonsense(&self, registers: &[u16]) -> bool {
        let (value, [lowest, highest]) = (self.value(registers), self.valid.map(f64::abs));
        let is_far = value.abs() > 2.0 * lowest.max(highest);
        self.is_minute(value) || is_far && !self.format.may_be_a_code(value)
    }

    fn is_minute(&self, value: f64) -> bool {
        let is_a_float = matches!(self.format, Format::F32 | Format::F64);
        is_a_float && value != 0.0 && (value * self.scale_mm).abs() < FINEST_MM
    }

    fn value(&self, registers: &[u16]) -> f64 {
        let append = |bits: u64, word: &u16| {
            bits << u16::BITS
                | u64::from(if self.low_byte_first { word.swap_bytes() } else { *word })
        };
        let words = registers.iter();
        let bits = if self.low_word_first { words.rfold(0, append) } else { words.fold(0, append) };
        self.format.value(bits)
    }
}
