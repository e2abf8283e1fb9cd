//! What a simulated reach is like before anything goes wrong.

use basin_links::Profile;

use super::{Link, Prices, River};

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    pub stations: usize,
    pub witnesses: usize,
    pub period_ms: u64,
    pub delta_ms: u64,
    pub tolerance_mm: Option<u32>,
    pub link: Link,
    /// Gives each node a radio of its own, which its packets cross besides `link`.
    pub radios: Option<Profile>,
    /// The rate of a station's radio, if it is not the profile's.
    pub radio_kbit_s: Option<u64>,
    /// What a station's radio loses in its bursts.
    pub burst_loss_percent: u32,
    /// A station's radio stalls so many times as often as its profile says.
    pub stalls: u32,
    pub river: River,
    /// With `None`, processors take no time.
    pub prices: Option<Prices>,
    /// How long a synced write holds back the messages behind it.
    pub sync_us: u64,
    /// Starts the run so many epochs later, since much is timetabled by the epoch's number.
    pub later_epochs: u64,
    pub backfill_bytes_per_s: u64,
}

impl Plan {
    /// The product's defaults, on a local network beside a calm river.
    pub fn of(stations: usize, witnesses: usize) -> Self {
        Self {
            seed: 0,
            stations,
            witnesses,
            period_ms: 5000,
            delta_ms: 150,
            tolerance_mm: Some(500),
            link: Link::LOCAL,
            radios: None,
            radio_kbit_s: None,
            burst_loss_percent: 0,
            stalls: 1,
            river: River::CALM,
            prices: None,
            sync_us: 2000,
            later_epochs: 0,
            backfill_bytes_per_s: 20_000,
        }
    }

    #[must_use]
    pub fn seed(self, seed: u64) -> Self {
        Self { seed, ..self }
    }

    #[must_use]
    pub fn link(self, link: Link) -> Self {
        Self { link, ..self }
    }

    /// The stations' rate, with the same delays, losses and stalls.
    #[must_use]
    pub fn uplink(self, kbit_s: u64) -> Self {
        match self.radios {
            Some(_) => Self { radio_kbit_s: Some(kbit_s), ..self },
            None => Self { link: Link { uplink_kbit_s: kbit_s, ..self.link }, ..self },
        }
    }

    /// With nothing else between the nodes.
    #[must_use]
    pub fn radios(self, profile: Profile) -> Self {
        let link = Link { repairs: Link::CELLULAR.repairs, ..Link::between_ms(0, 0) };
        Self { link, radios: Some(profile), ..self }
    }
}
