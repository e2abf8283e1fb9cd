//! Stations' signed reports in JSON.

use basin_reading::{
    Epoch, Member, NodeKey, Reported, Roster, Scale, Signature, SignedReport, Unconfirmed, Voucher,
};
use serde::{Deserialize, Serialize};

use super::{DatumName, OutcomeJson, VoucherJson, text};

/// A request for a stream that has this header also gets `report` events.
pub const WITH_REPORTS: &str = "basin-with-reports";
/// The most epochs whose reports go into one answer.
pub const MAX_REPORT_EPOCHS_PER_ANSWER: u64 = 40;

/// `/v1/reaches/{reach}/epochs/{epoch}/reports`, and an entry of `/v1/reaches/{reach}/reports`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportsJson {
    #[serde(flatten)]
    pub outcome: OutcomeJson,
    pub reports: Vec<ReportJson>,
    /// It gives the stations' keys. In a list it also holds for the entries after it that have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub voucher: Option<VoucherJson>,
}

impl ReportsJson {
    /// Levels on different scales do not compare, and so give no bound.
    pub fn has_one_scale(&self) -> bool {
        self.reports.windows(2).all(|pair| pair[0].scale == pair[1].scale)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportJson {
    #[serde(deserialize_with = "name")]
    pub station: String,
    pub level_mm: i32,
    #[serde(default, skip_serializing_if = "Scale::is_original")]
    pub scale: Scale,
    #[serde(with = "text")]
    pub signature: Signature,
}

/// Reports are kept until they can be judged, so their size must be bounded before that.
fn name<'de, D: serde::Deserializer<'de>>(input: D) -> Result<String, D::Error> {
    let name = Some(String::deserialize(input)?).filter(|it| basin_reading::is_word(it));
    name.ok_or_else(|| serde::de::Error::custom("no station can have this name"))
}

/// What the newest reports say of the river, signed or not. At most one of the two is there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportedJson {
    pub bracket: Option<OfEpochJson<BracketJson>>,
    pub unconfirmed: Option<OfEpochJson<UnconfirmedJson>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfEpochJson<T> {
    pub epoch: Epoch,
    pub time_ms: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub datum: Option<DatumName>,
    pub reports: usize,
    #[serde(flatten)]
    pub levels: T,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BracketJson {
    pub low_mm: i32,
    pub high_mm: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnconfirmedJson {
    pub lowest_mm: i32,
    pub median_mm: i32,
    pub highest_mm: i32,
}

impl ReportedJson {
    /// The roster is the epoch's own.
    pub fn new(roster: &Roster, epoch: Epoch, reported: Reported) -> Self {
        let (time_ms, datum) = (roster.schedule.tick_ms(epoch), DatumName::of(roster));
        match reported {
            Reported::Bracket(it) => {
                let levels = BracketJson { low_mm: it.low_mm(), high_mm: it.high_mm() };
                let bracket = OfEpochJson { epoch, time_ms, datum, reports: it.reports(), levels };
                Self { bracket: Some(bracket), unconfirmed: None }
            }
            Reported::Unconfirmed(Unconfirmed { reports, lowest_mm, median_mm, highest_mm }) => {
                let levels = UnconfirmedJson { lowest_mm, median_mm, highest_mm };
                let summary = OfEpochJson { epoch, time_ms, datum, reports, levels };
                Self { bracket: None, unconfirmed: Some(summary) }
            }
        }
    }
}

/// A stream's `report` event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportEventJson {
    pub epoch: Epoch,
    #[serde(flatten)]
    pub report: ReportJson,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReport {
    #[error("is of no station that the voucher lists")]
    Unlisted,
    #[error("is FORGED")]
    Forged,
}

impl ReportJson {
    pub fn new(
        station: &Member,
        &SignedReport { level_mm, signature, .. }: &SignedReport,
        scale: Scale,
    ) -> Self {
        Self { station: station.name.clone(), level_mm, scale, signature }
    }

    /// The report that this claims to be, given its station's key, for the caller to verify.
    pub fn signed_by(&self, station: NodeKey) -> SignedReport {
        SignedReport { station, level_mm: self.level_mm, signature: self.signature }
    }

    /// Verifies it under the key that a genuine voucher gives its station.
    pub fn check(&self, voucher: &Voucher, epoch: Epoch) -> Result<SignedReport, BadReport> {
        let report = self.signed_by(voucher.station_key(&self.station).ok_or(BadReport::Unlisted)?);
        report
            .verify(voucher.charter, epoch, self.scale)
            .map(|()| report)
            .map_err(|_| BadReport::Forged)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_name_that_no_roster_could_have_is_refused() {
        let parse = |bytes| super::name(serde_json::json!("s".repeat(bytes))).is_ok();
        assert_eq!([0, 255, 256, 380_000].map(parse), [false, true, false, false]);
    }
}
