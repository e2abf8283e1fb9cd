//! Which epochs have gained an outcome or a report. Both may come in any order, and long after their time.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, Weak};

use basin_reading::Epoch;

use crate::{Archive, lock};

type Epochs = Mutex<BTreeSet<Epoch>>;

#[derive(Default)]
pub(crate) struct GainSubscribers(Mutex<Vec<Weak<Epochs>>>);

/// One subscriber's list. It grows until it is taken.
pub struct Gains(Arc<Epochs>);

impl Gains {
    /// The epochs that have gained something since the last call. The archive already shows what they have gained.
    pub fn take(&self) -> BTreeSet<Epoch> {
        std::mem::take(&mut lock(&self.0))
    }
}

impl Archive {
    pub fn gains(&self) -> Gains {
        let epochs = Arc::default();
        lock(&self.gain_subscribers().0).push(Arc::downgrade(&epochs));
        Gains(epochs)
    }

    pub(crate) fn note_gains(&self, epochs: impl IntoIterator<Item = Epoch> + Clone) {
        self.latest_bound().forget_if_among(epochs.clone());
        lock(&self.gain_subscribers().0)
            .retain(|it| it.upgrade().map(|it| lock(&it).extend(epochs.clone())).is_some());
    }
}
