//! The name of a reach.

use core::fmt;
use core::str::FromStr;

/// A reach, written `r01`, `r02`, … `r320`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "roster", derive(serde::Serialize, serde::Deserialize))]
pub struct ReachId(pub u16);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a reach is named like r07")]
pub struct BadReachName;

impl fmt::Display for ReachId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "r{:02}", self.0)
    }
}

impl FromStr for ReachId {
    type Err = BadReachName;

    /// Takes only the one spelling that is signed.
    fn from_str(name: &str) -> Result<Self, BadReachName> {
        let digits = name.strip_prefix('r').ok_or(BadReachName)?;
        let padded_right = digits.len() == 2 || (digits.len() > 2 && !digits.starts_with('0'));
        if !padded_right || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(BadReachName);
        }
        digits.parse().map(Self).map_err(|_| BadReachName)
    }
}
