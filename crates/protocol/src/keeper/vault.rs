//! Every key share that a station holds, in memory and on disk alike.
//!
//! Besides the share in use there are *pending* ones, of attempts whose slots are not settled, and
//! *old* ones, which stay until it is safe to erase them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use basin_reading::Epoch;
use basin_threshold::{Share, Sharing};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::Action;
use crate::context::Cx;
use crate::machine::{Label, Severity};
use crate::statement::{digest, encode};

/// What a share belongs to. On disk the share's own bytes follow it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tag {
    pub generation: u64,
    /// The epochs in one of whose slots that generation was, or may be, decided.
    pub slots: RangeInclusive<Epoch>,
    pub sharing: Sharing,
}

pub struct Vault {
    shares: BTreeMap<Label, (Tag, Share)>,
    damaged: Vec<Label>,
}

impl Vault {
    const KIND: &str = "share-";

    pub fn open(saved: &BTreeMap<Label, Zeroizing<Vec<u8>>>) -> Self {
        let (mut shares, mut damaged) = (BTreeMap::new(), Vec::new());
        for (label, bytes) in saved.iter().filter(|(label, _)| Self::holds_a_share(label)) {
            match Self::decode(bytes) {
                Some(entry) => drop(shares.insert(label.clone(), entry)),
                None => damaged.push(label.clone()),
            }
        }
        Self { shares, damaged }
    }

    pub fn holds_a_share(label: &Label) -> bool {
        label.0.strip_prefix(Label::SECRET_PREFIX).is_some_and(|kind| kind.starts_with(Self::KIND))
    }

    /// Reads a saved share, and checks it against its sharing.
    pub fn decode(bytes: &[u8]) -> Option<(Tag, Share)> {
        let (tag, share) = postcard::take_from_bytes::<Tag>(bytes).ok()?;
        let share = Share::from_bytes(share, &tag.sharing).ok()?;
        Some((tag, share))
    }

    pub fn share(&self, sharing: &Sharing) -> Option<&Share> {
        self.holding(sharing).map(|(_, share)| share)
    }

    pub fn holding(&self, sharing: &Sharing) -> Option<(&Sharing, &Share)> {
        let mut holdings = self.shares.values().map(|(tag, share)| (&tag.sharing, share));
        holdings.find(|(held, _)| *held == sharing)
    }

    pub fn tags(&self) -> impl Iterator<Item = &Tag> {
        self.shares.values().map(|(tag, _)| tag)
    }

    /// The label comes from the sharing, so that no share can ever overwrite another.
    pub fn keep(&mut self, cx: &mut Cx, tag: Tag, share: Share) {
        let name: String =
            digest("share", &tag.sharing)[..8].iter().map(|byte| format!("{byte:02x}")).collect();
        let label =
            Label(format!("{}{}{}-{name}", Label::SECRET_PREFIX, Self::KIND, tag.generation));
        let bytes = Zeroizing::new([encode(&tag).as_slice(), &share.to_bytes()].concat());
        self.shares.insert(label.clone(), (tag, share));
        cx.act(Action::Put(label, bytes));
    }

    /// Returns whether there was anything to erase.
    pub fn erase(&mut self, cx: &mut Cx, mut doomed: impl FnMut(&Tag) -> bool) -> bool {
        let labels: Vec<_> = self
            .shares
            .iter()
            .filter(|(_, (tag, _))| doomed(tag))
            .map(|(it, _)| it.clone())
            .collect();
        for label in &labels {
            self.shares.remove(label);
            cx.act(Action::Erase(label.clone()));
        }
        !labels.is_empty()
    }

    /// A damaged share is then repaired like any other that is lost.
    pub fn erase_damaged(&mut self, cx: &mut Cx) {
        for label in std::mem::take(&mut self.damaged) {
            cx.notice(Severity::Warning, format!("{} is damaged, and is erased", label.0));
            cx.act(Action::Erase(label));
        }
    }
}
