//! Where a gauge stands, and what a reach's levels are measured from (O11).

use alloc::string::String;
use core::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPlace {
    #[error("a datum is one line of text, of 1 to {} bytes", Datum::MAX_BYTES)]
    Datum,
    #[error("a latitude is from -90 to 90 degrees, and a longitude from -180 to 180")]
    Position,
}

/// The name of the surface at which a reach's level is zero, such as `NAVD88`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Datum(String);

impl Datum {
    pub const MAX_BYTES: usize = 100;

    /// Whether both name one datum, or neither names any. Case and spaces do not count.
    pub fn are_same(one: Option<&Self>, other: Option<&Self>) -> bool {
        let plain = |datum: &Self| datum.0.to_lowercase().replace(' ', "");
        one.map(plain) == other.map(plain)
    }
}

impl TryFrom<String> for Datum {
    type Error = BadPlace;

    /// A line break would let it pass for further lines of a roster's text.
    fn try_from(name: String) -> Result<Self, BadPlace> {
        let is_sound =
            (1..=Self::MAX_BYTES).contains(&name.len()) && !name.contains(char::is_control);
        is_sound.then_some(Self(name)).ok_or(BadPlace::Datum)
    }
}

impl fmt::Display for Datum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Latitude and longitude in WGS 84, in millionths of a degree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "[i32; 2]")]
pub struct Position([i32; 2]);

impl Position {
    pub const PER_DEGREE: u32 = 1_000_000;
}

impl TryFrom<[i32; 2]> for Position {
    type Error = BadPlace;

    fn try_from(microdegrees: [i32; 2]) -> Result<Self, BadPlace> {
        let [latitude, longitude] = microdegrees.map(i32::unsigned_abs);
        let is_sound = latitude <= 90 * Self::PER_DEGREE && longitude <= 180 * Self::PER_DEGREE;
        is_sound.then_some(Self(microdegrees)).ok_or(BadPlace::Position)
    }
}

/// Decimal degrees, as in `30.053267 -99.163375`.
impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (angle, end) in self.0.into_iter().zip([" ", ""]) {
            let (sign, size) = (if angle < 0 { "-" } else { "" }, angle.unsigned_abs());
            write!(f, "{sign}{}.{:06}{end}", size / Self::PER_DEGREE, size % Self::PER_DEGREE)?;
        }
        Ok(())
    }
}

/// A [`Position`] as people and JSON give it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Degrees {
    pub latitude: f64,
    pub longitude: f64,
}

#[allow(clippy::float_arithmetic, reason = "nothing signed is computed from it")]
impl From<Position> for Degrees {
    fn from(position: Position) -> Self {
        let [latitude, longitude] =
            position.0.map(|it| f64::from(it) / f64::from(Position::PER_DEGREE));
        Self { latitude, longitude }
    }
}
